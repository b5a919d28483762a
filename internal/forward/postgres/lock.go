package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"fernmoor.example/reweave/client"
)

// endFrozen ends the session of a forwarder that holds the cursors, and has frozen or lost its link in the middle of a statement.
// No timeout of the database ends such a session: it is not idle, and statement_timeout is held back while it waits for a COPY's rows.
// A forwarder that is merely slow loses one transaction, and makes its next ones smaller.
const endFrozen = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
WHERE usename = session_user AND datname = current_database() AND state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '10s'
AND pid IN (SELECT pid FROM pg_locks WHERE relation = to_regclass($1) AND mode = 'RowShareLock' AND granted)`

var errLocked = errors.New("another session has the cursors")

// transact runs a transaction that calls lockCursors, again and again while another session has them.
func (c *connection) transact(ctx context.Context, steps func(pgx.Tx) error) error {
	for {
		if err := pgx.BeginTxFunc(ctx, c.conn, begin, steps); !errors.Is(err, errLocked) {
			return err
		}
		var ended int
		if err := c.conn.QueryRow(ctx, endFrozen, c.cursors.Sanitize()).Scan(&ended); err != nil {
			return err
		} else if ended > 0 {
			c.log.Warn("ended the database session of another forwarder, which held the cursors and had stalled")
		}
	}
}

// lockCursors reads them in a statement of its own. One that has waited for
// a lock does not see the rows that the lock's holder added, such as a child's.
func (t *Table) lockCursors(ctx context.Context, tx pgx.Tx) (client.Cursors, error) {
	const lockNotAvailable = "55P03"
	_, err := tx.Exec(ctx, "SET LOCAL lock_timeout = '3s'; SELECT FROM "+t.cursors.Sanitize()+" ORDER BY shard FOR UPDATE; SET LOCAL lock_timeout TO DEFAULT")
	if refusal, is := errors.AsType[*pgconn.PgError](err); is && refusal.Code == lockNotAvailable {
		return nil, errLocked
	} else if err != nil {
		return nil, err
	}
	return t.readCursors(ctx, tx.Conn())
}

func (t *Table) readCursors(ctx context.Context, conn *pgx.Conn) (client.Cursors, error) {
	rows, _ := conn.Query(ctx, "SELECT shard, next_offset FROM "+t.cursors.Sanitize()) // ForEachRow has the error
	stored := client.Cursors{}
	var shard uint32
	var offset uint64
	_, err := pgx.ForEachRow(rows, []any{&shard, &offset}, func() error {
		stored[shard] = offset
		return nil
	})
	return stored, err
}
