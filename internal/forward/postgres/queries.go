package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// Under READ COMMITTED, a query lists a table's partitions as it is planned, and takes its snapshot afterwards. If a partition
// is attached and filled in between, the query sees only a part of those transactions, and a job that goes by inserted_at never loads the rest.
const (
	// longestPlanning is how long a query may take to get its snapshot, apart from waits for locks.
	// Nothing shows when it has, and waiting for its end would let a backup hold up readings for hours.
	longestPlanning = 5 * time.Second
	askEvery        = 50 * time.Millisecond

	partitionsQuery = `SELECT coalesce(sum(hashtextextended(inhrelid || ':' || xmin, 0))::text, '') FROM pg_inherits WHERE inhparent = to_regclass($1)`
	// readersQuery gives the other transactions that read a table, among those of $2 unless that is null, and whether any waits to read another.
	readersQuery = `WITH reads AS (SELECT * FROM pg_locks WHERE mode = 'AccessShareLock' AND pid <> pg_backend_pid()
	AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND coalesce(virtualtransaction = ANY ($2::text[]), true))
SELECT array_agg(virtualtransaction), count(*) FILTER (WHERE pid IN (SELECT pid FROM reads WHERE NOT granted)) > 0 FROM reads WHERE granted AND relation = to_regclass($1)`
)

// awaitEarlierQueries comes between a transaction's rows and its commit. If the partitions have changed, whoever
// changed them, it waits for the queries that are under way to get their snapshots.
func (c *connection) awaitEarlierQueries(ctx context.Context, tx pgx.Tx) error {
	var partitions string
	if err := tx.QueryRow(ctx, partitionsQuery, c.readings.Sanitize()).Scan(&partitions); err != nil || partitions == c.partitions {
		return err
	}
	var readers []string
	for since := time.Now(); time.Since(since) < longestPlanning; time.Sleep(askEvery) {
		var blocked bool
		if err := tx.QueryRow(ctx, readersQuery, c.readings.Sanitize(), readers).Scan(&readers, &blocked); err != nil {
			return fmt.Errorf("waiting for queries that may not know of a new partition: %w", err)
		} else if len(readers) == 0 {
			break
		} else if blocked {
			since = time.Now()
		}
	}
	c.partitions = partitions
	return nil
}
