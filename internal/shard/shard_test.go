package shard

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

func TestEachCounterIsDeliveredOnceAndReplicasAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		floor := rapid.SampledFrom([]uint32{0, 250, 65_500, 1 << 31}).Draw(t, "floor")
		m := newMeter(1, frame.Profile(rapid.IntRange(0, 2).Draw(t, "profile")), floor)
		m.Handover = rapid.Bool().Draw(t, "handover")
		r.put(m)
		next, want := floor, []uint32{}
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				r.commit()
				r.elect()
			case 1:
				r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
				r.put(m)
			case 2:
				r.wait(time.Second)
			default:
				fcnt := uint32(max(0, int64(next)+rapid.Int64Range(-150, 300).Draw(t, "gap")))
				sent := []uint32{fcnt}
				if m.session.Profile == frame.Plain && fcnt >= next+verify.PlainStep { // one frame alone would wait
					sent = append(sent, fcnt+1)
				}
				for _, fcnt := range sent {
					r.admit(damaged(r.heard(m, fcnt, 0)))
					r.admit(r.heard(m, fcnt, 0))
					r.admit(r.heard(m, fcnt, 0))
					if (fcnt >= floor || !m.Handover) && !slices.Contains(want, fcnt) {
						want, next = append(want, fcnt), max(next, fcnt+1)
					}
				}
				r.commit()
				for r.leader.Retrying() {
					r.run(20 * time.Millisecond)
				}
			}
		}
		r.wait(timing.HoldAtMost)
		got := []uint32{}
		for _, reading := range r.delivered() {
			got = append(got, reading.Fcnt)
			if !bytes.Equal(reading.Payload, payload(reading.Fcnt, 0)) {
				t.Fatalf("counter %d has the wrong payload", reading.Fcnt)
			}
		}
		if !slices.Equal(got, want) || uint64(len(r.verdicts)) != r.reports {
			t.Fatalf("delivered %v, want %v; %d verdicts on %d reports", got, want, len(r.verdicts), r.reports)
		}
		var readings, verdicts memoryFeed
		follower := New(frame.Default(), &readings, &verdicts)
		for _, entry := range r.log {
			r.must(applyAsFollower(follower, entry))
		}
		if !reflect.DeepEqual(readings, r.readings) || !reflect.DeepEqual(verdicts, r.verdicts) || !bytes.Equal(imageBytes(t, follower), imageBytes(t, r.state)) {
			t.Fatal("a follower that applied the same log differs")
		}
	})
}

func TestVerdictsNameTheCause(t *testing.T) {
	r := newRig(t)
	old, young, unrelated := newMeter(1, frame.Lean, 5000), newMeter(2, frame.Strong, 0), newMeter(3, frame.Lean, 0)
	r.put(old)
	r.put(young)
	r.offer(r.heard(young, 0, 0))
	forger := young
	forger.session.NwkSKey[5]++
	for _, c := range []struct {
		name   string
		report *api.Report
		want   api.Reason
	}{
		{"before the registered counter", r.heard(old, 4990, 0), api.Reason_REASON_COUNTER_TOO_OLD},
		{"far ahead", r.heard(old, 90_000, 0), api.Reason_REASON_UNSPECIFIED},
		{"reboot, or a backlog", r.heard(old, 0, 0), api.Reason_REASON_COUNTER_TOO_OLD},
		{"repeat of counter 0", r.heard(young, 0, 0), api.Reason_REASON_UNSPECIFIED},
		{"reboot inside the window", r.heard(young, 0, 9), api.Reason_REASON_COUNTER_RESET},
		{"unknown address", r.heard(unrelated, 1, 0), api.Reason_REASON_UNKNOWN_METER},
		{"wrong key", r.heard(forger, 1, 0), api.Reason_REASON_BAD_TAG},
		{"no profile's length", &api.Report{Frame: []byte{1, 2, 3}}, api.Reason_REASON_NOISE},
	} {
		r.offer(c.report)
		r.wait(timing.Hold)
		if v := r.verdictOf(c.report); v == nil || v.Reason != c.want {
			t.Errorf("%s: got %v, want %v", c.name, v, c.want)
		}
	}
	if n := len(r.delivered()); n != 2 {
		t.Errorf("%d readings, want 2", n)
	}
}

func TestTheHighestCounterIsDeliveredOnce(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, math.MaxUint32-1)
	for range 2 {
		r.put(m)
		r.offer(r.heard(m, math.MaxUint32, 0))
		r.offer(r.heard(m, math.MaxUint32-1, 0))
		r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
		r.elect()
	}
	if got := r.delivered(); len(got) != 2 || got[0].Fcnt != math.MaxUint32 {
		t.Fatalf("got %v", got)
	}
}

func TestOneStationCannotTakeAllTheRoomForHeldCopies(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	report := damaged(r.heard(m, 1, 0))
	refusals := func(station uint64, reports int) int {
		return r.refusals(bytes.Repeat(record.AppendReport(nil, report, station, 0), reports))
	}
	flood, other := refusals(1, 2*r.leader.MaxHeld), refusals(2, 10)
	if flood == 0 || other != 0 {
		t.Fatalf("the flooder had %d refusals, and another station %d", flood, other)
	}
	r.wait(timing.HoldAtMost)
	if again := refusals(1, 2*r.leader.MaxHeld); again != flood {
		t.Fatalf("counts were left behind: %d were refused, and then %d", flood, again)
	}
}

