package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// addRows fails unless the table will keep every row, since the cluster may delete the readings after the commit.
func (c *connection) addRows(ctx context.Context, tx pgx.Tx, rows []row, stamp time.Time) error {
	takesCopy, err := c.checkTraits(ctx, tx)
	if err != nil {
		return err
	}
	for i := range rows {
		rows[i].stamp = stamp
	}
	add := c.insertRows
	if takesCopy {
		add = c.copyRows
	}
	added, err := add(ctx, tx, rows)
	if err == nil && added < int64(len(rows)) { // a trigger has dropped some, or has put them in a table that inherits from this one
		added, err = c.countRows(ctx, tx, rows)
	}
	if err == nil && added < int64(len(rows)) {
		return fmt.Errorf("a trigger or rule lets only %d of %d readings into %s, so all wait: have it delete unwanted rows AFTER INSERT instead", added, len(rows), c.Table)
	}
	return err
}

func (c *connection) filledNames() (names []string) {
	for _, col := range c.filled {
		names = append(names, col.name)
	}
	return names
}

func (c *connection) appendValues(values []any, r row) []any {
	for _, col := range c.filled {
		values = append(values, col.value(r))
	}
	return values
}

func (c *connection) copyRows(ctx context.Context, tx pgx.Tx, rows []row) (int64, error) {
	var values []any
	return tx.CopyFrom(ctx, c.readings, c.filledNames(), pgx.CopyFromSlice(len(rows), func(n int) ([]any, error) {
		values = c.appendValues(values[:0], rows[n])
		return values, nil
	}))
}

func (c *connection) insertRows(ctx context.Context, tx pgx.Tx, rows []row) (added int64, _ error) {
	const atOnce = 256 // a statement has at most 65,535 parameters
	for some := range slices.Chunk(rows, atOnce) {
		var values []any
		tuples, places := make([]string, len(some)), make([]string, len(c.filled))
		for n, r := range some {
			for i := range places {
				places[i] = fmt.Sprint("$", len(values)+i+1)
			}
			tuples[n], values = strings.Join(places, ","), c.appendValues(values, r)
		}
		done, err := tx.Exec(ctx, fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)", c.readings.Sanitize(), strings.Join(c.filledNames(), ","), strings.Join(tuples, "),(")), values...)
		if err != nil {
			return 0, err
		}
		added += done.RowsAffected()
	}
	return added, nil
}

// countRows returns how many of some rows the table has.
func (c *connection) countRows(ctx context.Context, tx pgx.Tx, rows []row) (found int64, err error) {
	shards, offsets := make([]uint32, len(rows)), make([]uint64, len(rows))
	for i, r := range rows {
		shards[i], offsets[i] = r.shard, r.Offset
	}
	err = tx.QueryRow(ctx, "SELECT count(*) FROM unnest($1::integer[], $2::bigint[]) AS sought(number, place) WHERE EXISTS (SELECT FROM "+
		c.readings.Sanitize()+" WHERE shard = sought.number AND feed_offset = sought.place)", shards, offsets).Scan(&found)
	return found, err
}
