package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// basesQuery begins a query with the table $1 and, if that is a view, all that it shows, through any further views.
const basesQuery = `WITH RECURSIVE bases (base) AS (SELECT to_regclass($1)::oid UNION
	SELECT refobjid FROM bases JOIN pg_rewrite ON ev_class = base AND ev_type = '1' AND (SELECT relkind = 'v' FROM pg_class WHERE oid = base)
	JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid AND refclassid = 'pg_class'::regclass)`

// traitsQuery says whether COPY can write to a table, names any part of it that a crash would empty,
// and gives the name and schema of the partitioned table behind it, if it is a view of just one.
const traitsQuery = basesQuery + `, parts (part) AS (SELECT base FROM bases UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = part)
SELECT NOT row_security_active($1::text) AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = to_regclass($1)),
(SELECT min(part::regclass::text) FROM parts WHERE (SELECT relpersistence = 'u' AND relkind = 'r' FROM pg_class WHERE oid = part)),
(SELECT ARRAY[min(base::regclass::text), min(nspname::text)] FROM bases JOIN pg_class ON oid = base JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'p' AND base <> to_regclass($1) HAVING count(*) = 1)`

// parent is the table that has the partitions.
type parent struct {
	name   string         // in SQL
	advice string         // the same, as the owner would type it
	schema pgx.Identifier // of new partitions, or empty
}

func (t *Table) ownParent() parent {
	return parent{t.readings.Sanitize(), t.String(), t.readings[:len(t.readings)-1]}
}

// checkTraits comes before each transaction's rows, since the owner may change the table at any time.
func (c *connection) checkTraits(ctx context.Context, tx pgx.Tx) (takesCopy bool, _ error) {
	var unlogged *string
	var behind []string
	if err := tx.QueryRow(ctx, traitsQuery, c.readings.Sanitize()).Scan(&takesCopy, &unlogged, &behind); err != nil {
		return false, err
	} else if unlogged != nil {
		return false, fmt.Errorf("a crash would empty %s, which is unlogged. The table's owner can run: ALTER TABLE %[1]s SET LOGGED; readings wait until then", *unlogged)
	}
	if c.parent = c.ownParent(); behind != nil {
		c.parent = parent{behind[0], behind[0], behind[1:]}
	}
	return takesCopy, nil
}
