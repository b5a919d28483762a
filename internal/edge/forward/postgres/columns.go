package postgres

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
)

// row is a reading, with what its batch says of it.
type row struct {
	*api.Reading
	shard        uint32
	meterType    string
	externalID   string
	tags         []byte // as JSON, or nil
	keepsRescues bool
	stamp        time.Time
}

// column is one of the table of readings.
type column struct {
	name, sqlType string
	rule          string // its constraint or default
	value         func(row) any
}

// firstColumns are in every release's tables.
var firstColumns = []column{
	{"shard", "integer", "NOT NULL", func(r row) any { return int32(r.shard) }},
	{"feed_offset", "bigint", "NOT NULL", func(r row) any { return int64(r.Offset) }},
	{"time", "timestamp with time zone", "NOT NULL", func(r row) any { return r.heard() }},
	{"dev_eui", "text", "NOT NULL", func(r row) any { return frame.EUI64(r.DevEui).String() }},
	{"dev_addr", "text", "NOT NULL", func(r row) any { return frame.DevAddr(r.DevAddr).String() }},
	{"session", "text", "NOT NULL", func(r row) any { return frame.EUI64(r.Session).String() }},
	{"fcnt", "bigint", "NOT NULL", func(r row) any { return int64(r.Fcnt) }},
	{"fport", "smallint", "", func(r row) any { return nullUnless(r.Fport != nil, int16(r.GetFport())) }},
	{"confirmed", "boolean", "NOT NULL", func(r row) any { return r.Confirmed }},
	{"recovered", "boolean", "NOT NULL", func(r row) any { return r.Recovered }},
	{"payload", "bytea", "NOT NULL", func(r row) any { return append([]byte{}, r.Payload...) }},
	{"stations", "text[]", "NOT NULL", func(r row) any { return r.stations() }},
}

// laterColumns are added to any table that lacks them, so a new column needs only a line here.
// Each must allow null: earlier rows have no value, and an earlier release's forwarder gives none.
// Its type must be spelled as format_type spells it.
var laterColumns = []column{
	{"type", "text", "", func(r row) any { return nullUnless(r.meterType != "", r.meterType) }},
	{"profile", "text", "", func(r row) any { return r.Profile.Name() }},
	// The default serves an earlier release's forwarder. It follows the order of commits, as now() would not.
	{"inserted_at", "timestamp with time zone", "DEFAULT statement_timestamp()", func(r row) any { return r.stamp }},
	{"ciphertext", "bytea", "", func(r row) any { return append([]byte{}, r.Ciphertext()...) }},
	{"app_s_key_fingerprint", "text", "", func(r row) any {
		return nullUnless(len(r.AppSKeyFingerprint) > 0, hex.EncodeToString(r.AppSKeyFingerprint))
	}},
	// A relayed frame has its row, with no payload, because a restore learns from the rows which counters were used.
	{"relayed", "boolean", "", func(r row) any { return r.Relayed }},
	{"time_uncertain", "boolean", "", func(r row) any { return r.TimeUncertain }},
	{"evidence", "jsonb", "", func(r row) any { return nullUnless(r.Recovered, evidence.Of(r.Reading)) }},
	{"no_app_s_key", "boolean", "", func(r row) any { return r.NoAppSKey }},
	{"external_id", "text", "", func(r row) any { return nullUnless(r.externalID != "", r.externalID) }},
	{"tags", "jsonb", "", func(r row) any { return nullUnless(r.tags != nil, r.tags) }},
	{"rescued", "boolean", "", func(r row) any { return nullUnless(!r.Recovered || r.keepsRescues, r.Recovered) }},
}

func nullUnless(present bool, value any) any {
	if !present {
		return nil
	}
	return value
}

func (r row) heard() time.Time { return time.UnixMilli(r.TimeUnixMs) }

func (r row) stations() []string {
	stations := make([]string, len(r.Receptions))
	for i, reception := range r.Receptions {
		stations[i] = frame.EUI64(reception.Station).String()
	}
	return stations
}

// definitions are those of a new table.
func definitions() string {
	var all []string
	for _, c := range slices.Concat(firstColumns, laterColumns) {
		all = append(all, c.name+" "+c.sqlType+" "+c.rule)
	}
	return strings.Join(all, ", ")
}

