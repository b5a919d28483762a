package shard

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

func addrOf(s *leader.SearchRequest) frame.NwkAddr {
	return s.Report.Layout(frame.Default()).NwkAddr(s.Report.Frame())
}

// lobbied counts the copies that have gone to the lobby as faint since the last call.
func (r *rig) lobbied() (n int) {
	n, r.faint = r.faint, 0
	return n
}

func TestAPressedSearchGetsOnlyWhatSiblingsLeaveUnexplained(t *testing.T) {
	r := newRig(t)
	r.leader.Pace = func() leader.Pace { return leader.Pace{Wait: timing.SiblingsCome, Probing: true} }
	lucky, unlucky := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	r.put(lucky)
	r.put(unlucky)
	foreign := damaged(r.heard(newMeter(3, frame.Lean, 0), 0, 0))
	foreign.Frame[len(foreign.Frame)-1] ^= 0xff
	r.offer(foreign)
	r.offer(damaged(r.heard(lucky, 0, 0)))
	r.offer(damaged(r.heard(unlucky, 0, 0)))
	r.wait(timing.SiblingsCome / 2)
	r.offer(r.heard(lucky, 0, 0))
	r.offer(damaged(r.heard(unlucky, 0, 0)))
	if len(r.searches) > 0 || !r.leader.Postponing() {
		t.Fatalf("%d copies were searched before their siblings had come", len(r.searches))
	}
	r.wait(timing.SiblingsCome / 2)
	if r.lobbied() != 1 || len(r.searches) != 2 || addrOf(r.searches[0]) != unlucky.session.Addr.NwkAddr() || addrOf(r.searches[1]) != addrOf(r.searches[0]) {
		t.Fatalf("%d copies were searched, want the two with no clean sibling", len(r.searches))
	}
	r.wait(timing.SiblingsCome)
	if len(r.searches) != 2 || r.leader.Postponing() || r.verdictOf(foreign) != nil {
		t.Errorf("%d copies were searched in the end, and the foreign one has the verdict %v", len(r.searches), r.verdictOf(foreign))
	}
}

func TestAChoosySearchGetsWhatLooksLikeNoiseOnlyBesideABetterCopy(t *testing.T) {
	r := newRig(t)
	r.leader.Pace = func() leader.Pace { return leader.Pace{Wait: timing.SiblingsCome, Choosy: true} }
	r.leader.SparseBelow = 0
	r.leader.Noise = func(heard record.Report, l *frame.Layout) bool {
		return l.Addr(heard.Frame()).Prefix() != frame.DevAddr(0x26000000).Prefix()
	}
	alone, lucky, paired := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0), newMeter(3, frame.Lean, 0)
	var faint []*api.Report
	for _, m := range []meter{alone, lucky, paired} {
		r.put(m)
		heard := r.heard(m, 0, 0)
		heard.Frame[len(heard.Frame)-1] ^= 0xff
		r.offer(heard)
		faint = append(faint, heard)
	}
	r.offer(damaged(r.heard(paired, 0, 0)))
	r.wait(2 * timing.SiblingsCome)
	if r.lobbied() != 2 || len(r.searches) != 2 || addrOf(r.searches[0]) != paired.session.Addr.NwkAddr() || addrOf(r.searches[1]) != addrOf(r.searches[0]) {
		t.Fatalf("%d copies were searched, want the pair", len(r.searches))
	}
	r.offer(r.heard(lucky, 0, 0))
	if r.verdictOf(faint[0]) != nil || r.verdictOf(faint[1]) == nil {
		t.Errorf("the copy with no sibling has the verdict %v, and the one with a clean one %v", r.verdictOf(faint[0]), r.verdictOf(faint[1]))
	}
}
