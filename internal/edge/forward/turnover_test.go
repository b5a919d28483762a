//go:build integration

package forward_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

// hearer returns a way to have one gateway hear a meter's first frame.
func (c *cluster) hearer(gateway uint64) func(meter uint32, at time.Time) {
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(gateway))), client.StationOptions{}))
	c.t.Cleanup(station.Close)
	check(station.WaitConnected(c.t.Context()))
	return func(meter uint32, at time.Time) {
		check(station.Offer(&api.Report{Id: uint64(meter), Frame: onAir(meter, 1), FrequencyHz: 868_100_000, DataRate: 7, Tmst: meter}, at))
	}
}

// dirInMemory is for a cluster whose pauses are timed. A new round takes several commits in a row,
// so on a disk that other tests keep busy it lasts as long as a wait for a shard would.
func dirInMemory(t testing.TB) string {
	const memory, room = "/dev/shm", 4 << 30
	var fs syscall.Statfs_t
	if syscall.Statfs(memory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < room {
		t.Logf("%s has no room, so a slow disk may fail this test", memory)
		return t.TempDir()
	}
	dir := must(os.MkdirTemp(memory, "cluster")) //nolint:usetesting // t.TempDir is on the disk
	t.Cleanup(func() { check(os.RemoveAll(dir)) })
	return dir
}

func TestLateReadingsStopNoShardWhileAnotherWaits(t *testing.T) {
	t.Parallel()
	const meters, every = 400, 50 * time.Millisecond
	c, server := startClusterOf(t, localcluster.Config{Dir: dirInMemory(t), Nodes: 5, Shards: 10}), semtechtest.NewNetworkServer(t)
	c.register(meters)
	c.forward("network-server", server.Address())
	hear := c.hearer(1)
	for meter := range uint32(100) {
		hear(meter, time.Now())
	}
	await.Until(t, "readings of every shard", func() bool { return framesAt(server) == 100 })
	c.nodes[3].Kill()
	c.nodes[4].Kill()
	arrived, arrivedAt := 0, time.Now()
	for meter := uint32(100); meter < meters; meter++ {
		hear(meter, time.Now().Add(-time.Duration(meter%2)*time.Hour))
		if time.Sleep(every); framesAt(server) > arrived {
			arrived, arrivedAt = framesAt(server), time.Now()
		} else if time.Since(arrivedAt) > 4*time.Second {
			t.Fatal("no shard's readings have come for seconds")
		}
	}
}

func TestOneGatewaysQueueHoldsUpNoOtherAndOutlastsAStop(t *testing.T) {
	t.Parallel()
	const queue = 400
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	c.register(queue + 2)
	forwarder := c.forward("network-server", server.Address(), "--gateway-rate", "20")
	busy, quiet := c.hearer(1), c.hearer(2)
	quiet(queue, time.Now().Add(-time.Hour)) // which ends a round
	for meter := range uint32(queue) {
		busy(meter, time.Now())
	}
	await.Until(t, "the round to end", func() bool { return len(c.inDoubt("network-server")) > 0 })
	quiet(queue+1, time.Now())
	await.Until(t, "the other gateway's reading", func() bool {
		return slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return u.Tmst == queue+1 })
	})
	if before := framesAt(server); before >= queue {
		t.Errorf("it came after %d others", before)
	}
	check(forwarder.Stop(t.Context()))
	c.forward("network-server", server.Address())
	await.Until(t, "the next forwarder to send the rest", func() bool { return framesAt(server) == queue+2 })
}
