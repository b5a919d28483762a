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
// and gives its parent: itself or, for a view of just one partitioned table, that one with its schema.
const traitsQuery = basesQuery + `, parts (part) AS (SELECT base FROM bases UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = part)
SELECT NOT row_security_active($1::text) AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = to_regclass($1)),
(SELECT min(part::regclass::text) FROM parts WHERE (SELECT relpersistence = 'u' AND relkind = 'r' FROM pg_class WHERE oid = part)),
oid, oid::regclass::text, CASE WHEN oid <> to_regclass($1) THEN (SELECT nspname::text FROM pg_namespace WHERE oid = relnamespace) END FROM pg_class
WHERE oid = coalesce((SELECT min(base) FROM bases WHERE (SELECT relkind = 'p' FROM pg_class WHERE oid = base) HAVING count(*) = 1), $1::regclass)`

// parent is the table that has the partitions.
type parent struct {
	oid    uint32         // since a role may use a view without the right to look up the names behind it
	name   string         // in SQL
	schema pgx.Identifier // of new partitions, or empty
}

// checkTraits comes before each transaction's rows, since the owner may change the table at any time.
func (c *connection) checkTraits(ctx context.Context, tx pgx.Tx) (takesCopy bool, _ error) {
	var unlogged, schema *string
	if err := tx.QueryRow(ctx, traitsQuery, c.readings.Sanitize()).Scan(&takesCopy, &unlogged, &c.parent.oid, &c.parent.name, &schema); err != nil {
		return false, err
	} else if unlogged != nil {
		return false, fmt.Errorf("a crash would empty %s, which is unlogged. The table's owner can run: ALTER TABLE %[1]s SET LOGGED; readings wait until then", *unlogged)
	}
	if c.parent.schema = c.readings[:len(c.readings)-1]; schema != nil {
		c.parent.schema = pgx.Identifier{*schema}
	}
	return takesCopy, nil
}
