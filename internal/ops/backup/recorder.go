package backup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/ops/backup/place"
)

// recorded names the records on a shelf, and orders them with the copies of shards.
//
// A restore repeats an erasure in each shard whose copy does not name it. To miss one would undo it, and to repeat one
// too many would erase a meter that has been registered again. So a record is added, and its erasure called complete,
// either before a shard is asked for, or after that has been captured.
type recorded struct {
	mu    sync.Mutex
	names map[string]bool
}

func (r *recorded) add(names ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		r.names[name] = true
	}
}

// clear is for the start of a backup, which then adds those that the shelf has. It leaves out the ones that have expired.
func (r *recorded) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.names)
}

// hold adds none until release is called, which may be called twice.
func (r *recorded) hold() (names []string, release func()) {
	r.mu.Lock()
	return slices.Sorted(maps.Keys(r.names)), sync.OnceFunc(r.mu.Unlock)
}

// recorder stores the erasures that wait on the nodes.
type recorder struct {
	shelf    Shelf
	recorded *recorded
	log      *slog.Logger
}

// serve asks one node until ctx ends.
func (r recorder) serve(ctx context.Context, id uint32, node backuppb.SchedulerClient, top *api.Topology) {
	const patience, mostBytes = time.Minute, 64 << 20
	request, complaint := &backuppb.AwaitErasuresRequest{Place: top.Backups.Place}, rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, patience)
		waiting, err := node.AwaitErasures(round, request, grpc.MaxCallRecvMsgSize(mostBytes))
		if err == nil {
			request.Recorded, err = r.store(round, top, waiting.Records)
		}
		if cancel(); err != nil && ctx.Err() == nil {
			complaint.Do(func() { r.log.Warn("cannot record erasures", "node", id, "error", err) })
			loop.Sleep(ctx, loop.System, time.Second)
		}
	}
}

// store returns the ids of the records, once all are stored.
func (r recorder) store(ctx context.Context, top *api.Topology, records map[uint64][]byte) ([]uint64, error) {
	if len(records) == 0 {
		return nil, nil
	}
	if _, err := r.shelf.check(ctx, top); err != nil {
		return nil, err
	}
	var writes errgroup.Group
	writes.SetLimit(16)
	for _, record := range records {
		writes.Go(func() error {
			name := erasureName(record)
			if err := place.Write(ctx, r.shelf, name, record); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			r.recorded.add(name)
			r.log.Info("recorded an erasure", "name", name)
			return nil
		})
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(records)), nil
}
