package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/forward/evidence"
	"fernmoor.example/reweave/internal/shard"
)

// Stored reads back which readings a table has, and changes nothing.
type Stored struct {
	table    *Table
	name     string
	conn     *pgx.Conn
	place    client.Place
	consumer string
	// later selects the later columns that a restore reads. An earlier release's table may lack any.
	later string
}

// ErrNoTable says that a database has neither the table nor its cursors.
var ErrNoTable = errors.New("it does not exist")

// OpenStored connects to a table that holds a cluster's readings. The caller closes the result.
func (t *Table) OpenStored(ctx context.Context, cluster string) (*Stored, error) {
	opening, cancel := context.WithTimeout(ctx, forward.StorePatience)
	defer cancel()
	config := t.toPrimary()
	if config.ValidateConnect == nil { // a standby may lack the latest readings, which would then be delivered again
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	}
	conn, err := t.connect(opening, config)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s at %s/%s", t, net.JoinHostPort(config.Host, fmt.Sprint(config.Port)), cmp.Or(config.Database, config.User))
	s := &Stored{table: t, name: name, conn: conn, place: client.Place{}.Clone()}
	if _, err := conn.BeginTx(opening, beginRead); err != nil { // it ends with the connection
		s.Close(ctx)
		return nil, err
	}
	var exists bool
	err = conn.QueryRow(opening, "SELECT coalesce(to_regclass($1), to_regclass($2)) IS NOT NULL", t.readings.Sanitize(), t.cursors.Sanitize()).Scan(&exists)
	if err != nil || !exists {
		s.Close(ctx)
		return nil, fmt.Errorf("the table %s: %w", name, cmp.Or(t.withGrant(err), ErrNoTable))
	}
	rows, _ := conn.Query(opening, "SELECT shard, next_offset, cluster FROM "+t.cursors.Sanitize()) // ForEachRow has the error
	var number uint32
	var offset uint64
	var owner string
	_, err = pgx.ForEachRow(rows, []any{&number, &offset, &owner}, func() error {
		s.place.Cursors[number] = offset
		if owner != cluster {
			return errors.New("it holds another cluster's readings")
		}
		return nil
	})
	if err == nil {
		err = s.selectLater(opening, "app_s_key_fingerprint", "profile", "time_uncertain", "evidence")
	}
	var hasEras bool
	if err == nil {
		_, hasEras, err = t.findEraColumns(opening, conn, "SELECT")
	}
	if hasEras {
		s.place, s.consumer, err = t.readPlace(opening, conn)
	}
	if err != nil {
		s.Close(ctx)
		return nil, fmt.Errorf("the table %s: %w", name, t.withGrant(err))
	}
	return s, nil
}

// selectLater gives null for a column that is missing, has another type, or may not be read.
func (s *Stored) selectLater(ctx context.Context, names ...string) error {
	for _, name := range names {
		sqlType := laterColumns[slices.IndexFunc(laterColumns, func(c column) bool { return c.name == name })].sqlType
		var selected string
		if err := s.conn.QueryRow(ctx, `SELECT coalesce(min(attname::text), 'NULL::' || $3) FROM pg_attribute
			WHERE attrelid = to_regclass($1) AND attname = $2 AND format_type(atttypid, NULL) = $3 AND has_column_privilege(attrelid, attnum, 'SELECT')`,
			s.table.readings.Sanitize(), name, sqlType).Scan(&selected); err != nil {
			return err
		}
		s.later += ", " + selected
	}
	return nil
}

// Close ends the connection.
func (s *Stored) Close(ctx context.Context) { s.conn.Close(ctx) }

