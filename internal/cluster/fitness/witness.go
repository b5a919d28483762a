package fitness

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// A node with a tenth of its CPU looks at itself once in two seconds, and its beacons take as long again.
// So its peers measure its wait too, by the gaps between its beacons and their round trips to it, and do not wait for its word if most of them agree.

// witness is what this node has seen of one peer's wait.
type witness struct {
	last     *peerpb.Beacon
	age, gap time.Duration // of that beacon, and before it
	late     time.Duration // as in pace
	left     time.Duration // for which it still finds the peer late
}

// look counts only a peer that answers and offers to lead. Others have their own verdicts, and a backlog to fetch afterwards.
func (w *witness) look(peer *peerpb.Beacon, trip time.Duration, own Wait, speed float64, passed time.Duration) {
	w.left = max(0, w.left-passed)
	if peer == nil {
		return
	}
	if w.age += passed; peer != w.last {
		w.last, w.age, w.gap = peer, 0, w.age
	}
	wait := max(w.age, w.gap, trip)
	if peer.Speed > 0 && float64(peer.Speed) >= equalFrom*speed { // then only silence belies its word: a long queue delays beacons too
		wait = w.age
	}
	if !peer.Unfit && wait > max(timing.Alive, lateFactor*own.Longest()) {
		if w.late = min(w.late+passed, stepAfter); w.late == stepAfter {
			w.left = leastProbation
		}
	} else {
		w.late = max(0, w.late-passed)
	}
}

// foundLate reports whether at least two nodes, and most of those in reach, find one late. own is 1 if this node does.
func foundLate(id uint32, alive map[uint32]*peerpb.Beacon, own int) bool {
	agree, others := own, len(alive)+1
	if alive[id] != nil {
		others--
	}
	for _, beacon := range alive {
		if slices.Contains(beacon.FindsLate, id) {
			agree++
		}
	}
	return agree >= 2 && 2*agree >= others
}

// FindsLate is for a beacon.
func (a *Assessment) FindsLate() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.Peers)), func(id uint32) bool { return a.Peers[id].witness.left == 0 })
}
