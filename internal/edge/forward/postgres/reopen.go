package postgres

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
)

// afterRows returns the cursor that follows a shard's rows. Only the deleted cursors said whose those are,
// so it passes what the name has confirmed only if the first or the last of those readings is found in the table.
func (t *Table) afterRows(ctx context.Context, tx pgx.Tx, from forward.Source, shard uint32, confirmed uint64) (uint64, error) {
	next, err := t.endOfSharedRows(ctx, tx, from, shard, confirmed)
	if err != nil || next <= confirmed {
		return next, err
	}
	for _, offset := range []uint64{next - 1, confirmed} {
		b, err := from.FirstBatch(ctx, shard, client.Cursors{shard: offset})
		if err != nil && status.Code(err) != codes.OutOfRange {
			return 0, err
		}
		if readings := slices.DeleteFunc(b.GetReadings(), (*api.Reading).GetErased); len(readings) > 0 {
			if ours, err := t.has(ctx, tx, shard, readings[0]); ours || err != nil {
				return next, err
			}
		}
	}
	return confirmed, nil
}

// endOfSharedRows passes over the eras, after the confirmed one, in which the cluster lacks the table's first reading.
// They may be of a restore of an older backup, and then say nothing of which of this cluster's readings the table has.
func (t *Table) endOfSharedRows(ctx context.Context, tx pgx.Tx, from forward.Source, shard uint32, confirmed uint64) (end uint64, _ error) {
	for before := uint64(math.MaxInt64); ; {
		err := tx.QueryRow(ctx, "SELECT coalesce(max(feed_offset) + 1, 0) FROM "+t.readings.Sanitize()+" WHERE shard = $1 AND feed_offset < $2", shard, before).Scan(&end)
		if err != nil || !api.Jumps(confirmed, end) {
			return end, err
		}
		era := end >> api.EraShift << api.EraShift
		if err := tx.QueryRow(ctx, "SELECT min(feed_offset) FROM "+t.readings.Sanitize()+" WHERE shard = $1 AND feed_offset >= $2", shard, era).Scan(&before); err != nil {
			return 0, err
		}
		b, err := from.FirstBatch(ctx, shard, client.Cursors{shard: before})
		if status.Code(err) != codes.OutOfRange && !api.Jumps(before, b.GetNextOffset()) {
			return end, err
		}
	}
}

// addUndone adds the cursors that follow the rows of undone shards. Should one of those return, it would otherwise be read from its start.
func (t *Table) addUndone(ctx context.Context, tx pgx.Tx, from forward.Source, cursors client.Cursors) error {
	for shard, next := uint32(math.MaxInt32), uint64(0); ; { // each step is one look in the index
		err := tx.QueryRow(ctx, "SELECT shard, feed_offset + 1 FROM "+t.readings.Sanitize()+" WHERE shard < $1 ORDER BY shard DESC, feed_offset DESC LIMIT 1", shard).Scan(&shard, &next)
		switch {
		case errors.Is(err, pgx.ErrNoRows):
			return nil
		case err != nil:
			return err
		case from.Undone(shard):
			cursors[shard] = next
		}
	}
}

func (t *Table) has(ctx context.Context, tx pgx.Tx, shard uint32, r *api.Reading) (found bool, err error) {
	err = tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+t.readings.Sanitize()+" WHERE shard = $1 AND feed_offset = $2 AND time = $3 AND dev_eui = $4)",
		shard, r.Offset, time.UnixMilli(r.TimeUnixMs), frame.EUI64(r.DevEui).String()).Scan(&found)
	return found, err
}
