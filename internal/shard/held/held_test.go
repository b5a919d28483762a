package held

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// The model is the list of the numbers that wait.
func TestCopiesWaitInOrderUntilTheyAreReleased(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			q       Queue
			waiting []uint64
			added   uint64
		)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) {
				q.Add(record.AppendReport(nil, &api.Report{Id: added, Frame: []byte{1}}, 1, 0), api.Reason_REASON_NOISE, time.Duration(added))
				waiting, added = append(waiting, added), added+1
			},
			"release": func(t *rapid.T) {
				number := rapid.Uint64Range(0, added).Draw(t, "number")
				c, at := q.Get(number), slices.Index(waiting, number)
				if c != nil != (at >= 0) {
					t.Fatalf("got %v for %d, of %v", c, number, waiting)
				}
				if c != nil {
					q.Release(c)
					waiting = slices.Delete(waiting, at, at+1)
				}
			},
			"restart": func(*rapid.T) {
				head := codec.Cursor{Data: q.AppendHead(nil)}
				q = Queue{}
				q.ReadHead(&head)
			},
			"": func(t *rapid.T) {
				var got []uint64
				for c := range q.From(0) {
					got = append(got, c.Report.ID())
				}
				if !slices.Equal(got, waiting) || q.Count() != len(waiting) || q.Check() != nil {
					t.Fatalf("%v wait, want %v: %v", got, waiting, q.Check())
				}
			},
		})
	})
}
