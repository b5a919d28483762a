package search

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
)

func TestAFloodingStationGivesFewLessons(t *testing.T) {
	l, fromFlood := new(lessons), 0
	for i := range 100_000 {
		station := uint64(0xf100d)
		if i%20 == 0 {
			station = uint64(1 + i/20%50)
		}
		before := l.taken
		l.consider(&Copy{Report: record.AppendReport(nil, &api.Report{}, station, 0), Request: &leader.SearchRequest{}}, time.Duration(i)*100*time.Microsecond)
		if l.taken > before && station == 0xf100d {
			fromFlood++
		}
	}
	if l.taken < 3000 || l.taken > 10*lessonsPerSecond+1 || fromFlood > l.taken/turnEvery {
		t.Errorf("%d lessons in 10 s, %d of them from the flood", l.taken, fromFlood)
	}
}
