package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
)

func TestACandidateThatIsProbablyRightWaitsForItsKeys(t *testing.T) {
	for _, c := range []struct {
		likely, firm, addressInUse bool
		fcnt                       uint32
		kept                       bool
	}{
		{likely: true, firm: true, addressInUse: true, fcnt: 50, kept: true},
		{likely: true, addressInUse: true, fcnt: 3, kept: true},
		{likely: true, fcnt: 50, kept: true},
		{likely: true, addressInUse: true, fcnt: 50},
	} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		if c.addressInUse {
			r.put(neighbourOf(m, 3))
		}
		request := r.searched(m, c.fcnt, false)
		request.Candidates[0].Likely, request.Candidates[0].Firm = c.likely, c.firm
		r.tryInVain(request)
		if r.run(time.Minute); r.state.Kept().Waiting > 0 != c.kept || r.leader.Budget.Totals().FailedTrials > 10 {
			t.Fatalf("%+v: %+v, after %+v", c, r.state.Kept(), r.leader.Budget.Totals())
		}
		r.elect()
		r.put(m)
		if r.run(time.Second); c.kept {
			r.wantRebuilt(c.fcnt)
		}
	}
}

func TestACandidateThatBecomesSureIsSearchedFor(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	first := r.searched(m, 5000, false)
	first.Candidates[0].Firm = true
	r.tryInVain(first)
	r.tryInVain(r.searched(m, 5000, true))
	r.run(5 * time.Second)
	r.wantRebuilt(5000)
}

func TestWrongCandidatesShowInNoFigureAndHideNoAlert(t *testing.T) {
	r, nobody, late := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	for fcnt := range uint32(100) {
		r.tryInVain(r.searched(nobody, fcnt, true))
	}
	r.wait(12 * time.Hour)
	if got := r.state.Totals(); got.KeptAdded+got.KeptWaiting > 0 || r.state.Kept().Oldest > 0 {
		t.Errorf("%v", got)
	}
	r.offer(r.heard(late, 0, 0))
	r.idle(kept.For - 6*time.Hour)
	if got, k := r.state.Totals(), r.state.Kept(); got.KeptAdded != 1 || got.KeptExpired > 0 || k.Waiting != 1 || !k.Expiry.IsNews() {
		t.Errorf("%+v", k)
	}
	r.checkFollower()
}
