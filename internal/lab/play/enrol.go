package play

import (
	"context"
	"iter"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/sim"
)

// Enrolled is a scenario's fleet, for a caller that plays it with Schedule and keeps its own accounts.
type Enrolled struct{ run *run }

// Enrol is Register for such a caller.
func Enrol(ctx context.Context, config Config) (Enrolled, error) {
	r, err := prepare(ctx, config, true)
	if err != nil {
		return Enrolled{}, err
	}
	defer r.admin.Close()
	if err := r.awaitEarlierPasses(ctx); err != nil {
		return Enrolled{}, err
	}
	return Enrolled{r}, r.awaitImportsPasses(ctx)
}

// Fleet sends the traffic's log.
func (e Enrolled) Fleet() sim.Fleet { return e.run.cast.speaking }

// Meters yields those that were registered. Each is valid until the next.
func (e Enrolled) Meters() iter.Seq[*api.Meter] {
	return func(yield func(*api.Meter) bool) {
		var row api.Meter
		for place := range e.run.cast.places() {
			if m, ok := e.run.cast.member(place, false); ok && !yield(m.fleet.Register(&row, m.meter, m.Sender, m.next)) {
				return
			}
		}
	}
}
