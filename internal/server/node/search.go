package node

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

// A search worker lets other goroutines have its core after this long.
const yieldEvery = 200 * time.Microsecond

// search runs one of the pool's workers.
func (n *Node) search(ctx context.Context) {
	worker := n.pool.NewWorker()
	for yieldedAt := n.now(); ctx.Err() == nil; {
		if !worker.Step() {
			if n.straysQueued.Swap(false) { // or else they go with the next pulse
				n.mesh.Flush()
			}
			n.Process.Wait(ctx, n.searchDue, loop.Forever)
			yieldedAt = n.now()
		} else if n.now()-yieldedAt > yieldEvery {
			loop.Sleep(ctx, n.Process, 0)
			yieldedAt = n.now()
		}
	}
}
