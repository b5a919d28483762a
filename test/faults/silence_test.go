//go:build faults && linux

package faults

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// period is a stretch of time.
type period struct{ from, to time.Time }

// outside returns the longest part of a period that none of the others, sorted by their start, interrupts.
func (p period) outside(others []period) (longest time.Duration) {
	for _, o := range others {
		if o.from.Before(p.to) && o.to.After(p.from) {
			longest, p.from = max(longest, o.from.Sub(p.from)), o.to
		}
	}
	return max(longest, p.to.Sub(p.from))
}

// watchSilences notes when each shard delivers nothing. The audit times only acknowledged reports, so by itself
// it would pass a shard that refuses everything although it has a majority. The function that it returns
// ends the watch, and requires that no shard was silent for the deadline outside the excused periods.
func (r *rig) watchSilences() (check func(excused []period)) {
	type silence struct {
		period
		shard uint32
		// unwatched is how long this watch was itself held up at the end. The shard may have delivered meanwhile.
		unwatched time.Duration
	}
	var silences []silence
	stop, stopped := make(chan struct{}), make(chan struct{})
	r.tasks.Go(func() {
		defer close(stopped)
		before, since := r.readingCursors(), map[uint32]time.Time{}
		for shard := range before {
			since[shard] = time.Now()
		}
		for looked, last := time.Now(), false; !last; {
			select {
			case <-stop:
				last = true
			case <-r.ctx.Done():
				return
			case <-time.After(100 * time.Millisecond):
			}
			now, cursors := time.Now(), r.readingCursors()
			for _, shard := range slices.Collect(maps.Keys(since)) {
				if cursors[shard] != before[shard] || last {
					if now.Sub(since[shard]) > time.Second {
						silences = append(silences, silence{period{since[shard], now}, shard, now.Sub(looked)})
					}
					since[shard] = now
				}
				if children, sealed := r.sealed.Load(shard); sealed { // a child is silent from its parent's last reading on
					for _, child := range children.([]uint32) {
						since[child] = since[shard]
					}
					delete(since, shard)
				}
			}
			before, looked = cursors, now
		}
	})
	return func(excused []period) {
		close(stop)
		<-stopped
		slices.SortFunc(excused, func(a, b period) int { return a.from.Compare(b.from) })
		slices.SortFunc(silences, func(a, b silence) int { return cmp.Compare(b.outside(excused), a.outside(excused)) })
		if len(silences) == 0 {
			return
		}
		worst, say := silences[0], r.Logf
		if worst.outside(excused) > audit.Deadline {
			say = r.Errorf
		}
		say("the longest silence: shard %d delivered nothing from %s to %s, of which %v in a row is not excused; nobody looked for the last %v", worst.shard,
			worst.from.UTC().Format("15:04:05.0"), worst.to.UTC().Format("15:04:05.0"), worst.outside(excused).Round(100*time.Millisecond),
			worst.unwatched.Round(100*time.Millisecond))
	}
}
