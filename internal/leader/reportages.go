package leader

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

// A copy can give a reading in another shard, and long after its verdict. So its age goes with it through the search,
// and into the entry. Whether an erasure covers it is decided only where that is applied.

// AgeOf returns that of a copy which is about to be searched.
func (l *Leader) AgeOf(now time.Duration, r *SearchRequest) record.Age {
	if r.Number >= held.Again {
		return r.AgeAgain(now + l.skew)
	}
	return record.Age{Epoch: l.shard.EpochAt(r.Since)}
}

// OutlastsHold reports whether a copy that has waited for so many seconds may have had its verdict.
func OutlastsHold(waitedS uint32) bool { return time.Duration(waitedS)*time.Second >= timing.Hold }

// greatestAge returns the earliest epoch and the longest wait among some of a request's reports.
func greatestAge(request *peerpb.Candidates, among []byte) (greatest record.Age) {
	at := func(values []uint32, i int) uint32 {
		if i < len(values) {
			return values[i]
		}
		return 0
	}
	i, found := 0, false
	for r := range record.Reports(request.Reports) {
		if bytes.Contains(among, r) {
			if epoch := record.Epoch(at(request.Epochs, i)); !found || epoch < greatest.Epoch {
				greatest.Epoch = epoch
			}
			greatest.WaitedS, found = max(greatest.WaitedS, at(request.WaitedS, i)), true
		}
		i++
	}
	return greatest
}

// dating is the part of a term that puts ages into entries.
type dating struct{ *term }

// came puts an age as an entry does. It allows as much for a copy's time outside the search as the shard does for any copy that it lacks.
func (t dating) came(now time.Duration, age record.Age) entry.Came {
	came := entry.Came{Epoch: age.Epoch}
	if OutlastsHold(age.WaitedS) {
		came.Earliest = max(1, now+t.skew-time.Duration(age.WaitedS)*time.Second-timing.CopiesLast)
	}
	return came
}

// epochWatch brings a shard into the others' epoch if it has missed an erasure, as after a call that failed or an
// accepted loss. Its new reports would otherwise seem to precede that erasure until the next.
type epochWatch struct {
	lookedAt time.Duration
	seen     record.Epoch // in other shards, then
}

// tick leaves an erasure that is under way the time to come by itself. It does not wait at the start of a term, which is when a loss shows.
func (w *epochWatch) tick(t *term, now time.Duration) {
	if t.LatestEpoch == nil {
		return
	}
	own := t.shard.EpochAt(math.MaxInt64)
	if own == record.NoEpoch || w.seen != record.NoEpoch && now-w.lookedAt < timing.Execute {
		return
	}
	latest := max(t.LatestEpoch(), own)
	if due := cmp.Or(w.seen, latest); own < due {
		t.execute(Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_BeginEpoch{BeginEpoch: uint32(due)}, MissedEpoch: true}))
	}
	w.lookedAt, w.seen = now, latest
}
