package steering

import (
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// giveTurns paces the stations' backlogs, together with the peers. The nodes' clocks may differ, so they speak of ages.
func (w *Watcher) giveTurns(elapsed time.Duration, alive map[uint32]*peerpb.Beacon) {
	now := w.Process.Now()
	timeOf := func(ageMs *uint64) time.Duration {
		if ageMs == nil {
			return admit.Never
		}
		return now - time.Duration(*ageMs)*time.Millisecond
	}
	ageOf := func(at time.Duration) *uint64 {
		if at > now {
			return nil
		}
		return new(uint64((now - at).Milliseconds()))
	}
	var peers []admit.Word
	for _, peer := range alive {
		if peer.Open && !peer.Unfit { // or else it is giving its work to the others
			peers = append(peers, admit.Word{Load: float64(peer.LoadPercent) / 100, Afforded: timeOf(peer.BacklogAffordedMs), Pack: timeOf(peer.BacklogPackMs)})
		}
	}
	word, b := w.Intake.GiveTurns(elapsed, peers), &w.beacon
	b.LoadPercent, b.BacklogAffordedMs, b.BacklogPackMs = uint32(100*word.Load), ageOf(word.Afforded), ageOf(word.Pack)
}
