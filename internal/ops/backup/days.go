package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/server/daybook"
	"fernmoor.example/reweave/internal/store/vfs"
)

// copyDays writes the fullest day book of the nodes that answer, and an empty day after it.
func copyDays(ctx context.Context, w *writer, nodes map[uint32]node) error {
	const patience = 5 * time.Second
	var fullest node
	var days []uint32
	var silence error
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		asking, cancel := context.WithTimeout(ctx, patience)
		list, err := nodes[id].ListDays(asking, &control.ListDaysRequest{})
		cancel()
		if silence = errors.Join(silence, err); err == nil && (fullest == nil || len(list.AsOfUnixMs) > len(days)) {
			fullest, days = nodes[id], slices.Sorted(maps.Keys(list.AsOfUnixMs))
		}
	}
	if fullest == nil {
		return fmt.Errorf("no node gives its day book: %w", silence)
	}
	for _, day := range days {
		d, err := fullest.GetDay(ctx, &control.DayRequest{Day: day})
		if err == nil {
			err = w.write(d)
		}
		if err != nil {
			return err
		}
	}
	return w.write(&control.Day{})
}

// restoreDays gives every node the whole book.
func (r *restorer) restoreDays(dir provision.Dir, from *reader) error {
	for {
		d := new(control.Day)
		if err := from.read(d); err != nil || d.Day == 0 {
			return err
		}
		for _, n := range topology.Active(r.Topology) {
			if err := daybook.In(vfs.System, dir.NodeData(n.Id)).Put(d); err != nil {
				return err
			}
		}
	}
}
