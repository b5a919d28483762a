package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/client"
)

// endFrozen ends the session of a forwarder that holds the cursors, and has frozen or lost its link in the middle of a statement.
// No timeout of the database ends such a session: it is not idle, and statement_timeout is held back while it waits for a COPY's rows.
// A forwarder that is merely slow loses one transaction, and makes its next ones smaller.
// Where track_activities is off, nothing says when a statement began, and $2 says whether this forwarder has waited that long.
const endFrozen = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE pid = ANY ($1) AND usename = session_user AND wait_event = 'ClientRead'
AND (state = 'active' AND query_start < now() - $3::interval OR state = 'disabled' AND $2 OR state = 'idle in transaction' AND $4 AND state_change < now() - $3::interval)`

// A standby that takes over is less patient, since the nodes have already missed its predecessor for longer than that.
const frozenAfter, frozenAtTakeover = 10 * time.Second, 2 * time.Second

// lockersQuery finds the other sessions that have the cursors, or wait for them.
const lockersQuery = `SELECT array_agg(DISTINCT pid) FROM pg_locks
WHERE database = (SELECT datid FROM pg_stat_activity WHERE pid = pg_backend_pid()) AND relation = to_regclass($1) AND mode = 'RowShareLock' AND granted AND pid <> pg_backend_pid()`

var errLocked = errors.New("another session has the cursors")

// transact runs a transaction that calls lockCursors, again and again while another session has them.
func (c *connection) transact(ctx context.Context, steps func(pgx.Tx) error) error {
	var lockers []int32
	for began := time.Now(); ; {
		err := pgx.BeginTxFunc(ctx, c.conn, begin, steps)
		if errors.Is(err, errLocked) {
			if lockers, err = c.endFrozenLockers(ctx, time.Since(began) > frozenAfter); err == nil {
				continue
			}
		}
		if err != nil && ctx.Err() != nil && len(lockers) > 0 {
			return fmt.Errorf("%w, of the pids %d: %w", errLocked, lockers, err)
		}
		return err
	}
}

func (c *connection) endFrozenLockers(ctx context.Context, waitedLong bool) (lockers []int32, err error) {
	var ended int
	patience := frozenAfter
	if c.takesOver {
		patience = frozenAtTakeover
	}
	err = pgx.BeginTxFunc(ctx, c.conn, begin, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, lockersQuery, c.cursors.Sanitize()).Scan(&lockers); err != nil {
			return err
		}
		// A session belongs to the role that logged in. One that this session is set to act as may neither see nor end it.
		if _, err := tx.Exec(ctx, "SET LOCAL ROLE NONE"); err != nil {
			return err
		}
		return tx.QueryRow(ctx, endFrozen, lockers, waitedLong, patience, c.takesOver).Scan(&ended)
	})
	if hasCode(err, insufficientPrivilege) { // the other session is most likely sound, and about to end
		if waitedLong {
			return lockers, fmt.Errorf("%w, and this role may not look whether it has frozen: %w", errLocked, err)
		}
		return lockers, nil
	}
	if ended > 0 {
		c.log.Warn("ended the database session of another forwarder, which held the cursors and had stalled")
	}
	return lockers, err
}

// lockCursors reads them in a statement of its own. One that has waited for
// a lock does not see the rows that the lock's holder added, such as a child's.
func (c *connection) lockCursors(ctx context.Context, tx pgx.Tx) (client.Cursors, error) {
	wait := "3s"
	if c.takesOver {
		wait = "200ms"
	}
	_, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '"+wait+"'; SELECT FROM "+c.cursors.Sanitize()+" ORDER BY shard FOR UPDATE; SET LOCAL lock_timeout TO DEFAULT")
	if hasCode(err, lockNotAvailable, queryCanceled) { // the latter if the owner's statement_timeout is shorter
		return nil, errLocked
	} else if err != nil {
		return nil, err
	}
	return c.readCursors(ctx, tx.Conn())
}

func (t *Table) readCursors(ctx context.Context, conn *pgx.Conn) (client.Cursors, error) {
	rows, _ := conn.Query(ctx, "SELECT shard, next_offset FROM "+t.cursors.Sanitize()) // cursorsIn has the error
	return cursorsIn(rows)
}

func cursorsIn(rows pgx.Rows) (client.Cursors, error) {
	stored := client.Cursors{}
	var shard uint32
	var offset uint64
	_, err := pgx.ForEachRow(rows, []any{&shard, &offset}, func() error {
		stored[shard] = offset
		return nil
	})
	return stored, err
}