// Delivered visits a shard's readings from an offset on, in order, and returns its cursor.
func (s *Stored) Delivered(ctx context.Context, number uint32, from uint64, visit func(uint64, shard.Delivery)) (cursor uint64, err error) {
	rows, _ := s.conn.Query(ctx, "SELECT feed_offset, dev_eui, session, dev_addr, fcnt, time"+s.later+" FROM "+s.table.readings.Sanitize()+
		" WHERE shard = $1 AND feed_offset >= $2 ORDER BY feed_offset", number, from) // ForEachRow has the error
	var eui, session, addr string
	var fingerprint *string
	var heard time.Time
	var profile pgtype.Text
	var timeUncertain pgtype.Bool
	var proof []byte
	var fcnt uint32
	var offset uint64
	tally := forward.Tally{}
	_, err = pgx.ForEachRow(rows, []any{&offset, &eui, &session, &addr, &fcnt, &heard, &fingerprint, &profile, &timeUncertain, &proof}, func() (bad error) {
		parse := func(hex string, bits int) uint64 {
			n, err := strconv.ParseUint(hex, 16, bits)
			bad = errors.Join(bad, err)
			return n
		}
		d := shard.Delivery{EUI: parse(eui, 64), Session: parse(session, 64), Addr: uint32(parse(addr, 32)), FCnt: fcnt}
		if record := (*evidence.Record)(nil); proof != nil && json.Unmarshal(proof, &record) == nil { // the table's owner may have put anything there
			d.Evidence = record.ForRestore(d.Addr, profile.String, heard, timeUncertain.Bool)
		}
		if bad == nil {
			visit(offset, d.WithAppSKey(fingerprint))
			tally.Add(offset)
		}
		return bad
	})
	cursor = s.place.Cursors[number]
	return cursor, cmp.Or(err, tally.CheckComplete("table", from, cursor, s.place.Eras[number]))
}

// Consumer returns the name of the forwarder that last ran, if the table records it.
func (s *Stored) Consumer() string { return s.consumer }

// String names the table and its database, since a restore may read tables of one name in several.
func (s *Stored) String() string { return s.name }

// Place returns the table's cursors.
func (s *Stored) Place() client.Place { return s.place }

// Samples gives one reading's place and address in each era of each shard, and the shard's cursor if the table has none
// left of that era. It goes by the rows, since cursors may have been deleted.
func (s *Stored) Samples(ctx context.Context) (samples []*api.Reading, _ error) {
	unsampled := maps.Clone(s.place.Cursors)
	for number, from := uint32(0), uint64(0); ; {
		sample, hex := new(api.Reading), ""
		err := s.conn.QueryRow(ctx, "SELECT shard, feed_offset, dev_addr FROM "+s.table.readings.Sanitize()+
			" WHERE (shard, feed_offset) >= ($1, $2) ORDER BY shard, feed_offset LIMIT 1", number, from).Scan(&number, &sample.Offset, &hex)
		if errors.Is(err, pgx.ErrNoRows) {
			break
		} else if err != nil {
			return nil, err
		}
		addr, err := strconv.ParseUint(hex, 16, 32)
		if err != nil {
			return nil, err
		}
		sample.Shard, sample.DevAddr = new(number), uint32(addr)
		samples, from = append(samples, sample), (sample.Offset>>api.EraShift+1)<<api.EraShift
		if unsampled[number] <= from {
			delete(unsampled, number)
		}
	}
	for number, cursor := range unsampled {
		if cursor > 0 {
			samples = append(samples, &api.Reading{Shard: &number, Offset: cursor})
		}
	}
	return samples, nil
}

// Had implements forward.StoreConn.
func (c *connection) Had(ctx context.Context, gap forward.RestoreGap, visit func(session uint64, fcnt uint32)) error {
	return pgx.BeginTxFunc(ctx, c.conn, beginRead, func(tx pgx.Tx) error { return c.visitGap(ctx, tx, gap, visit) })
}

// visitGap has a bound on time, which keeps it out of the later days' partitions.
func (t *Table) visitGap(ctx context.Context, tx pgx.Tx, gap forward.RestoreGap, visit func(session uint64, fcnt uint32)) error {
	for number := uint32(0); ; number++ { // by the rows, since cursors may have been deleted
		err := tx.QueryRow(ctx, "SELECT shard FROM "+t.readings.Sanitize()+" WHERE shard >= $1 ORDER BY shard LIMIT 1", number).Scan(&number)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		rows, _ := tx.Query(ctx, "SELECT session, fcnt FROM "+t.readings.Sanitize()+" WHERE shard = $1 AND feed_offset >= $2 AND time <= $3",
			number, gap.From(number), gap.Until) // ForEachRow has the error
		var hex string
		var fcnt uint32
		if _, err := pgx.ForEachRow(rows, []any{&hex, &fcnt}, func() error {
			session, err := strconv.ParseUint(hex, 16, 64)
			if err == nil {
				visit(session, fcnt)
			}
			return err
		}); err != nil {
			return err
		}
	}
}
