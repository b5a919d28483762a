package postgres

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
)

const day = 24 * time.Hour

// askWhetherPartitioned leaves alone a table of version 1, even if its owner has partitioned it.
func (c *connection) askWhetherPartitioned(ctx context.Context) error {
	var ours bool
	err := c.conn.QueryRow(ctx, `SELECT relkind = 'p' AND obj_description(to_regclass($2)) IS DISTINCT FROM 'Reweave feed cursors, version 1'
		FROM pg_class WHERE oid = to_regclass($1)`, c.readings.Sanitize(), c.cursors.Sanitize()).Scan(&ours)
	if ours {
		c.days = map[time.Time]bool{}
	}
	return err
}

// addPartitions gives each UTC day of the readings a partition, TABLE_YYMMDD.
func (c *connection) addPartitions(ctx context.Context, batches []*api.ReadingBatch) error {
	for _, batch := range batches {
		for _, r := range batch.Readings {
			if start := time.UnixMilli(r.TimeUnixMs).UTC().Truncate(day); c.days != nil && !c.days[start] {
				if err := c.addPartition(ctx, start); err != nil {
					return err
				}
				c.days[start] = true
			}
		}
	}
	return nil
}

func (c *connection) addPartition(ctx context.Context, start time.Time) error {
	name := slices.Clone(c.readings)
	name[len(name)-1] += start.Format("_060102")
	return pgx.BeginTxFunc(ctx, c.conn, begin, func(tx pgx.Tx) error {
		if missing, err := c.lockAndLookFor(ctx, tx, name); err != nil || !missing {
			return err
		}
		// Attaching, unlike CREATE TABLE PARTITION OF, does not wait for long queries of the table.
		_, err := tx.Exec(ctx, fmt.Sprintf("CREATE TABLE %[1]s (LIKE %[2]s INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED); ALTER TABLE %[2]s ATTACH PARTITION %[1]s FOR VALUES FROM ('%[3]s') TO ('%[4]s')",
			name.Sanitize(), c.readings.Sanitize(), start.Format(time.RFC3339), start.Add(day).Format(time.RFC3339)))
		return err
	})
}

// lockAndLookFor reports whether a table is missing, and keeps other forwarders
// from making it. IF NOT EXISTS alone fails when two race, and for a role that
// may write to the tables but not make them.
func (t *Table) lockAndLookFor(ctx context.Context, tx pgx.Tx, table pgx.Identifier) (missing bool, err error) {
	if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtext($1))", t.cursors.Sanitize()); err != nil {
		return false, err
	}
	err = tx.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", table.Sanitize()).Scan(&missing)
	return missing, err
}
