package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Shared hosts close parts of the system catalog to ordinary roles. The forwarder does without those that serve only a guard,
// wherever that is safe. For any other, it says which GRANT it needs.

// closed has, for each thing that the forwarder can do without, the rights that its role lacks. Each is empty if it lacks none.
type closed struct{ sessions, locks, hooks, tablespaces, start string }

// closedQuery takes each right as "SELECT ON view" or "EXECUTE ON FUNCTION function(types)".
const closedQuery = `SELECT coalesce(string_agg('GRANT ' || wanted || ' TO ' || quote_ident(current_user) || ';', ' '), '') FROM unnest($1::text[]) AS wanted
WHERE NOT CASE WHEN wanted LIKE 'SELECT%' THEN has_table_privilege(to_regclass(split_part(wanted, ' ', 3)), 'SELECT')
ELSE has_function_privilege(to_regprocedure(split_part(wanted, ' ', 4)), 'EXECUTE') END`

func (t *Table) findClosed(ctx context.Context, conn *pgx.Conn) error {
	var batch pgx.Batch
	for lacking, rights := range map[*string][]string{
		&t.closed.sessions: {
			"SELECT ON pg_stat_activity", "EXECUTE ON FUNCTION pg_stat_get_activity(integer)", "EXECUTE ON FUNCTION pg_stat_clear_snapshot()",
		},
		&t.closed.locks:       {"SELECT ON pg_locks", "EXECUTE ON FUNCTION pg_lock_status()"},
		&t.closed.hooks:       {"SELECT ON pg_trigger", "SELECT ON pg_policy"},
		&t.closed.tablespaces: {"SELECT ON pg_tablespace"},
		&t.closed.start:       {"EXECUTE ON FUNCTION pg_postmaster_start_time()"},
	} {
		batch.Queue(closedQuery, rights).QueryRow(func(row pgx.Row) error { return row.Scan(lacking) })
	}
	return conn.SendBatch(ctx, &batch).Close()
}

var deniedObject = regexp.MustCompile(`^permission denied for (?:(?:table|view) (pg_\w+)|function (\w+))$`)

// withGrant adds the remedy to a refusal of a part of the catalog.
func (t *Table) withGrant(err error) error {
	refusal, is := errors.AsType[*pgconn.PgError](err)
	if !is || strings.Contains(err.Error(), "GRANT") {
		return err
	}
	role := pgx.Identifier{t.config.User}.Sanitize()
	switch match := deniedObject.FindStringSubmatch(refusal.Message); {
	case match == nil:
		return err
	case match[1] != "":
		return fmt.Errorf("%w. The database's owner can run: GRANT SELECT ON %s TO %s", err, match[1], role)
	default:
		return fmt.Errorf("%w. The database's owner can run: GRANT EXECUTE ON FUNCTION %s TO %s", err, match[2], role)
	}
}
