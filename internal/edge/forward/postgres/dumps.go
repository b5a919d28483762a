package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/edge/forward"
)

// A dump brings back the cursors long before the owner's triggers, rules and policies, which would miss any rows stored in between.

// setup is what a forwarder has seen of its tables.
type setup struct {
	identity string // changes when the cursor table or its key is made again
	file     string // changes also when it is truncated or rewritten, which takes no hook away
	// New instances give out the same oids. One that was copied from an image has the same identifier too, but not the same start.
	instance int64 // 0 if this role may not see it
	started  time.Time
	hooks    hooks
}

// hooks has names such as "trigger bill", and when each was first missed, or zero if it is there.
type hooks map[string]time.Time

// A dump made with --clean drops the hooks a little before the tables, so they are not forgotten at once.
const forgetHookAfter = time.Minute

// with returns the hooks that are there now, and those of h that have only just gone.
func (h hooks) with(found []string, now time.Time) hooks {
	next := hooks{}
	for name, missed := range h {
		if missed = cmp.Or(missed, now); now.Sub(missed) < forgetHookAfter {
			next[name] = missed
		}
	}
	for _, name := range found {
		next[name] = time.Time{}
	}
	return next
}

const (
	// setupQuery also says whether the cursor table lacks its key, as it does while a dump is restored. It is completed by the server's start and by the hooks.
	setupQuery = basesQuery + `, cursor_key (id) AS (SELECT min(oid) FROM pg_constraint WHERE conrelid = to_regclass($2) AND contype = 'p')
SELECT concat(to_regclass($2)::oid, '/', (TABLE cursor_key)), (TABLE cursor_key) IS NULL AND EXISTS (SELECT FROM pg_class WHERE oid = to_regclass($2) AND relkind = 'r'),
concat(pg_relation_filenode(to_regclass($2))), %s, %s`
	hooksQuery = `ARRAY(SELECT 'trigger ' || tgname FROM bases JOIN pg_trigger ON tgrelid = base WHERE NOT tgisinternal
	UNION SELECT 'rule ' || rulename FROM bases JOIN pg_rewrite ON ev_class = base WHERE ev_type <> '1'
	UNION SELECT 'policy ' || polname FROM bases JOIN pg_policy ON polrelid = base)`
	// A pooler keeps pg_restore's name on a connection that it has left, whereas pg_restore itself is idle only while its workers are not.
	// Any role may see another's names. Where it may not see the state, the session counts as at work.
	restoringQuery = `SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore'
AND (state = 'idle' AND state_change < now() - interval '15 seconds') IS NOT TRUE`
)

// Watch lets a standby know the tables as the active forwarder does, so that it awaits their hooks too after a dump's restore.
// It must not be called while the table is open. A look that fails leaves what was known.
func (t *Table) Watch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, forward.StorePatience)
	defer cancel()
	conn, err := t.connect(ctx, t.toPrimary())
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	if t.findClosed(ctx, conn) != nil {
		return
	}
	_ = pgx.BeginTxFunc(ctx, conn, beginRead, func(tx pgx.Tx) error { return t.checkRestored(ctx, tx) })
}

