// Package postgres stores each reading in a PostgreSQL table exactly once.
//
// The feed's cursors live in a second table, and move in the transaction that
// inserts the readings. Each transaction locks the cursors first and skips what
// lies before them, so neither a commit whose answer was lost nor a second
// forwarder can store a reading again.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

const schema = `
CREATE TABLE IF NOT EXISTS %[1]s (%[4]s, PRIMARY KEY (shard, feed_offset, time)) PARTITION BY RANGE (time);
CREATE INDEX %[3]s ON %[1]s (dev_eui, time);
CREATE TABLE IF NOT EXISTS %[2]s (
	shard       integer PRIMARY KEY,
	next_offset bigint NOT NULL,
	cluster     text   NOT NULL,
	` + stampColumn + `, ` + erasColumn + `, ` + consumerColumn + `, ` + verdictColumn + `
);
COMMENT ON TABLE %[2]s IS 'Reweave feed cursors, version 2'`

// begin opens every transaction. The cluster may delete what has been
// confirmed, so a commit must be durable whatever the database's default; a
// stronger setting stays. The timeout frees the cursors from a frozen forwarder.
// With years of partitions, compiling a query takes minutes, where running it takes a moment.
var begin = pgx.TxOptions{BeginQuery: `BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL row_security = on;
SET LOCAL jit = off;
SET LOCAL idle_in_transaction_session_timeout = '10s';
SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'`}

// errRewound means that the database has lost commits, as after a restore or a failover.
var errRewound = errors.New("the database's cursors have gone back")

// errOtherCluster stops cursors from being applied to another feed, where they
// would skip readings and confirm them.
var errOtherCluster = fmt.Errorf("%w: the table holds another cluster's readings: give this one a --table of its own", forward.ErrWrongStore)

// Table is the pair of tables that readings go to.
type Table struct {
	Now func() time.Time // tells when the day is about to end

	url               string
	config            *pgx.ConnConfig
	readings, cursors pgx.Identifier
	accepted          atomic.Pointer[string] // the password, as it was spelt in the last login
	// lastStamp outlives a connection, since a job may have seen rows that a failover then lost.
	lastStamp atomic.Pointer[time.Time]
	// partitions are those that all queries are taken to know, as partitionsQuery sums them up. If each
	// connection waited anew, with the cursors locked, forwarders would keep timing each other out.
	partitions  string
	lookedAhead time.Time
	closed      closed // as of the last connection
	setup       setup  // as of the last transaction that found the tables whole
}

// PostgreSQL cuts names at 63 bytes, and the cursor table's is 8 longer.
var tableName = regexp.MustCompile(`^([a-z_][a-z0-9_]{0,62}\.)?[a-z_][a-z0-9_]{0,54}$`)

// holdsPassword finds one before a URL's host, or among the settings of a string that may be malformed.
var holdsPassword = regexp.MustCompile(`://[^/@]*:[^/]*@|(^|[\s?&])password\s*=`)

// secrets are the settings that have no place on a command line, and what to do instead.
var secrets = map[string]string{
	"password": "put the password in PGPASSWORD or ~/.pgpass", "sslpassword": "put the key's password in PGSSLPASSWORD",
	"scram_client_key": "log in with a password that is in PGPASSWORD", "scram_server_key": "log in with a password that is in PGPASSWORD", "oauth_client_secret": "log in with a password that is in PGPASSWORD",
}

// New checks a connection string and a table's name, and does not yet connect.
func New(url, table string) (*Table, error) {
	given := settingsIn(url)
	for key, instead := range secrets {
		if _, has := given[key]; has || key == "password" && holdsPassword.MatchString(url) {
			return nil, fmt.Errorf("other users can read a command line: %s, not in the URL", instead)
		}
	}
	config, err := parseConfig(url)
	if err != nil {
		return nil, err
	}
	table = strings.ToLower(table)
	if !tableName.MatchString(table) { // folded, as SQL does
		return nil, fmt.Errorf("the table %q must be [schema.]name, with a name of up to 55 letters, digits and underscores", table)
	}
	return &Table{Now: time.Now, lookedAhead: time.Now(), url: url, config: config, readings: strings.Split(table, "."), cursors: strings.Split(table+"_cursors", ".")}, nil
}

func (t *Table) String() string { return strings.Join(t.readings, ".") }

