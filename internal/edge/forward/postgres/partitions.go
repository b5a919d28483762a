package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
)

// The table's owner may add, drop and detach partitions at any time, so the forwarder remembers
// none of their bounds. It looks only when the database finds no place for a row.

const (
	day          = 24 * time.Hour
	maxNameBytes = 63 // beyond which PostgreSQL cuts a name
)

// mayLackPartition knows the code check_violation, which is also that of an owner's CHECK.
func mayLackPartition(err error) bool { return hasCode(err, checkViolation) }

// span is the times that a partition takes: from its start, and up to its end.
type span struct{ Start, End time.Time }

// spansQuery reads the bounds of a table's partitions. The catalog gives them only as SQL. A bound
// that is no time is MINVALUE, MAXVALUE or infinite. A default partition has none, and takes all.
// No SQL here may hold a backslash, whose meaning depends on standard_conforming_strings.
const spansQuery = `
SELECT coalesce(substring(bound FROM 'FROM [(]''([0-9][^'']*)''')::timestamptz, '0001-01-01'), coalesce(substring(bound FROM 'TO [(]''([0-9][^'']*)''')::timestamptz, '9999-01-01')
FROM pg_inherits JOIN pg_class ON oid = inhrelid, pg_get_expr(relpartbound, oid) AS bound WHERE inhparent = $1::oid`

// gapAt returns the part of a time's UTC day that lies between partitions, or false if one covers the time.
func gapAt(at time.Time, partitions []span) (span, bool) {
	midnight := at.UTC().Truncate(day)
	gap := span{midnight, midnight.Add(day)}
	for _, p := range partitions {
		switch {
		case !at.Before(p.Start) && at.Before(p.End):
			return span{}, false
		case at.Before(p.Start) && p.Start.Before(gap.End):
			gap.End = p.Start.UTC()
		case !at.Before(p.End) && p.End.After(gap.Start):
			gap.Start = p.End.UTC()
		}
	}
	return gap, true
}

func timesOf(batches []*api.ReadingBatch) (times []time.Time) {
	for _, batch := range batches {
		for _, r := range batch.Readings {
			if !r.Erased { // which has no time, and gets no row
				times = append(times, time.UnixMilli(r.TimeUnixMs))
			}
		}
	}
	return times
}

// addPartitions makes one wherever none covers a time.
func (c *connection) addPartitions(ctx context.Context, options pgx.TxOptions, times []time.Time) error {
	return pgx.BeginTxFunc(ctx, c.conn, options, func(tx pgx.Tx) error {
		var byTime bool
		err := tx.QueryRow(ctx, `SELECT pg_get_partkeydef($1::oid) IS NOT DISTINCT FROM 'RANGE ("time")'
			FROM set_config('datestyle', 'ISO', true)`, c.parent.oid).Scan(&byTime) // in which a time names its offset
		if err != nil || !byTime {
			return err
		}
		if err := c.lockSchema(ctx, tx); err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, spansQuery, c.parent.oid) // CollectRows has the error
		partitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[span])
		if err != nil {
			return err
		}
		for _, at := range times {
			if gap, found := gapAt(at, partitions); found {
				if err := c.addPartition(ctx, tx, gap); err != nil {
					return err
				}
				partitions = append(partitions, gap)
			}
		}
		return nil
	})
}

// placeQuery gives a new partition the table's tablespace, and its owner, who could not drop it otherwise. Each takes a right that may be lacking.
const (
	placeQuery      = `SELECT coalesce((%s), ''), CASE WHEN has_schema_privilege(relowner, relnamespace, 'CREATE') THEN relowner::regrole::text ELSE 'CURRENT_USER' END FROM pg_class WHERE oid = $1::oid`
	tablespaceQuery = `SELECT 'TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace WHERE oid = reltablespace AND has_tablespace_privilege(oid, 'CREATE')`
)

func (c *connection) addPartition(ctx context.Context, tx pgx.Tx, gap span) error {
	bounds := fmt.Sprintf("FOR VALUES FROM ('%s') TO ('%s')", gap.Start.Format(time.RFC3339Nano), gap.End.Format(time.RFC3339Nano))
	var tablespace, owner string
	findTablespace := tablespaceQuery
	if c.closed.tablespaces != "" {
		findTablespace = "SELECT ''"
	}
	if err := tx.QueryRow(ctx, fmt.Sprintf(placeQuery, findTablespace), c.parent.oid).Scan(&tablespace, &owner); err != nil {
		return err
	}
	name, err := c.freeName(ctx, tx, gap.Start)
	if err == nil {
		// Attaching, unlike CREATE TABLE PARTITION OF, does not wait for long queries of the table. It adds the indexes.
		_, err = tx.Exec(ctx, fmt.Sprintf(`CREATE TABLE %[1]s (LIKE %[2]s INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY) %[4]s;
		ALTER TABLE %[1]s OWNER TO %[5]s; ALTER TABLE %[2]s ATTACH PARTITION %[1]s %[3]s`, name.Sanitize(), c.parent.name, bounds, tablespace, owner))
	}
	if err != nil {
		return fmt.Errorf("a partition is missing, and the forwarder cannot make it: %w. The table's owner can run: CREATE TABLE %s PARTITION OF %s %s; readings wait until then",
			err, strings.Join(name, "."), c.parent.name, bounds)
	}
	return nil
}

// freeName returns TABLE_YYMMDD, with a number after it if that is taken, as by a detached partition.
func (c *connection) freeName(ctx context.Context, tx pgx.Tx, start time.Time) (pgx.Identifier, error) {
	for n := 1; ; n++ {
		name := c.partitionName(start, n)
		if free, err := isMissing(ctx, tx, name); free || err != nil {
			return name, err
		}
	}
}

func (c *connection) partitionName(start time.Time, n int) pgx.Identifier {
	table, suffix := c.readings[len(c.readings)-1], start.Format("_060102")
	if n > 1 {
		suffix += fmt.Sprint("_", n)
	}
	return append(slices.Clone(c.parent.schema), table[:min(len(table), maxNameBytes-len(suffix))]+suffix)
}