func TestAHeldCopyWaitsOutTheLagAndMeetsItsDeadlineThroughElections(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, m := newRig(t), newMeter(1, frame.Strong, 0)
		r.put(m)
		r.wait(time.Hour)
		report, heldAt := damaged(r.heard(m, 3, 0)), r.now
		for r.offer(report); r.verdictOf(report) == nil; r.wait(100 * time.Millisecond) {
			if r.now-heldAt > timing.HoldAtMost {
				t.Fatal("no verdict in time")
			}
			if rapid.IntRange(0, 9).Draw(t, "election") == 0 {
				r.elect()
			}
		}
		if waited := r.now - heldAt; waited < timing.Hold || r.verdictOf(report).Reason != api.Reason_REASON_TOO_DAMAGED {
			t.Fatalf("gave up after %v with %v", waited, r.verdictOf(report))
		}
		r.offer(r.heard(m, 3, 0))
		if len(r.delivered()) != 1 {
			t.Fatal("giving up closed the counter")
		}
	})
}

func TestOnlyACandidateWhoseTagHoldsIsDelivered(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Strong, 0)
	r.put(m)
	report := damaged(r.heard(m, 3, 0))
	r.offer(report)
	r.elect() // the new leader must take up the search
	forger := m
	forger.session.NwkSKey[5]++
	request := &peerpb.Candidates{Reports: r.searches[1].Report, Candidates: []*peerpb.Candidate{{Frame: r.heard(forger, 3, 0).Frame}}}
	if r.leader.Try(r.now, leader.Nobody, request) {
		t.Fatal("a frame with another key's tag was taken")
	}
	request.Candidates = append(request.Candidates, &peerpb.Candidate{Frame: r.heard(m, 3, 0).Frame})
	for range 2 {
		if !r.leader.Try(r.now, leader.Nobody, request) {
			t.Fatal("the true frame was not taken")
		}
	}
	r.commit()
	readings := r.delivered()
	if len(readings) != 1 || !readings[0].Recovered || !bytes.Equal(readings[0].Payload, payload(3, 0)) {
		t.Fatalf("got %v", readings)
	}
	if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_RECOVERED || r.searches[1].Finding() == nil {
		t.Fatalf("the copy's verdict is %v", v)
	}
}

func TestASupersededSessionEndsAfterItsGrace(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 1, 0))
	r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
	r.wait(sessions.Grace - time.Second)
	if v := r.offer(r.heard(m, 0, 0)); v.Outcome != api.Outcome_OUTCOME_CLEAN { // from a spool, and not its highest counter
		t.Fatalf("inside the grace: %v", v)
	}
	r.wait(2 * time.Second)
	if v := r.offerHeard(r.now, m, 2); v.Reason != api.Reason_REASON_UNKNOWN_METER {
		t.Fatalf("after the grace: %v", v)
	}
	if r.wait(cold.SpillAfter); len(r.readings) > 2 || bytes.Contains(imageBytes(t, r.state), m.NwkSKey) {
		t.Fatal("the key outlived its session")
	}
}

// seeded returns a shard that has used every kind of record.
func seeded(t rapid.TB) *rig {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(damaged(r.heard(m, 1, 0)))
	r.offer(r.heard(m, 1, 0))
	r.offer(damaged(r.heard(m, 2, 0)))
	r.execute(&commandpb.Command{Op: &commandpb.Command_Register{Register: "c"}})
	return r
}

// FuzzApply gives one more entry to a shard, and starts from entries that could follow.
func FuzzApply(f *testing.F) {
	m, rigs := newMeter(1, frame.Lean, 0), []*rig{seeded(f), seeded(f), seeded(f), seeded(f)}
	rigs[0].offer(rigs[0].heard(m, 2, 0))
	rigs[1].offer(damaged(rigs[1].heard(m, 1, 0)))
	rigs[2].offer(rigs[2].heard(newMeter(2, frame.Plain, 0), 1, 0))
	rigs[3].put(newMeter(2, frame.Lean, 9))
	at := len(seeded(f).log)
	for _, r := range rigs {
		f.Add(r.log[at])
	}
	f.Fuzz(func(t *testing.T, next []byte) {
		r := seeded(t)
		if applyAsFollower(r.state, next) == nil && r.state.totals.Verdicts() != uint64(len(r.verdicts)) {
			t.Fatal("the count of verdicts is not the feed's")
		}
	})
}

func FuzzRecords(f *testing.F) {
	r := seeded(f)
	for _, record := range slices.Concat(r.readings, r.verdicts, [][]byte{imageBytes(f, r.state)}) {
		f.Add(record)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = new(record.Decoder).Reading(0, data)
		_ = New(frame.Default(), nil, nil).Read(bytes.NewReader(data))
		if report, finding, err := record.ParseVerdict(data); err == nil && !bytes.HasPrefix(data, finding.Append(slices.Clone(report))) {
			t.Fatal("a verdict does not encode to the bytes that it came from")
		}
	})
}

func TestInASparseRegistryARegisteredAddressIsNotNoise(t *testing.T) {
	for sparseBelow, want := range []api.Reason{api.Reason_REASON_NOISE, api.Reason_REASON_NOISE, api.Reason_REASON_TOO_DAMAGED} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.leader.SparseBelow, r.leader.Noise = uint64(sparseBelow), func(record.Report, *frame.Layout) bool { return true }
		r.put(m)
		report := damaged(r.heard(m, 0, 0))
		r.offer(report)
		r.wait(timing.Hold)
		if r.verdictOf(report).GetReason() != want {
			t.Errorf("sparse below %d: got %v, want %v", sparseBelow, r.verdictOf(report), want)
		}
	}
}