// connection implements forward.StoreConn.
type connection struct {
	*Table
	conn      *pgx.Conn
	cluster   string
	log       *slog.Logger
	filled    []column
	parent    parent    // as of the last rows
	migrateAt time.Time // zero if the table lacks no column
	reopened  bool
	takesOver bool           // from a forwarder that may have frozen with the cursors locked
	first     client.Cursors // those that it has given an empty table
	eras      client.Eras    // as of Open

	keepsStamps   bool                 // in the cursor table
	keepsVerdicts bool                 // the same
	verdicts      client.Cursors       // as it last stored them, or nil until it keeps rescues
	keepsEras     bool                 // the same
	unstorable    map[rune]bool        // for each character beyond ASCII that has been tried
	complainedAt  map[string]time.Time // of a table's missing columns
}

// toPrimary returns settings that pass over a host which is silent or read-only, unless the operator has chosen otherwise.
func (t *Table) toPrimary() *pgx.ConnConfig {
	config, err := parseConfig(t.url) // again, since a password file or a certificate may have been renewed
	if err != nil {
		config = t.config.Copy()
	}
	config.Password = cmp.Or(config.Password, t.config.Password)
	// A pooler such as PgBouncer may give each transaction another connection, where
	// a named statement is unknown, or is another client's.
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	hosts := map[string]bool{fmt.Sprint(config.Host, ":", config.Port): true}
	for _, other := range config.Fallbacks {
		hosts[fmt.Sprint(other.Host, ":", other.Port)] = true
	}
	if config.ConnectTimeout == 0 { // which is for each address
		config.ConnectTimeout = forward.StorePatience / time.Duration(len(hosts)+1)
	}
	if config.ValidateConnect == nil && len(hosts) > 1 {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	return config
}

// Reach sees whether the database takes writes. A login would not show that, since a pooler answers it by itself.
func (t *Table) Reach(ctx context.Context) error {
	config := t.toPrimary()
	config.ConnectTimeout = forward.ReachWithin // for each address
	if config.ValidateConnect == nil {          // each of them runs a statement
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	conn, err := t.connect(ctx, config)
	if err == nil {
		conn.Close(ctx)
	}
	return err
}

// Open implements forward.Store.
func (t *Table) Open(ctx context.Context, from forward.Source, initial forward.Initial) (forward.StoreConn, client.Cursors, error) {
	conn, err := t.connect(ctx, t.toPrimary())
	if err != nil {
		return nil, nil, err
	}
	c := &connection{Table: t, conn: conn, cluster: from.Cluster, log: from.Log, complainedAt: map[string]time.Time{}, unstorable: map[rune]bool{}}
	c.takesOver = from.TakesOver()
	var cursors client.Cursors
	if err = t.findClosed(ctx, conn); err == nil {
		cursors, err = c.prepare(ctx, from, initial)
	}
	c.takesOver = false
	if err == nil {
		err = c.migrate(ctx)
	}
	if err == nil && c.keepsEras {
		var place client.Place
		place, err = c.nameCursors(ctx, from)
		cursors, c.eras = place.Cursors, place.Eras
	}
	if err != nil {
		c.Close(ctx)
		return nil, nil, t.withGrant(err)
	}
	return c, cursors, nil
}

func (c *connection) Close(ctx context.Context) { c.conn.Close(ctx) }

// Reopened implements forward.StoreConn.
func (c *connection) Reopened() bool { return c.reopened }

// prepare makes the tables if they are missing, adds the cursors
// that they lack of initial, and returns them all.
func (c *connection) prepare(ctx context.Context, from forward.Source, initial forward.Initial) (stored client.Cursors, err error) {
	checkNew := sync.OnceValue(func() error {
		if err := from.CheckNotBegun(); err != nil {
			return err
		}
		return from.CheckUnused(initial)
	})
	err = c.transact(ctx, func(tx pgx.Tx) error {
		if err := c.lockSchema(ctx, tx); err != nil {
			return err
		}
		missing, err := isMissing(ctx, tx, c.cursors)
		if err != nil {
			return err
		}
		if missing {
			if err := checkNew(); err != nil {
				return err
			}
			if err := c.makeTables(ctx, tx); err != nil {
				return err
			}
		}
		if stored, err = c.lockCursors(ctx, tx); err != nil {
			return err
		}
		lacking, err := c.newCursors(ctx, tx, from, initial, stored, checkNew)
		if err != nil {
			return err // and the tables are not made
		}
		if !c.reopened {
			c.first = lacking
		}
		if err := c.addCursors(ctx, tx, from.Cluster, lacking); err != nil {
			return err
		}
		stored, err = c.lockCursors(ctx, tx)
		return err
	})
	return stored, err
}

// makeTables leaves the index's name to the database, if a table that was renamed has kept the usual one.
func (t *Table) makeTables(ctx context.Context, tx pgx.Tx) error {
	name := t.readings[len(t.readings)-1] + "_meter"
	index := "IF NOT EXISTS " + pgx.Identifier{name}.Sanitize()
	var taken bool
	err := tx.QueryRow(ctx, "SELECT to_regclass($1) IS NULL AND to_regclass($2) IS NOT NULL", t.readings.Sanitize(), pgx.Identifier(strings.Split(t.String()+"_meter", ".")).Sanitize()).Scan(&taken)
	if err != nil {
		return err
	} else if taken {
		index = ""
	}
	_, err = tx.Exec(ctx, fmt.Sprintf(schema, t.readings.Sanitize(), t.cursors.Sanitize(), index, definitions()))
	return err
}

// lockSchema keeps other forwarders from making tables. IF NOT EXISTS alone fails
// when two race, and for a role that may write to the tables but not make them.
func (t *Table) lockSchema(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtext($1))", t.cursors.Sanitize())
	return err
}

func isMissing(ctx context.Context, tx pgx.Tx, table pgx.Identifier) (missing bool, err error) {
	err = tx.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", table.Sanitize()).Scan(&missing)
	return missing, err
}

// newCursors returns those that the table lacks. If it has rows, its cursors were deleted, and it may lack readings that its name has
// confirmed, so each begins just after its shard's rows. Each share then makes its own, since only their maker knows that a gap was accepted.
func (c *connection) newCursors(ctx context.Context, tx pgx.Tx, from forward.Source, initial forward.Initial, stored client.Cursors, checkNew func() error) (client.Cursors, error) {
	own := from.Own(initial).Lacking(stored)
	if len(own) == 0 && len(stored) > 0 {
		return own, nil
	}
	if err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+c.readings.Sanitize()+")").Scan(&c.reopened); err != nil {
		return nil, err
	}
	if !c.reopened && len(stored) == 0 {
		return initial.Lacking(stored), checkNew()
	} else if err := from.CheckNotBegun(); err != nil || !c.reopened {
		return initial.Lacking(stored), err
	}
	for shard, confirmed := range own {
		next, err := c.afterRows(ctx, tx, from, shard, confirmed)
		if err != nil {
			return nil, err
		}
		own[shard] = next
	}
	return own, c.addUndone(ctx, tx, from, own)
}

