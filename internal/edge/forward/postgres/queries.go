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

	partitionsQuery = `SELECT coalesce(sum(hashtextextended(inhrelid || ':' || xmin, 0))::text, '') FROM pg_inherits WHERE inhparent = $1::oid`
	// readersQuery gives the other transactions that read a table and may be older than one of its partitions, among those of $2 unless
	// that is null, and the processes of those that wait to read another. A query has an xmin from its parsing on. Ages count back from this
	// transaction, so a partition's is a little below zero if it is newer, and far below if the ids have wrapped around.
	readersQuery = `WITH reads AS (SELECT * FROM pg_locks WHERE mode = 'AccessShareLock' AND pid <> pg_backend_pid() AND coalesce(virtualtransaction = ANY ($2::text[]), true))
SELECT array_agg(virtualtransaction), array_agg(pid) FILTER (WHERE pid IN (SELECT pid FROM reads WHERE NOT granted))
FROM reads JOIN pg_stat_activity USING (pid) WHERE granted AND relation = $1::oid AND datname = current_database()
AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = $1::oid AND age(pg_inherits.xmin) BETWEEN -10000000 AND age(backend_xmin))`
)

// awaitEarlierQueries comes between a transaction's rows and its commit. If the partitions have changed, whoever
// changed them, it waits for the queries that are under way to get their snapshots.
func (c *connection) awaitEarlierQueries(ctx context.Context, tx pgx.Tx) error {
	var partitions string
	if err := tx.QueryRow(ctx, partitionsQuery, c.parent.oid).Scan(&partitions); err != nil || partitions == c.partitions {
		return err
	}
	if c.closed.sessions+c.closed.locks != "" { // so any query may be under way
		time.Sleep(longestPlanning)
		c.partitions = partitions
		return nil
	}
	var readers []string
	var blocked []int32
	for since := time.Now(); time.Since(since) < longestPlanning; time.Sleep(askEvery) {
		if err := tx.QueryRow(ctx, readersQuery, c.parent.oid, readers).Scan(&readers, &blocked); err != nil {
			return fmt.Errorf("readings wait for the queries of the pids %v, which are blocked by locks and may not know of a new partition: %w", blocked, err)
		} else if len(readers) == 0 {
			break
		} else if len(blocked) > 0 {
			since = time.Now()
		}
	}
	c.partitions = partitions
	return nil
}
