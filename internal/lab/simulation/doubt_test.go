package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// The lost nodes could have given those offsets to other readings. Here they are lost before they do, so no promise is excused.
func TestWhatALeaderStoredWhileCutOffComesAfterTheJump(t *testing.T) {
	scenario(t, 50, threeNodes, func(c *cluster) {
		c.wait(3 * time.Second)
		survivor := c.leader()
		c.withoutMajority(func() {
			c.isolate(survivor, true, true)
			c.wait(100 * ms)
			for _, m := range c.machines {
				if m != survivor {
					m.unplug()
				}
			}
			clear(c.cut)
			c.wait(3 * time.Second)
			totals := c.replicaOn(survivor, 0).GetTotals()
			committed := totals.GetReadingsClean() + totals.GetReadingsRecovered()
			c.acceptLoss()
			c.wait(3 * time.Second)
			c.other(survivor).startEmpty()
			c.await("a second voter", patience, func() bool { return c.replicaOn(survivor, 0).GetReady() })
			c.do("a read", func() {
				c.readRange(survivor.id, api.Feed_ReadReadings_FullMethodName, &api.Cursor{Offset: committed}, committed+1, func(stream *call) (uint64, error) {
					var batch api.ReadingBatch
					err := stream.RecvMsg(&batch)
					if batch.NextOffset > committed && !api.Jumps(committed, batch.NextOffset) {
						c.fail("the offsets from %d to %d are used again", committed, batch.NextOffset)
					}
					return batch.NextOffset, err
				})
			})
		})
	})
}
