package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// heardAt returns a clean report of a reading of any length.
func (r *rig) heardAt(m meter, readingLen int, fcnt uint32) *api.Report {
	data, _, err := frame.FormatOf(readingLen).Encode(nil, &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: make([]byte, readingLen)})
	r.must(err)
	return &api.Report{Frame: data}
}

// offerAmong stores a report as an intake that knows these lengths would.
func (r *rig) offerAmong(lengths frame.Lengths, report *api.Report) {
	r.reports++
	report.Id = r.reports
	r.leader.Admit(r.now, leader.Nobody, record.KindOf(frame.Default(), lengths, report).AppendReport(nil, report, 1, 0))
	r.commit()
}

func TestAFrameIsReadInTheProfileThatVerifiedIt(t *testing.T) {
	for _, profiles := range [][2]frame.Profile{{frame.Lean, frame.Spread}, {frame.Spread, frame.Lean}} {
		r := newRig(t)
		before, after := newMeter(1, profiles[0], 0), newMeter(1, profiles[1], 0)
		r.put(before)
		// The change is in the log ahead of the frame, and is not applied yet when the tag is checked.
		change, err := (&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{after.Meter}}}}).MarshalVT()
		r.must(err)
		r.leader.Execute(leader.Nobody, change)
		r.offer(r.heard(before, 3, 9))
		if got := r.delivered(); len(got) != 1 || !bytes.Equal(got[0].Payload, payload(3, 9)) || got[0].Profile != before.Profile {
			t.Errorf("from %v to %v: %v", profiles[0], profiles[1], got)
		}
	}
}

func TestTheMeterAtItsAddressTellsADamagedFramesLayout(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	strong, lean := newMeter(1, frame.Strong, 0), newMeter(2, frame.Spread, 0)
	lean.ReadingBytes = 49
	r.put(strong)
	r.put(lean)
	for fcnt := range uint32(200) {
		for m, want := range map[*meter]*frame.Layout{&strong: frame.LayoutOf(frame.Strong, 64), &lean: frame.LayoutOf(frame.Lean, 64)} {
			report := r.heardAt(*m, want.ReadingLen(), fcnt)
			for i := 8; i < 64; i += 7 { // so many chunks that the marks cannot tell
				report.Frame[i] ^= 1 << random.IntN(8)
			}
			r.offerAmong(frame.Lengths{40, 49}, report)
			if got := r.searches[len(r.searches)-1].Report.Layout(frame.Default()); got != want {
				t.Fatalf("a %v frame is held as %v", want.Profile(), got.Profile())
			}
		}
	}
}

func TestAWrongLengthIsNamed(t *testing.T) {
	m, unrelated := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	for _, c := range []struct {
		name            string
		from            meter
		damaged, sparse bool
		want            api.Reason
	}{
		{name: "intact", from: m, want: api.Reason_REASON_WRONG_LENGTH},
		{name: "damaged, in a sparse fleet", from: m, damaged: true, sparse: true, want: api.Reason_REASON_WRONG_LENGTH},
		{name: "damaged, in a dense one", from: m, damaged: true, want: api.Reason_REASON_NOISE},
		{name: "damaged, from nobody", from: unrelated, damaged: true, sparse: true, want: api.Reason_REASON_NOISE},
	} {
		r, lengths := newRig(t), frame.Lengths{40}
		r.put(m)
		if c.sparse {
			r.leader.SparseBelow = 100
		}
		report := r.heardAt(c.from, 24, 0)
		if c.damaged {
			damaged(report)
		}
		if shard := codec.Spread(record.KindOf(frame.Default(), lengths, report).Key(report), 48); shard != record.OfAddr(c.from.session.Addr.NwkAddr(), 48) {
			t.Errorf("%s: it goes to shard %d", c.name, shard)
		}
		r.offerAmong(lengths, report)
		r.wait(10 * time.Second)
		if v := r.verdictOf(report); v.GetReason() != c.want {
			t.Errorf("%s: %v", c.name, v)
		}
	}
}
