package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// No wait shows when a standby's queries, or a prepared one, know of a new partition.
// So each day's is attached well before its first rows.
const aheadBy, lookAheadEvery = 15 * time.Minute, 5 * time.Minute

// beginAhead soon gives up on a lock, such as that of an ANALYZE, since readings that need none wait meanwhile.
var beginAhead = pgx.TxOptions{BeginQuery: begin.BeginQuery + "; SET LOCAL lock_timeout = '50ms'"}

// lookAhead makes tomorrow's partition, but only where today's has the forwarder's name: an owner's may have other bounds.
func (c *connection) lookAhead(ctx context.Context) {
	now := c.Now().UTC()
	if now.Sub(c.lookedAhead).Abs() < lookAheadEvery {
		return
	}
	c.lookedAhead = now
	midnight := now.Add(aheadBy).Truncate(day)
	if !midnight.After(now) {
		return
	}
	var own bool
	err := c.conn.QueryRow(ctx, "SELECT count(*) > 0 FROM pg_inherits WHERE inhparent = $1::oid AND inhrelid = to_regclass($2)",
		c.parent.oid, c.partitionName(now, 1).Sanitize()).Scan(&own)
	if err == nil && own {
		_ = c.addPartitions(ctx, beginAhead, []time.Time{midnight}) // the next look tries again, and the first reading that needs it tells of a failure
	}
}
