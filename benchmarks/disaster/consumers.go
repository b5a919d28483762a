package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
)

const readerName, forwarderName = "ledger", "table"

// read is a consumer that confirms what it has had, so that a backup need not hold that.
func (d *drill) read(ctx context.Context, start client.Start, cluster uint32) (stop func() error, _ error) {
	admin, err := d.admin()
	if err != nil {
		return nil, err
	}
	if _, err := admin.RegisterAnyway(ctx, readerName); err != nil {
		return nil, err
	}
	var cursors sync.Map
	var tasks errgroup.Group
	reading, cancel := context.WithCancel(ctx)
	handle := d.ledger.reader(cluster)
	tasks.Go(func() error {
		err := admin.ReadReadings(reading, client.ReadOptions{Start: start, Concurrent: true, InDoubt: true}, func(batch *api.ReadingBatch) error {
			handle(batch)
			cursors.Store(batch.Shard, batch.NextOffset)
			return nil
		})
		if reading.Err() == nil {
			return err
		}
		return ctx.Err()
	})
	tasks.Go(func() error {
		loop.Every(reading, loop.System, time.Second, func() {
			had := client.Cursors{}
			for shard, cursor := range cursors.Range {
				had[shard.(uint32)] = cursor.(uint64)
			}
			_ = admin.Confirm(reading, readerName, had) // the next one covers it
		})
		return nil
	})
	return sync.OnceValue(func() error {
		defer admin.Close()
		cancel()
		return tasks.Wait()
	}), nil
}

// forward starts the forwarder, if there is a database, and returns the rows once it has stored all.
func (d *drill) forward(ctx context.Context) (rows int64, err error) {
	if d.Postgres == "" {
		return 0, nil
	}
	if err := d.startForwarder(); err != nil {
		return 0, err
	}
	rows, _, err = d.rows(ctx)
	return rows, err
}

func (d *drill) startForwarder() error {
	_, err := d.start("forward", nil, "forward", "postgres", d.Postgres, "--name", forwarderName, "--credential", d.files.Admin())
	return err
}

// rows waits for the forwarder.
func (d *drill) rows(ctx context.Context) (distinct, all int64, _ error) {
	admin, err := d.admin()
	if err != nil {
		return 0, 0, err
	}
	defer admin.Close()
	for behind := true; behind; {
		if !loop.Sleep(ctx, loop.System, time.Second) {
			return 0, 0, ctx.Err()
		} else if crash := d.running[len(d.running)-1].Crash(); crash != nil {
			return 0, 0, fmt.Errorf("the forwarder %w", crash)
		}
		consumer, err := admin.GetConsumer(ctx, forwarderName)
		behind = err != nil || slices.ContainsFunc(consumer.Unconfirmed, func(s *api.Span) bool { return s.From+s.Gap < s.To })
	}
	db, err := pgx.Connect(ctx, d.Postgres)
	if err != nil {
		return 0, 0, err
	}
	defer db.Close(ctx)
	err = db.QueryRow(ctx, "SELECT count(*), coalesce(sum(n), 0) FROM (SELECT count(*) AS n FROM reweave_readings GROUP BY dev_eui, fcnt) AS each").Scan(&distinct, &all)
	return distinct, all, err
}