func (t *Table) addCursors(ctx context.Context, tx pgx.Tx, cluster string, initial client.Cursors) error {
	var foreign bool
	if err := tx.QueryRow(ctx, "SELECT count(*) > 0 FROM "+t.cursors.Sanitize()+" WHERE cluster <> $1", cluster).Scan(&foreign); err != nil {
		return err
	} else if foreign {
		return errOtherCluster
	}
	shards, offsets := columnsOf(initial)
	_, err := tx.Exec(ctx, "INSERT INTO "+t.cursors.Sanitize()+
		" (shard, next_offset, cluster) SELECT *, $3::text FROM unnest($1::integer[], $2::bigint[]) ORDER BY 1 ON CONFLICT (shard) DO NOTHING", shards, offsets, cluster)
	return err
}

func columnsOf(cursors client.Cursors) (shards []uint32, offsets []uint64) {
	for shard, offset := range cursors {
		shards, offsets = append(shards, shard), append(offsets, offset)
	}
	return shards, offsets
}

// Skip implements forward.StoreConn.
func (c *connection) Skip(ctx context.Context, lost *api.Span) error {
	return pgx.BeginTxFunc(ctx, c.conn, begin, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE "+c.cursors.Sanitize()+" SET next_offset = $3 WHERE shard = $1 AND next_offset BETWEEN $2 AND $3", lost.Shard, lost.From, lost.To)
		return err
	})
}

