package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
)

// verdictColumn is the cursor table's. It says how far the late clean copies have been entered in the column rescued.
const verdictColumn = "next_verdict bigint"

// Readings wait for the updates, which a table with no index by meter, or with a slow trigger, could make last for ever.
const shortUpdates = shortLockWait + `SELECT set_config('statement_timeout', '3s', true) WHERE current_setting('statement_timeout')::interval NOT BETWEEN '1ms' AND '3s'`

// findVerdictColumn reports whether the cursor table has it.
func (c *connection) findVerdictColumn(ctx context.Context) (present bool, err error) {
	err = c.conn.QueryRow(ctx, `SELECT count(*) > 0, count(*) FILTER (WHERE atttypid = 'bigint'::regtype
		AND has_column_privilege(attrelid, attnum, 'SELECT') AND has_column_privilege(attrelid, attnum, 'UPDATE')) > 0
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = 'next_verdict'`, c.cursors.Sanitize()).Scan(&present, &c.keepsVerdicts)
	return present, err
}

// KeepRescues implements forward.RescueKeeper.
func (c *connection) KeepRescues(ctx context.Context) (_ client.Cursors, err error) {
	if !c.keepsVerdicts || !slices.Contains(c.filledNames(), "rescued") {
		return nil, nil
	}
	err = pgx.BeginTxFunc(ctx, c.conn, beginRead, func(tx pgx.Tx) (err error) {
		c.verdicts, err = c.readVerdictCursors(ctx, tx)
		return err
	})
	return maps.Clone(c.verdicts), err
}

func (c *connection) readVerdictCursors(ctx context.Context, tx pgx.Tx) (client.Cursors, error) {
	rows, _ := tx.Query(ctx, "SELECT shard, next_verdict FROM "+c.cursors.Sanitize()+" WHERE next_verdict IS NOT NULL") // cursorsIn has the error
	return cursorsIn(rows)
}

// TakeRescuesBack implements forward.RescueKeeper.
func (c *connection) TakeRescuesBack(ctx context.Context, copies []*api.Verdict, read client.Cursors) error {
	var stored client.Cursors
	err := c.transact(ctx, func(tx pgx.Tx) (err error) {
		if _, err := c.lockCursors(ctx, tx); err != nil {
			return err
		}
		if stored, err = c.readVerdictCursors(ctx, tx); err != nil {
			return err
		} else if err := checkNotRewound(c.verdicts, stored); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, shortUpdates); err != nil {
			return err
		}
		// A copy is nearly always heard with its reading, and a narrow search touches few of the meter's rows. But either time may be a guess.
		for _, within := range []time.Duration{10 * time.Minute, 4 * 24 * time.Hour} {
			if copies, err = c.unmark(ctx, tx, copies, within); err != nil {
				return err
			}
		}
		shards, offsets := columnsOf(read)
		if _, err := tx.Exec(ctx, "UPDATE "+c.cursors.Sanitize()+" SET next_verdict = greatest(next_verdict, moved.next)"+
			" FROM unnest($1::integer[], $2::bigint[]) AS moved(number, next) WHERE shard = moved.number", shards, offsets); err != nil {
			return err
		}
		stored, err = c.readVerdictCursors(ctx, tx)
		return err
	})
	if _, refused := errors.AsType[*pgconn.PgError](err); refused && !c.conn.IsClosed() {
		return fmt.Errorf("%w: %w", forward.ErrRefused, err)
	} else if err == nil {
		c.verdicts = stored
	}
	return err
}

// unmark updates the rows that lie within some time of their copies, and returns the copies for which it found none.
func (c *connection) unmark(ctx context.Context, tx pgx.Tx, copies []*api.Verdict, within time.Duration) (left []*api.Verdict, _ error) {
	if len(copies) == 0 {
		return nil, nil
	}
	var euis, sessions []string
	var fcnts []int64
	var times []time.Time
	for _, v := range copies {
		euis, sessions = append(euis, frame.EUI64(v.DevEui).String()), append(sessions, frame.EUI64(v.Session).String())
		fcnts, times = append(fcnts, int64(v.Fcnt)), append(times, time.UnixMilli(v.TimeUnixMs))
	}
	// The last two bounds keep the other days' partitions out of the plan.
	rows, _ := tx.Query(ctx, "UPDATE "+c.readings.Sanitize()+` r SET rescued = false
		FROM unnest($1::text[], $2::text[], $3::bigint[], $4::timestamptz[]) WITH ORDINALITY AS late(eui, id, counter, heard, number)
		WHERE r.dev_eui = late.eui AND r.session = late.id AND r.fcnt = late.counter AND r.time BETWEEN late.heard - $5::interval AND late.heard + $5::interval
		AND r.time BETWEEN $6 AND $7 RETURNING late.number`, euis, sessions, fcnts, times, within,
		slices.MinFunc(times, time.Time.Compare).Add(-within), slices.MaxFunc(times, time.Time.Compare).Add(within)) // ForEachRow has the error
	left = slices.Clone(copies)
	var number int
	_, err := pgx.ForEachRow(rows, []any{&number}, func() error {
		left[number-1] = nil
		return nil
	})
	return slices.DeleteFunc(left, func(v *api.Verdict) bool { return v == nil }), err
}

// MetersRead visits each meter that has a reading from one time up to another, and says whether it would have had one without repair.
func (s *Stored) MetersRead(ctx context.Context, from, to time.Time, visit func(eui uint64, withoutRepair bool)) error {
	s.later = ""
	if err := s.selectLater(ctx, "rescued", "relayed"); err != nil {
		return err
	}
	rows, _ := s.conn.Query(ctx, "SELECT dev_eui, bool_or(NOT coalesce(rescued, recovered)) FROM (SELECT dev_eui, recovered"+s.later+" FROM "+s.table.readings.Sanitize()+
		" WHERE time >= $1 AND time < $2 AND fport > 0) AS r(dev_eui, recovered, rescued, relayed) WHERE relayed IS NOT TRUE GROUP BY dev_eui", from, to) // ForEachRow has the error
	var hex string
	var withoutRepair bool
	_, err := pgx.ForEachRow(rows, []any{&hex, &withoutRepair}, func() error {
		eui, err := frame.ParseEUI64(hex)
		if err == nil {
			visit(uint64(eui), withoutRepair)
		}
		return err
	})
	return s.table.withGrant(err)
}
