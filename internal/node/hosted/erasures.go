package hosted

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// Erased returns the records that must not be served. Ask after reading them, since it changes before the feeds do.
func (s *Shard) Erased() *erased.List { return s.erased.Load() }

// showErasures must follow each change of the state, and come before the feeds show its records.
func (s *Shard) showErasures() {
	s.labels.Store(shard.LabelsIn(s.state))
	if list := s.state.Erased(); list != s.erased.Load() {
		s.erased.Store(list)
		s.env.epoch.note(list.Epochs().Now())
	}
}

// latestEpoch is the latest that any of the node's replicas has been in.
type latestEpoch struct{ epoch atomic.Uint32 }

func (l *latestEpoch) latest() record.Epoch { return record.Epoch(l.epoch.Load()) }

func (l *latestEpoch) note(epoch record.Epoch) {
	for seen := l.latest(); seen < epoch; seen = l.latest() {
		l.epoch.CompareAndSwap(uint32(seen), uint32(epoch))
	}
}

// spentErasures returns the command that forgets some erasures, or nil if none can be.
func (s *Shard) spentErasures(now *summary) *commandpb.Command {
	aged := erased.Ends{Readings: min(now.deletable.Readings, now.needed), Verdicts: now.deletable.Verdicts, Kept: now.kept.First}
	if s.state.Erased().Spent(aged, s.state.Clock()+now.at-s.appliedAt) == 0 {
		return nil
	}
	return &commandpb.Command{Op: &commandpb.Command_ForgetErasures{ForgetErasures: &commandpb.Aged{Readings: aged.Readings, Verdicts: aged.Verdicts}}}
}

// forgetErasures works seldom, since each time costs a shard a whole copy of its tables.
func forgetErasures(ctx context.Context, set *Set) {
	env := set.env
	loop.Every(ctx, env.Process, time.Hour, func() {
		for _, s := range set.Shards() {
			if command := s.summary.Load().forgetErasures; command != nil && s.Replica.Status().Leading {
				_, err := env.Router.Execute(ctx, s.number, command)
				env.Logger.Debug("forgot erasures", "shard", s.number, "error", err)
			}
		}
	})
}

// blankErased takes the erased readings off the disk that would have left it with the others of their
// age, had a consumer not held those up. That reads all that is held up, so it is done only twice a day.
func blankErased(ctx context.Context, set *Set) {
	env, last := set.env, map[*Shard]time.Duration{}
	loop.Every(ctx, env.Process, time.Hour, func() {
		now := env.Process.Now()
		maps.DeleteFunc(last, func(_ *Shard, at time.Duration) bool { return now-at >= endSegmentsEvery })
		for _, s := range set.Shards() {
			list, summary := s.Erased(), s.summary.Load()
			before := min(list.ReadingsEnd(), summary.deletable.Readings)
			if _, lately := last[s]; lately || before == 0 || summary.needed >= summary.deletable.Readings {
				continue
			}
			last[s] = now
			if err := s.Readings.Redact(ctx, before, func(position uint64, reading []byte) bool {
				withheld := list.HasReading(position, reading)
				if withheld {
					record.BlankReading(reading)
				}
				return withheld
			}); err != nil && !errors.Is(err, feed.ErrClosed) {
				env.Logger.Warn("cannot take erased readings off the disk", "shard", s.number, "error", err)
			}
		}
	})
}

// ErasedMeters returns the EUIs that have lately been erased. Every shard hears of all, so one replica's list will do.
func (set *Set) ErasedMeters() []uint64 {
	var longest []uint64
	for _, s := range set.Shards() {
		if euis := s.Erased().Meters(); len(euis) > len(longest) {
			longest = euis
		}
	}
	return longest
}
