package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/forward"
)

const (
	groupReadings = 16384
	queuedBatches = 256
	// commitEvery spares the database a transaction for each small batch.
	commitEvery  = 20 * time.Millisecond
	confirmEvery = time.Second
	// patience ends a wait on a database that has vanished without a reset.
	patience = 30 * time.Second
)

// databaseError marks a failure that is worth waiting out.
type databaseError struct{ error }

type forwarder struct {
	forward.Source
	table  *Table
	shards int

	mu          sync.Mutex
	unconfirmed client.Cursors // committed in the database
	stored      int
}

// Run stores readings until ctx ends, or the cluster refuses for good. It waits
// for a failed database without end.
func (t *Table) Run(ctx context.Context, from forward.Source) error {
	f := &forwarder{Source: from, table: t, unconfirmed: client.Cursors{}}
	if err := f.CheckNew(ctx, func() error {
		conn, _, err := f.open(ctx, nil)
		if err == nil {
			conn.Close(ctx)
		}
		return err
	}); err != nil {
		return err
	}
	topology, err := f.Client.Topology(ctx)
	if err != nil {
		return err
	}
	f.shards = len(topology.Shards)
	consumer, err := f.Client.RegisterPartly(ctx, f.Name)
	if err != nil {
		return err
	}
	initial := cursorsOf(consumer)
	for retrier := forward.NewRetrier(f.Log); ; {
		if err = f.session(ctx, initial); !errors.As(err, new(databaseError)) || !retrier.Pause(ctx, err) {
			break
		}
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	_ = f.confirm(parting) // or else the next run does
	f.Log.Info("stopped", "forwarded", f.stored)
	if ctx.Err() == nil {
		return err
	}
	return nil
}

func cursorsOf(consumer *api.Consumer) client.Cursors {
	cursors := client.Cursors{}
	for _, span := range consumer.GetUnconfirmed() {
		cursors[span.Shard] = span.From
	}
	return cursors
}

// open connects, and returns the table's cursors.
func (f *forwarder) open(ctx context.Context, initial client.Cursors) (*pgx.Conn, client.Cursors, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, f.table.config)
	if err != nil {
		return nil, nil, err
	}
	cursors, err := f.table.prepare(ctx, conn, f.Source, initial)
	if err != nil {
		conn.Close(ctx)
		return nil, nil, err
	}
	return conn, cursors, nil
}

// session follows the feed from the database's cursors, over one connection.
func (f *forwarder) session(ctx context.Context, initial client.Cursors) error {
	conn, cursors, err := f.open(ctx, initial)
	if errors.Is(err, errOtherCluster) || errors.Is(err, errOtherTable) {
		return err
	} else if err != nil {
		return databaseError{err}
	}
	defer conn.Close(ctx)
	if len(cursors) < f.shards {
		f.Log.Warn("a new table waits until every shard has a leader")
		consumer, err := f.Client.AwaitRegistration(ctx, f.Name)
		if err != nil {
			return err
		}
		if cursors, err = f.table.prepare(ctx, conn, f.Source, cursorsOf(consumer)); err != nil {
			return databaseError{err}
		}
	}
	f.Log.Info("forwarding", "consumer", f.Name, "table", strings.Join(f.table.readings, "."))
	received := make(chan *api.ReadingBatch, queuedBatches)
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return f.read(ctx, cursors, received) })
	all.Go(func() error { return f.write(ctx, conn, maps.Clone(cursors), received) })
	all.Go(func() error {
		for ticks := time.Tick(confirmEvery); ; {
			select {
			case <-ticks:
				if err := f.confirm(ctx); err != nil && status.Code(err) != codes.Unavailable {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return all.Wait()
}

func (f *forwarder) read(ctx context.Context, cursors client.Cursors, into chan<- *api.ReadingBatch) error {
	began := time.Now()
	err := f.Client.ReadReadings(ctx, client.ReadOptions{Cursors: cursors, Share: f.Share}, func(b *api.ReadingBatch) error {
		select {
		case into <- b:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	switch {
	case status.Code(err) != codes.OutOfRange:
		return err
	case time.Since(began) > patience:
		// A second forwarder may have stored and confirmed what this one had yet to read.
		return databaseError{err}
	}
	return fmt.Errorf("the cursors in %s are from an old backup, or of a history that the cluster gave up: %w", f.table.cursors.Sanitize(), err)
}

func (f *forwarder) write(ctx context.Context, conn *pgx.Conn, read client.Cursors, received <-chan *api.ReadingBatch) error {
	for pace := time.Tick(commitEvery); ; {
		var group []*api.ReadingBatch
		select {
		case first := <-received:
			group = forward.Gather(first, received, groupReadings)
		case <-ctx.Done():
			return ctx.Err()
		}
		storing, cancel := context.WithTimeout(ctx, patience)
		count, err := f.table.store(storing, conn, read, group)
		cancel()
		if err != nil {
			return databaseError{err}
		}
		f.mu.Lock()
		f.stored += count
		for _, b := range group { // first batches too, for what a crash left unconfirmed
			f.unconfirmed[b.Shard] = b.NextOffset
		}
		f.mu.Unlock()
		if len(received) < queuedBatches/2 && count < groupReadings/2 {
			<-pace
		}
	}
}

// confirm lets the cluster delete what the database has.
func (f *forwarder) confirm(ctx context.Context) error {
	f.mu.Lock()
	cursors := maps.Clone(f.unconfirmed)
	f.mu.Unlock()
	if len(cursors) == 0 {
		return nil
	}
	if err := f.Client.Confirm(ctx, f.Name, cursors); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.unconfirmed, func(shard uint32, offset uint64) bool { return cursors[shard] == offset })
	return nil
}
