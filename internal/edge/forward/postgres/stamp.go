package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/client"
)

// Jobs load the rows whose inserted_at is above the last that they saw, so it must rise with each commit,
// even if the database's clock steps back. The cursors keep the latest value, and their lock orders the commits.

// stampColumn is the cursor table's. Until it has been added, a forwarder knows only its own last stamp.
const stampColumn = "inserted_at timestamptz"

// nextStamp returns the inserted_at of a transaction that has locked the cursors.
func (c *connection) nextStamp(ctx context.Context, tx pgx.Tx) (stamp time.Time, err error) {
	latest := "$1::timestamptz"
	if c.keepsStamps {
		latest = "greatest($1, (SELECT max(inserted_at) FROM " + c.cursors.Sanitize() + "))"
	}
	err = tx.QueryRow(ctx, "SELECT greatest(statement_timestamp(), "+latest+" + interval '1 microsecond')", c.lastStamp.Load()).Scan(&stamp)
	if err == nil {
		c.lastStamp.Store(&stamp)
	}
	return stamp, err
}

func (c *connection) moveCursors(ctx context.Context, tx pgx.Tx, moved client.Cursors, stamp time.Time) error {
	shards, offsets := columnsOf(moved)
	changes, args := "next_offset = moved.next", []any{shards, offsets}
	if c.keepsStamps {
		changes, args = changes+", inserted_at = $3", append(args, stamp)
	}
	done, err := tx.Exec(ctx, "UPDATE "+c.cursors.Sanitize()+" SET "+changes+" FROM unnest($1::integer[], $2::bigint[]) AS moved(number, next) WHERE shard = moved.number", args...)
	if err == nil && done.RowsAffected() != int64(len(moved)) { // and the same readings would be stored again
		return fmt.Errorf("a trigger, rule or policy keeps the forwarder from updating %s", c.cursors.Sanitize())
	}
	return err
}

// findStampColumn reports whether the cursor table has it.
func (c *connection) findStampColumn(ctx context.Context) (present bool, err error) {
	err = c.conn.QueryRow(ctx, `SELECT count(*) > 0, count(*) FILTER (WHERE atttypid = 'timestamptz'::regtype
		AND has_column_privilege(attrelid, attnum, 'SELECT') AND has_column_privilege(attrelid, attnum, 'UPDATE')) > 0
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = 'inserted_at'`, c.cursors.Sanitize()).Scan(&present, &c.keepsStamps)
	return present, err
}
