package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/verify"
)

// withoutFarBudget returns a shard that cannot pay for a far search, and a meter that it has heard once.
func withoutFarBudget(t *testing.T) (*rig, meter) {
	r, m, spender := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(m)
	r.put(spender)
	r.offer(r.heard(m, 0, 0))
	r.spendFarBudget(spender)
	r.remove(spender)
	return r, m
}

func TestAnIntactFrameIsSavedUpForThoughRepairWouldSpendAll(t *testing.T) {
	r, m := withoutFarBudget(t)
	r.offer(r.heard(m, 5000, 0))
	r.run(time.Minute)
	r.wantCounters(m, 0)
	r.leader.Budget.SetRate(r.now, 2)
	wrong, meters := r.heard(neighbourOf(m, 3), 0, 0).Frame, []verify.Meter{{Session: &m.session}}
	for station := uint64(0); r.now < 18*time.Hour && len(r.readings) < 2; r.wait(time.Second) {
		for r.leader.Budget.Candidate(r.now, station%64, frame.Default().Layout(frame.Lean), wrong, meters, false, 0).Failed > 0 {
			station++
		}
	}
	r.wantCounters(m, 0, 5000)
}

func TestARebuiltFrameGetsItsSavedUpSearchAfterAnElection(t *testing.T) {
	for _, sendsOn := range []bool{false, true} {
		r, m := withoutFarBudget(t)
		r.tryInVain(r.searched(m, 5000, true))
		r.run(time.Minute)
		r.elect()
		r.wantCounters(m, 0)
		for fcnt := range uint32(16) {
			if r.idle(time.Hour); sendsOn {
				r.offer(r.heard(m, 5001+fcnt, 0))
			}
		}
		r.wantRebuilt(5000)
	}
}

// No keys will follow, and so no second pass.
func TestARebuiltFrameAfterAJumpHasAsMuchRoomAsAnIntactOne(t *testing.T) {
	r, m, unknown := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.leader.KeptRoom = 40_000
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	for fcnt := uint32(0); r.state.Kept().Bytes < r.leader.KeptRoom/2; fcnt++ {
		r.offerFrom(10+uint64(fcnt%8), r.heard(unknown, fcnt, 0))
	}
	r.tryInVain(r.searched(m, 5000, true))
	r.run(5 * time.Second)
	r.wantRebuilt(5000)
}

func TestTheRetriesRestBesideFramesThatCanOnlyWait(t *testing.T) {
	for name, keep := range map[string]func(*rig, meter){
		"several pages of a stranger's": func(r *rig, m meter) {
			for fcnt := range uint32(40) {
				r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
			}
		},
		"some whose session has lapsed": func(r *rig, m meter) {
			r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
			r.age()
			for _, fcnt := range []uint32{1, 2, 1000, 1001} { // the first two thaw it
				report := record.Report(record.AppendReport(nil, r.heard(m, fcnt, 0), 1, 0))
				report.DoubtTime()
				r.leader.Admit(r.now, mustTake, report)
				r.run(5 * time.Second)
			}
		},
	} {
		r, m := (&rig{t: t, limits: view.Limits{MostGathered: 8, MostResolved: 3, FarWraps: 8}}).start(), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		keep(r, m)
		r.elect() // which queues their address for savings
		r.leader.Budget.SetRate(r.now, verify.LeastTraffic)
		r.run(15 * time.Minute)
		_, before := r.state.kept.DuePositions()
		r.run(time.Minute)
		if _, after := r.state.kept.DuePositions(); after > before {
			t.Errorf("with %s, their address was due %d times in a minute", name, after-before)
		}
	}
}
