package registry

import (
	"context"

	"fernmoor.example/reweave/api"
)

// addLengthsOf must come before some meters are stored.
func (g Registry) addLengthsOf(ctx context.Context, meters []*api.Meter) error {
	var lengths []uint32
	for _, m := range meters {
		lengths = m.AppendNewLengths(lengths)
	}
	if g.AddLengths == nil || len(lengths) == 0 {
		return nil
	}
	return g.AddLengths(ctx, lengths)
}