const (
	// migrateEvery is how often a connection tries again to add columns.
	migrateEvery = time.Minute
	// Every new query of the table queues behind a change that waits for its lock, so the change soon gives up.
	shortLockWait = "SET LOCAL lock_timeout = '1s'; "
)

// migrate adds the columns that the table lacks. If the database does not allow that now,
// readings are stored in the columns that it has, and migrate is due again later.
func (c *connection) migrate(ctx context.Context) error {
	c.migrateAt = time.Time{}
	missing, err := c.findColumns(ctx)
	if err != nil {
		return err
	}
	cursorChanges, err := c.findCursorColumns(ctx)
	if err != nil || len(cursorChanges)+len(missing) == 0 {
		return err
	}
	var changes []string
	for _, col := range missing {
		changes = append(changes, "ADD IF NOT EXISTS "+col.name+" "+col.sqlType)
		if col.rule != "" { // apart, or earlier rows would take the default too
			changes = append(changes, "ALTER "+col.name+" SET "+col.rule)
		}
	}
	if len(changes) > 0 {
		err = c.alter(ctx, c.readings, changes...)
	}
	if err == nil && len(cursorChanges) > 0 {
		err = c.alter(ctx, c.cursors, cursorChanges...)
	}
	if err != nil {
		return err
	}
	if _, err = c.findColumns(ctx); err == nil {
		_, err = c.findCursorColumns(ctx)
	}
	return err
}

// findCursorColumns returns the changes that would add those which the cursor table lacks.
func (c *connection) findCursorColumns(ctx context.Context) (changes []string, _ error) {
	present, err := c.findStampColumn(ctx)
	if err != nil {
		return nil, err
	} else if !present {
		changes = append(changes, "ADD IF NOT EXISTS "+stampColumn)
	}
	if present, err = c.findVerdictColumn(ctx); err != nil {
		return nil, err
	} else if !present {
		changes = append(changes, "ADD IF NOT EXISTS "+verdictColumn)
	}
	if present, c.keepsEras, err = c.findEraColumns(ctx, c.conn, "UPDATE"); !present {
		changes = append(changes, "ADD IF NOT EXISTS "+erasColumn, "ADD IF NOT EXISTS "+consumerColumn)
	}
	return changes, err
}

// alter changes one table in a transaction of its own, since the other may be busy or have another owner. A refusal is no error.
func (c *connection) alter(ctx context.Context, table pgx.Identifier, changes ...string) error {
	change := " " + strings.Join(changes, ", ") + ";"
	err := pgx.BeginTxFunc(ctx, c.conn, begin, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, shortLockWait+"ALTER TABLE "+table.Sanitize()+change)
		return err
	})
	if _, refused := errors.AsType[*pgconn.PgError](err); !refused {
		return err
	}
	c.migrateAt = time.Now().Add(migrateEvery)
	if name := strings.Join(table, "."); time.Since(c.complainedAt[name]) >= time.Hour {
		c.complainedAt[name] = time.Now()
		c.log.Warn("readings are stored without some new columns, which the forwarder will try again to add", "error", err,
			"advice", "the table's owner can run: ALTER TABLE "+name+change)
	}
	return nil
}

// findColumns chooses the columns to fill, and returns those that the table lacks. A later
// column's name may be taken by one that the table's owner added, which is then left alone.
func (c *connection) findColumns(ctx context.Context) (missing []column, _ error) {
	rows, _ := c.conn.Query(ctx, `SELECT attname::text, format_type(atttypid, NULL), attgenerated = '' AND has_column_privilege(attrelid, attnum, 'INSERT')
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND NOT attisdropped`, c.readings.Sanitize()) // ForEachRow has the error
	var name, sqlType string
	var writable bool
	fillable := map[string]bool{}
	_, err := pgx.ForEachRow(rows, []any{&name, &sqlType, &writable}, func() error {
		fillable[name] = writable && slices.ContainsFunc(laterColumns, func(col column) bool { return col.name == name && col.sqlType == sqlType })
		return nil
	})
	c.filled = slices.Clone(firstColumns)
	for _, col := range laterColumns {
		if ours, present := fillable[col.name]; !present {
			missing = append(missing, col)
		} else if ours {
			c.filled = append(c.filled, col)
		}
	}
	return missing, err
}
