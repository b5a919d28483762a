package play

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

func TestARecordPutOffCountsFromItsFirstSighting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Sighting i is at second i. Ends may fall back, as on a replica that is behind.
		ends := rapid.SliceOf(rapid.Uint64Range(0, 40)).Draw(t, "ends")
		offsets := rapid.SliceOfDistinct(rapid.Uint64Range(0, 50), rapid.ID).Draw(t, "offsets")
		slices.Sort(offsets)
		var times timetable
		for i, end := range ends {
			times.note(end, time.Unix(int64(i), 0))
		}
		var records []*api.Verdict
		for _, offset := range offsets {
			records = append(records, &api.Verdict{Offset: offset})
		}

		var got []uint64
		began, cursor := time.Now(), uint64(0)
		inTurn(&times, began, records, 60, func(at time.Time, run []*api.Verdict, next uint64) {
			for _, r := range run {
				i := slices.IndexFunc(ends, func(end uint64) bool { return end > r.Offset })
				if i >= 0 && at.Unix() != int64(i) || i < 0 && at.Before(began) || r.Offset < cursor || r.Offset >= next {
					t.Fatalf("offset %d, first in sighting %d, came at %v in a run from %d to %d", r.Offset, i, at.Unix(), cursor, next)
				}
				got = append(got, r.Offset)
			}
			cursor = next
		})
		if !slices.Equal(got, offsets) || cursor != 60 {
			t.Fatalf("got %v up to %d", got, cursor)
		}
	})
}
