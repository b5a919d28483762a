package shard

import (
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

func TestAFrameThatOutrunsItsRekeyIsDelivered(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig){
		"the re-key follows":           func(r *rig) { r.wait(3 * time.Second) },
		"the re-key is in its entry":   func(*rig) {},
		"the re-key is a new leader's": func(r *rig) { r.commit(); r.elect() },
	} {
		for _, sharesAddress := range []bool{false, true} {
			r, m := newRig(t), newMeter(1, frame.Lean, 0)
			if sharesAddress {
				other := newMeter(2, frame.Lean, 0)
				other.DevAddr = m.DevAddr
				r.put(other)
			}
			reports := []*api.Report{r.heard(m, 0, 0), r.heard(m, 0, 0)}
			r.admit(reports[0])
			r.admit(reports[1])
			meanwhile(r)
			r.put(m)
			r.wait(HoldFor)
			for _, report := range reports {
				if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN {
					t.Errorf("%s: the verdict is %v", name, v)
				}
			}
			if got := r.delivered(); len(got) != 1 || got[0].Recovered || !bytes.Equal(got[0].Payload, payload(0, 0)) || len(r.verdicts) != 2 {
				t.Errorf("%s: %d verdicts, and the readings %v", name, len(r.verdicts), got)
			}
			follower := New(frame.Default(), new(memoryFeed), new(memoryFeed))
			for _, entry := range r.log {
				r.must(follower.Apply(entry, nil))
			}
			if !bytes.Equal(imageBytes(t, follower), imageBytes(t, r.state)) {
				t.Errorf("%s: a follower differs", name)
			}
		}
	}
}

func TestStrangersLeaveTheRoomToDamagedCopies(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	for fcnt := range uint32(r.leader.MaxHeld) {
		r.admit(r.heard(m, fcnt, 0))
	}
	r.commit()
	if held := int(r.state.totals.held); held != r.leader.MaxHeld/4 || held+len(r.verdicts) != r.leader.MaxHeld {
		t.Fatalf("%d are held, and %d judged", held, len(r.verdicts))
	}
}

// The log takes no entry over 4 MB, and one that it refuses blocks all that follow.
func TestNoRequestMakesAnEntryTooLongForTheLog(t *testing.T) {
	const count = 30_000
	r, stored := newRig(t), false
	noise := AppendReport(nil, &api.Report{Frame: make([]byte, api.MaxFrameBytes), Crc: api.RadioCRC_RADIO_CRC_GOOD}, 1, 0)
	r.leader.Admit(r.now, bytes.Repeat(noise, count), func(ok bool, _ []Refused) { stored = ok && len(r.verdicts) == count })
	var result *control.Result
	r.leader.Execute(make([]byte, MaxCommand+1), func(got *control.Result) { result = got })
	r.commit()
	if !stored || result.GetCode() == 0 {
		t.Errorf("stored all before the answer: %v; the large command's result: %v", stored, result)
	}
	for _, entry := range r.log {
		if len(entry) > entryTarget+MaxCommand {
			t.Errorf("an entry has %d bytes", len(entry))
		}
	}
}
