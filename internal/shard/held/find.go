package held

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// OldestOf returns the oldest copy of any of some reports, or nil. It takes a pass over all that wait.
func (v *View) OldestOf(reports []byte) *Copy {
	type name struct{ station, id uint64 }
	var names []name
	for r := range record.Reports(reports) {
		names = append(names, name{r.Station(), r.ID()})
	}
	for c := range v.From(0) {
		if slices.Contains(names, name{c.Report.Station(), c.Report.ID()}) {
			return c
		}
	}
	return nil
}
