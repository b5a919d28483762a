package audit

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestAFilterExcusesGapsButNotRepeats(t *testing.T) {
	a := New(Config{Audited: func(uint64) bool { return false }})
	r := a.Reader("some stations")
	r.Filtered = true
	for _, offset := range []uint64{3, 9, 9} {
		r.Readings(time.Now(), &api.ReadingBatch{Readings: []*api.Reading{{Offset: offset}}, NextOffset: offset + 2})
	}
	if result := a.Finish(); result.Count(OffsetSkipped) != 0 || result.Duplicates != 1 {
		t.Errorf("got %v", result.Violations)
	}
}
