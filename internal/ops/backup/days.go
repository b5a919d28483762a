package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/daybook"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/store/vfs"
)

// dayPatience is how long a node has to list its days, or to give one.
const dayPatience = 5 * time.Second

// copyDays writes each day that some node gives, and an empty day after them. No reading depends on a day, so one that none can read stops no backup.
func copyDays(ctx context.Context, w *writer, nodes map[uint32]node) error {
	holders, silent := map[uint32][]uint32{}, map[uint32]error{}
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		asking, cancel := context.WithTimeout(ctx, dayPatience)
		list, err := nodes[id].ListDays(asking, &peerpb.ListDaysRequest{})
		if cancel(); err != nil {
			silent[id] = err
		}
		for day := range list.GetAsOfUnixMs() {
			holders[day] = append(holders[day], id)
		}
	}
	if len(silent) == len(nodes) {
		return fmt.Errorf("no node gives its day book: %w", errors.Join(slices.Collect(maps.Values(silent))...))
	}
	for _, day := range slices.Sorted(maps.Keys(holders)) {
		var d *peerpb.Day
		var err error
		for _, id := range holders[day] {
			if err = silent[id]; err != nil {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, dayPatience)
			if d, err = nodes[id].GetDay(asking, &peerpb.DayRequest{Day: day}); asking.Err() != nil {
				silent[id] = err
			}
			if cancel(); err == nil {
				break
			}
		}
		if err == nil {
			err = w.write(d)
		} else if ctx.Err() == nil && len(silent) < len(nodes) {
			slog.Warn("the backup lacks the figures of a day that no node can read", "day", time.UnixMilli(int64(day)*api.DayMs).UTC().Format(time.DateOnly), "error", err)
			continue
		}
		if err != nil {
			return err
		}
	}
	return w.write(&peerpb.Day{})
}

// restoreDays gives every node the whole book.
func (r *restorer) restoreDays(dir provision.Dir, from *reader) error {
	for {
		d := new(peerpb.Day)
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
