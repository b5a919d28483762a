package search

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAFloodingStationGivesFewLessons(t *testing.T) {
	l, fromFlood := new(lessons), 0
	for i := range 100_000 {
		station := uint64(0xf100d)
		if i%20 == 0 {
			station = uint64(1 + i/20%50)
		}
		before := l.taken
		l.consider(&Copy{sampled: true, Report: record.AppendReport(nil, &api.Report{}, station, 0), Request: &leader.SearchRequest{}}, time.Duration(i)*100*time.Microsecond)
		if l.taken > before && station == 0xf100d {
			fromFlood++
		}
	}
	if l.taken < 10*lessonsPerSecond*3/4 || l.taken > 10*lessonsPerSecond+1 || fromFlood > l.taken/turnEvery {
		t.Errorf("%d lessons in 10 s, %d of them from the flood", l.taken, fromFlood)
	}
}

func TestAFewStationsGoOnGivingLessons(t *testing.T) {
	for _, stations := range []uint64{1, 3, turnEvery} {
		l := new(lessons)
		for i := range uint64(600) {
			report := record.AppendReport(nil, &api.Report{Frame: []byte{1}}, 1+i%stations, 0)
			l.consider(&Copy{Report: report, sampled: true}, time.Duration(i)*100*time.Millisecond)
		}
		if l.taken < 20*int(stations) {
			t.Errorf("%d stations gave %d lessons in a minute", stations, l.taken)
		}
	}
}