// Commit implements forward.StoreConn.
func (c *connection) Commit(ctx context.Context, read client.Cursors, batches []*api.ReadingBatch) (count int, err error) {
	defer func() { err = c.withGrant(err) }()
	if len(batches) == 0 {
		return 0, pgx.BeginTxFunc(ctx, c.conn, beginRead, func(tx pgx.Tx) error {
			stored, err := c.readCursors(ctx, tx.Conn())
			if err != nil {
				return err
			}
			return cmp.Or(checkNotRewound(read, stored), c.checkRestored(ctx, tx))
		})
	}
	if err := c.tryCharacters(ctx, batches); err != nil {
		return 0, err
	}
	count, err = c.place(ctx, read, batches)
	if mayLackPartition(err) {
		if finished, err := c.finishDetach(ctx); err != nil {
			return 0, err
		} else if finished {
			return c.place(ctx, read, batches)
		}
	} else if hasCode(err, queryCanceled, transactionTimeout) {
		return 0, fmt.Errorf("%w: %w", forward.ErrTimedOut, err)
	} else if err == nil {
		c.lookAhead(ctx)
	}
	return count, err
}

// checkNotRewound looks at every shard, since one whose commits were lost may get no more readings.
func checkNotRewound(read, stored client.Cursors) error {
	for shard, offset := range read {
		if offset > stored[shard] {
			return errRewound
		}
	}
	return nil
}

// place is insert, with the partitions that it needs.
func (c *connection) place(ctx context.Context, read client.Cursors, batches []*api.ReadingBatch) (int, error) {
	count, err := c.insert(ctx, read, batches)
	if !mayLackPartition(err) {
		return count, err
	}
	if err := c.addPartitions(ctx, begin, timesOf(batches)); err != nil {
		return 0, err
	}
	return c.insert(ctx, read, batches)
}

// insert moves read on only if it commits. Offsets may jump, so only read can tell
// whether the table has all that came before.
func (c *connection) insert(ctx context.Context, read client.Cursors, batches []*api.ReadingBatch) (int, error) {
	if !c.migrateAt.IsZero() && time.Now().After(c.migrateAt) {
		if err := c.migrate(ctx); err != nil {
			return 0, err
		}
	}
	var rows []row
	passed, moved := maps.Clone(read), client.Cursors{}
	err := c.transact(ctx, func(tx pgx.Tx) error {
		stored, err := c.lockCursors(ctx, tx)
		if err != nil {
			return err
		}
		if err := checkNotRewound(read, stored); err != nil {
			return err
		}
		if err := c.checkRestored(ctx, tx); err != nil {
			return err
		}
		if err := c.checkCanName(batches); err != nil {
			return err
		}
		var crossings []crossing
		for _, batch := range batches {
			for i, r := range batch.Readings {
				if next, known := stored[batch.Shard]; !known || passed[batch.Shard] > next {
					return errRewound
				} else if r.Offset >= next {
					if api.Jumps(next, r.Offset) {
						crossings = append(crossings, crossing{batch.Shard, next, r.Offset, batch.History})
					}
					if !r.Erased {
						rows = append(rows, c.rowOf(batch, i))
					}
					stored[batch.Shard], moved[batch.Shard] = r.Offset+1, r.Offset+1
				}
				passed[batch.Shard] = r.Offset + 1
			}
			if len(batch.Children) == 0 {
				continue
			}
			// A child gets its cursor only in a table that has all of its parent, so a lost commit of either shows.
			if next, known := stored[batch.Shard]; !known || passed[batch.Shard] > next {
				return errRewound
			}
			children := client.Cursors{}
			for _, child := range batch.Children {
				if _, known := stored[child]; !known {
					stored[child], children[child] = 0, 0
				}
			}
			if err := c.addCursors(ctx, tx, c.cluster, children); err != nil {
				return err
			}
		}
		if len(moved) == 0 {
			return nil
		}
		if err := c.noteCrossings(ctx, tx, crossings); err != nil {
			return err
		}
		stamp, err := c.nextStamp(ctx, tx)
		if err != nil {
			return err
		}
		if err := c.addRows(ctx, tx, rows, stamp); err != nil {
			return err
		}
		if err := c.awaitEarlierQueries(ctx, tx); err != nil {
			return err
		}
		if err := c.moveCursors(ctx, tx, moved, stamp); err != nil {
			return err
		}
		// The owner's deferred triggers could otherwise hold the commit up for any time after the last check for erasure.
		if _, err := tx.Exec(ctx, "SET CONSTRAINTS ALL IMMEDIATE"); err != nil {
			return err
		}
		return forward.MayCommit(ctx)
	})
	if err != nil {
		return 0, err
	}
	maps.Copy(read, passed)
	return len(rows), nil
}