// checkRestored fails while tables that are new to this forwarder may be only partly restored. In those that it knows, the owner may drop what they like.
func (t *Table) checkRestored(ctx context.Context, tx pgx.Tx) error {
	found := setup{instance: t.setup.instance}
	var names []string
	var keyless bool
	if err := tx.QueryRow(ctx, t.closed.setupQuery(), t.readings.Sanitize(), t.cursors.Sanitize()).Scan(&found.identity, &keyless, &found.file, &found.started, &names); err != nil {
		return err
	}
	restarted := !found.started.Equal(t.setup.started)
	var dumped bool
	if restarted {
		if err := readInstance(ctx, tx, &found.instance); err != nil {
			return err
		}
		if err := t.readDumped(ctx, tx, &dumped); err != nil {
			return err
		}
	}
	moved := t.setup.instance != 0 && found.instance != t.setup.instance
	if remade := moved || dumped || found.identity != t.setup.identity; remade || restarted || found.file != t.setup.file {
		changed := t.setup.identity != "" && (remade || found.file != t.setup.file)
		if err := t.checkNotRestoring(ctx, tx, changed || dumped || keyless); err != nil {
			return err
		}
		if remade && t.setup.identity != "" && t.closed.hooks != "" {
			return fmt.Errorf("the tables have been made again, and this role may not see whether %s has its triggers and policies back. "+
				"Readings wait until you restart the forwarder, or the database's owner runs: %s", t, t.closed.hooks)
		}
		lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(t.setup.hooks)), func(hook string) bool { return slices.Contains(names, hook) })
		if remade && len(lacking) > 0 {
			return fmt.Errorf("the tables have been made again, and %s lacks its %s: readings wait until that is restored, or you restart the forwarder", t, strings.Join(lacking, ", "))
		}
	}
	found.hooks = t.setup.hooks.with(names, time.Now())
	t.setup = found
	return nil
}

// setupQuery gives a start that is always new if the true one is closed, so that every transaction looks as closely as one after a restart.
func (c closed) setupQuery() string {
	start, hooks := "pg_postmaster_start_time()", hooksQuery
	if c.start != "" {
		start = "statement_timestamp()"
	}
	if c.hooks != "" {
		hooks = "'{}'::text[]"
	}
	return fmt.Sprintf(setupQuery, start, hooks)
}

// checkNotRestoring goes by the tables' own signs of a restore if it cannot look for pg_restore.
func (t *Table) checkNotRestoring(ctx context.Context, tx pgx.Tx, signs bool) error {
	if t.closed.sessions != "" && signs {
		return fmt.Errorf("the tables seem to come from a dump, and this role may not see whether pg_restore has ended. Readings wait until the database's owner runs: %s "+
			"Or else, once the restore has ended, run UPDATE %s SET shard = shard; and restart the forwarder", t.closed.sessions, t.cursors.Sanitize())
	} else if t.closed.sessions != "" {
		return nil
	}
	var restoring bool
	if err := tx.QueryRow(ctx, restoringQuery).Scan(&restoring); err != nil {
		return err
	} else if restoring {
		return errors.New("pg_restore is at work in the database, and readings wait until it has ended. If a pooler has kept its connection open, end the session whose application_name is pg_restore, or grant this role pg_read_all_stats")
	}
	_, err := tx.Exec(ctx, "SELECT pg_stat_clear_snapshot()") // or awaitEarlierQueries would see the sessions as they are now
	return err
}

// readInstance leaves the identifier as it is where the server lacks the function, or withholds it.
func readInstance(ctx context.Context, tx pgx.Tx, identifier *int64) error {
	var allowed bool
	if err := tx.QueryRow(ctx, "SELECT has_function_privilege(to_regprocedure('pg_control_system()'), 'EXECUTE') IS TRUE").Scan(&allowed); err != nil || !allowed {
		return err
	}
	return tx.QueryRow(ctx, "SELECT system_identifier FROM pg_control_system()").Scan(identifier)
}

// readDumped finds whether the cursors are as a dump has brought them, which shows even where oids and identifiers do not.
// A dump adds their key after their rows, whereas any row that a forwarder has written is no older than the key.
func (t *Table) readDumped(ctx context.Context, tx pgx.Tx, dumped *bool) error {
	const keyQuery = `SELECT min(age(k.xmin)) FROM pg_constraint k JOIN pg_class c ON c.oid = k.conrelid
WHERE c.oid = to_regclass($1) AND k.contype = 'p' AND c.relkind = 'r' AND has_table_privilege(c.oid, 'SELECT')`
	var keyAge *int32
	if err := tx.QueryRow(ctx, keyQuery, t.cursors.Sanitize()).Scan(&keyAge); err != nil || keyAge == nil {
		return err
	}
	return tx.QueryRow(ctx, "SELECT bool_and(age(xmin) > $1) IS TRUE FROM "+t.cursors.Sanitize(), *keyAge).Scan(dumped)
}
