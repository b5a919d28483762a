package steering

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// RemindOfRecovery logs what the cluster waits for, at once and then every minute, for as long as it does.
func (n Node) RemindOfRecovery(ctx context.Context) {
	var due time.Duration
	loop.Every(ctx, n.Process, time.Second, func() {
		if r := topology.Recovering(n.Layout.Get()); r == nil {
			due = 0
		} else if now := n.Process.Now(); now >= due {
			due = now + time.Minute
			n.Logger.Warn("the cluster waits for its operator, and the shards that lost data refuse reports meanwhile", "after", topology.Cause(r),
				"remedy", "run `reweave cluster recovered`, which says what is left to do. A busy station's spool is full in about a day, or in under three hours if it has little disk")
		}
	})
}
