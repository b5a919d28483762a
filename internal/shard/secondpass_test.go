package shard

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// passAgain does a node's part of the second passes, for the intact frames.
func (r *rig) passAgain() {
	for _, wait := range []time.Duration{time.Second, timing.HoldAtMost} {
		r.leader.SecondPass().Ready(r.now)
		r.run(wait)
	}
	ready, dropped := r.leader.SecondPass().Ready(r.now)
	for _, pass := range ready {
		for position, verdict := range r.verdicts {
			report, finding, _ := record.ParseVerdict(verdict)
			addr, age := report.Layout(r.state.format).Addr(report.Frame()), r.ageOfVerdict(position)
			if finding.EUI == 0 && slices.Contains(pass.Addrs, addr.NwkAddr()) && slices.Contains(dropped, byte(addr.Prefix())) && !r.leader.SecondPass().Offer(r.now, report, age) {
				r.t.Fatal("a report was not taken again")
			}
		}
		r.leader.SecondPass().Finish(pass.ID)
	}
	r.run(time.Second)
}

// ageOfVerdict is what a node says of a report that may be as old as the shard.
func (r *rig) ageOfVerdict(position int) record.Age {
	return record.Age{Epoch: r.state.Erased().Epochs().OfVerdict(uint64(position), r.verdicts[position]), WaitedS: uint32(r.now / time.Second)}
}

// crowdedOut returns a shard that has had no room for some frames of a meter in a new range.
func crowdedOut(t *testing.T, profile frame.Profile, fcnts ...uint32) (*rig, meter) {
	r, m := newRig(t), inNewRange(newMeter(2, profile, 0))
	r.leader.KeptRoom = 40_000
	r.put(newMeter(1, frame.Lean, 0))
	r.fillOthersShare()
	for _, fcnt := range fcnts {
		r.offer(r.heard(m, fcnt, 0))
	}
	r.run(2 * timing.HoldAtMost)
	return r, m
}

func TestASecondPassDeliversIntactFramesOnceAndGivesNoVerdict(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Full} {
		for _, first := range []uint32{0, 500_000} {
			r, m := crowdedOut(t, profile, first, first+1, first+1)
			verdicts := len(r.verdicts)
			r.put(m)
			r.elect()
			r.passAgain()
			r.run(10 * time.Second)
			if got := r.countersOf(m); !slices.Equal(slices.Sorted(slices.Values(got)), []uint32{first, first + 1}) || len(r.verdicts) != verdicts || r.state.passes.Owed() > 0 {
				t.Errorf("%v: the readings are %v, with %d more verdicts, and %d passes are owed", profile, got, len(r.verdicts)-verdicts, r.state.passes.Owed())
			}
			r.checkFollower()
		}
	}
}

func TestASecondPassGivesNoReadingFromBeforeAnErasure(t *testing.T) {
	for _, first := range []uint32{0, 500_000} { // the second must be kept for a far search
		r, m := crowdedOut(t, frame.Lean, first, first+1)
		r.erase(m)
		r.wait(2 * timing.CopiesLast)
		r.put(m)
		r.passAgain()
		r.run(10 * time.Second)
		r.wantCounters(m)
	}
}

func TestASecondPassAllowsForAnErasureThatItsLeaderHasYetToSee(t *testing.T) {
	r, m := crowdedOut(t, frame.Lean)
	r.put(m)
	r.wait(time.Second)
	r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Epoch: uint32(r.epoch())}}}))
	if !r.leader.SecondPass().Offer(r.now, record.AppendReport(nil, r.heard(m, 0, 0), 1, 0), record.Age{Epoch: r.epoch()}) {
		t.Fatal("the report was not taken")
	}
	r.commit()
	r.wantCounters(m)
}

func TestASecondPassLeavesTheRiskBudgetToLiveReports(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.leader.Budget = verify.NewBudget(r.now, 1)
	r.wait(time.Second)
	report, stranger := record.AppendReport(nil, damaged(r.heard(m, 0, 0)), 1, 0), m
	stranger.session.NwkSKey[5]++
	offers := 0
	for ; offers < 1000 && r.leader.SecondPass().Offer(r.now, report, record.Age{Epoch: r.epoch()}); offers++ {
		request := r.searched(stranger, 0, false)
		request.Again = true
		r.tryInVain(request)
	}
	if failed := r.leader.Budget.Totals().FailedTrials; offers == 0 || failed != uint64(offers) || failed > 3 {
		t.Errorf("a second's income of 2.6 trials has paid for %d reports, and %d trials were charged", offers, failed)
	}
}

func TestCopiesThatMeetInASecondPassThawTheirSession(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 1, 0))
	r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
	if r.age(); r.state.sessions.AnyAt(m.session.Addr) {
		t.Fatal("the session is not cold")
	}
	request := r.searched(m, 0, true)
	for source := range record.Reports(request.Reports) {
		source.MarkLate()
	}
	request.Again = true
	r.tryInVain(request)
	r.run(5 * time.Second)
	r.wantRebuilt(0)
}

// All the counters below a new meter's are open, and to list those would leave the search no counter to go by.
func TestASecondPassStillExpectsANewMetersNextCounter(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 5000)
	m.Handover = false
	r.put(m)
	r.wait(time.Second)
	r.leader.SecondPass().Offer(r.now, record.AppendReport(nil, damaged(r.heard(m, 5000, 0)), 1, 0), record.Age{Epoch: r.epoch()})
	want := repair.NoMeters()
	want.Add(5000)
	want.AllowEarlier()
	if got := r.leader.Output().Searches[0].Counters; got != want {
		t.Errorf("the search expects %+v", got)
	}
}

func TestASecondPassDropsNoFrameThatWaitsForItsCounterAndFindsNoRoom(t *testing.T) {
	const first, frames = 500_000, 400
	r, m := crowdedOut(t, frame.Lean)
	r.put(m)
	r.wait(time.Minute)
	var left []record.Report
	for fcnt := range uint32(frames) {
		left = append(left, record.AppendReport(nil, r.heard(m, first+fcnt, 0), 1, 0))
	}
	offer := func() (trials uint64) {
		before := r.leader.Budget.Totals().FailedTrials
		left = slices.DeleteFunc(left, func(report record.Report) bool {
			return r.leader.SecondPass().Offer(r.now, report, record.Age{Epoch: r.epoch()})
		})
		return r.leader.Budget.Totals().FailedTrials - before
	}
	if offer(); offer() > 0 {
		t.Error("the frames that wait were charged for the same trials again")
	}
	for range 5 {
		r.run(10 * time.Second)
		offer()
	}
	if got := len(r.countersOf(m)); got != frames {
		t.Errorf("%d of %d frames were delivered, and %d still wait", got, frames, len(left))
	}
}
