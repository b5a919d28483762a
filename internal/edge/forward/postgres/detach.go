package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A partition takes no rows from the start of its DETACH CONCURRENTLY, and no other can take its place before
// the end. If that statement is interrupted, it stays so until someone finishes it, for it cannot be undone.

// detachingQuery finds such a partition, of which a table has at most one. PostgreSQL 13 lacks the column.
// A statement that is still at work holds no lock on the table, but waits for a transaction that does.
const detachingQuery = `
SELECT inhrelid::regclass::text, EXISTS (SELECT FROM pg_locks waiter JOIN pg_locks holder ON holder.virtualtransaction = waiter.virtualxid
	WHERE NOT waiter.granted AND holder.relation = inhparent)
FROM pg_inherits WHERE inhparent = $1::oid AND to_jsonb(pg_inherits) ->> 'inhdetachpending' = 'true'`

// finishDetach reports whether it has finished one that was interrupted.
func (c *connection) finishDetach(ctx context.Context) (bool, error) {
	var partition string
	var running bool
	if err := c.conn.QueryRow(ctx, detachingQuery, c.parent.oid).Scan(&partition, &running); errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	} else if err != nil {
		return false, err
	} else if running {
		return false, fmt.Errorf("the partition %s is being detached, and readings wait until that has ended", partition)
	}
	finish := " DETACH PARTITION " + partition + " FINALIZE"
	if _, err := c.conn.Exec(ctx, shortLockWait+"ALTER TABLE "+c.parent.name+finish); err != nil {
		return false, fmt.Errorf("a partition was left half detached, and the forwarder cannot finish that: %w. The table's owner can run: ALTER TABLE %s%s; readings wait until then", err, c.parent.name, finish)
	}
	c.log.Warn("finished an interrupted DETACH CONCURRENTLY, which held up readings", "partition", partition)
	return true, nil
}
