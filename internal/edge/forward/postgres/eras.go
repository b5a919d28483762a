package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/forward"
)

// These columns of the cursor table have each cursor's client.Eras, and its forwarder's name. A restore needs both.
const erasColumn, consumerColumn = "feed_eras jsonb", "feed_consumer text"

// findEraColumns reports whether the cursor table has them, and whether this role has a privilege on them.
func (t *Table) findEraColumns(ctx context.Context, conn *pgx.Conn, privilege string) (present, usable bool, err error) {
	err = conn.QueryRow(ctx, `SELECT count(*) = 2, count(*) FILTER (WHERE attname || ' ' || format_type(atttypid, NULL) = ANY ($3)
		AND has_column_privilege(attrelid, attnum, 'SELECT') AND has_column_privilege(attrelid, attnum, $2)) = 2
		FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname IN ('feed_eras', 'feed_consumer')`,
		t.cursors.Sanitize(), privilege, []string{erasColumn, consumerColumn}).Scan(&present, &usable)
	return present, usable, err
}

func (t *Table) readPlace(ctx context.Context, conn *pgx.Conn) (place client.Place, consumer string, _ error) {
	rows, _ := conn.Query(ctx, "SELECT shard, next_offset, feed_eras, coalesce(max(feed_consumer) OVER (), '') FROM "+t.cursors.Sanitize()) // ForEachRow has the error
	place = place.Clone()
	var shard uint32
	var cursor uint64
	var eras []client.Era
	_, err := pgx.ForEachRow(rows, []any{&shard, &cursor, &eras, &consumer}, func() error {
		if place.Cursors[shard] = cursor; len(eras) > 0 {
			place.Eras[shard], eras = eras, nil
		}
		return nil
	})
	return place, consumer, err
}

// changeEras stores what a change does to the eras. The transaction must have locked the cursors.
func (c *connection) changeEras(ctx context.Context, tx pgx.Tx, change func(*client.Place)) (client.Place, error) {
	before, _, err := c.readPlace(ctx, tx.Conn())
	after := before.Clone()
	change(&after)
	for shard, eras := range after.Eras {
		if err == nil && !slices.Equal(eras, before.Eras[shard]) {
			_, err = tx.Exec(ctx, "UPDATE "+c.cursors.Sanitize()+" SET feed_eras = $2 WHERE shard = $1", shard, eras)
		}
	}
	return after, err
}

// nameCursors gives each a history and the forwarder's name, and returns them.
func (c *connection) nameCursors(ctx context.Context, from forward.Source) (place client.Place, _ error) {
	err := c.transact(ctx, func(tx pgx.Tx) (err error) {
		if _, err := c.lockCursors(ctx, tx); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, "UPDATE "+c.cursors.Sanitize()+" SET feed_consumer = $1 WHERE feed_consumer IS DISTINCT FROM $1", from.Name); err != nil {
			return err
		}
		place, err = c.changeEras(ctx, tx, func(place *client.Place) {
			for shard, cursor := range c.first {
				if place.Cursors[shard] == cursor {
					delete(place.Cursors, shard)
					from.Begin(place, shard, cursor)
				}
			}
			from.Adopt(place)
		})
		return err
	})
	return place, err
}

// Eras implements forward.StoreConn.
func (c *connection) Eras() client.Eras { return c.eras }

// checkCanName keeps a cursor out of a history whose name it could not keep. After another restore it would pass for that one's, and skip readings.
func (c *connection) checkCanName(batches []*api.ReadingBatch) error {
	if c.keepsEras || !slices.ContainsFunc(batches, func(b *api.ReadingBatch) bool { return b.History != 0 && len(b.Readings) > 0 }) {
		return nil
	}
	return fmt.Errorf("readings from after a restore or an accepted loss wait until the forwarder may read and update two more columns. "+
		"The table's owner can run: ALTER TABLE %s ADD IF NOT EXISTS %s, ADD IF NOT EXISTS %s", c.cursors.Sanitize(), erasColumn, consumerColumn)
}

// crossing is a cursor's step from its place in one era to the first reading of another.
type crossing struct {
	shard             uint32
	from, to, history uint64
}

func (c *connection) noteCrossings(ctx context.Context, tx pgx.Tx, crossings []crossing) error {
	if len(crossings) == 0 || !c.keepsEras {
		return nil
	}
	_, err := c.changeEras(ctx, tx, func(place *client.Place) {
		for _, step := range crossings {
			place.Cursors[step.shard] = step.from
			place.Move(step.shard, step.to, step.history)
		}
	})
	return err
}
