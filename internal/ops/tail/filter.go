package tail

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// selected is a reading or a verdict.
type selected interface {
	GetDevEui() uint64
	GetTimeUnixMs() int64
}

// only returns the records that a selection asks for, since a node may send more. Its meters must be in order.
func only[R selected](s *api.Selection, records []R) []R {
	if s == nil {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), func(r R) bool {
		_, named := slices.BinarySearch(s.DevEuis, r.GetDevEui())
		return len(s.DevEuis) > 0 && !named || !s.Covers(r.GetTimeUnixMs())
	})
}
