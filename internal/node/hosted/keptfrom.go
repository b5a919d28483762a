package hosted

import (
	"cmp"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// KeptFrom returns a time from which on a feed has deleted no record, or 0 if it has deleted none. It may still have earlier ones.
func KeptFrom(s *Shard, f *feed.Feed, timeOf func(record []byte) int64) (unixMs int64) {
	numbered := f.Numbered()
	oldest, err := numbered.Oldest()
	position, _ := numbered.Forks().Resume(oldest)
	switch {
	case err != nil || position == 0:
		return 0
	case numbered.Expired(numbered.Forks().Offset(position - 1)):
		return ExpiredBy(s).UnixMilli()
	}
	// They went early, for room. It takes the latest of the oldest block, since a station's backlog bears earlier times.
	run, _ := numbered.NewReader().Read(oldest) // its reader meets any error
	for _, record := range run.All() {
		unixMs = max(unixMs, timeOf(record))
	}
	return cmp.Or(unixMs, s.env.Process.Wall().UnixMilli())
}

func (s *Shard) keptFrom(verdicts bool) (unixMs int64) {
	if verdicts {
		return KeptFrom(s, s.Verdicts, record.VerdictTime)
	}
	return KeptFrom(s, s.Readings, record.ReadingTime)
}
