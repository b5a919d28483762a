package hosted

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
)

// longestHold is for a consumer that the operator overlooked when opening the cluster. Backups carry all that is held.
const longestHold = time.Hour

// seenHold is a shard's hold, and when this replica first saw it with the shard open.
type seenHold struct {
	consumers.Hold
	since time.Duration
}

func (was seenHold) next(hold consumers.Hold, shut bool, now time.Duration) seenHold {
	if hold == was.Hold && !shut {
		return was
	}
	return seenHold{hold, now}
}

// holdIsOver lets a hold keep only what this node would keep as history anyway. A filling disk has no room for that.
func (now *summary) holdIsOver(retention time.Duration, feedBytes, room uint64) bool {
	from, holds := now.hold.From()
	return holds && (now.at-now.hold.since >= min(longestHold, retention) || now.deletable.Readings > from ||
		aboutBytes(now.delivered-min(from, now.delivered), feedBytes) >= room)
}

// endHolds is every replica's task, since a leader does not know the others' room.
func endHolds(ctx context.Context, set *Set) {
	shards := set.Shards()
	live, sealed := retentionParts(set.env, shards)
	for _, s := range shards {
		if topology.Shut(set.env.Layout.Get(), s.number) && !set.env.disk.Load().Filling {
			continue
		}
		if now := s.summary.Load(); now.holdIsOver(set.env.Retention, s.Readings.Bytes(), s.partOf(live, sealed).readings) && s.Replica.Status().Leader != 0 {
			_, err := set.env.Router.Execute(ctx, s.number, &commandpb.Command{Op: &commandpb.Command_EndHold{EndHold: uint64(now.hold.Hold)}})
			set.env.Logger.Debug("stopped holding readings for lost consumers", "shard", s.number, "error", err)
		}
	}
}
