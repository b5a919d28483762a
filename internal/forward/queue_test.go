//go:build integration

package forward_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

func TestAStopForOneGatewaysQueueHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const burst, rate = 200, 20
	c, server := startClusterOf(t, localcluster.Config{Shards: 1}), semtechtest.NewNetworkServer(t)
	c.register(burst + 1)
	forwarder, busy, quiet := c.forward("network-server", server.Address(), "--gateway-rate", "20"), c.hearer(1), c.hearer(2)
	for meter := range uint32(burst) {
		busy(meter, time.Now())
	}
	await.Until(t, "a queue", func() bool { return len(c.inDoubt("network-server")) > 0 })
	var stopping sync.WaitGroup
	stopping.Go(func() { check(forwarder.Stop(t.Context())) })
	before := len(server.Record().Uplinks)
	await.Until(t, "the stop to be under way", func() bool { return len(server.Record().Uplinks) >= before+2*rate })
	quiet(burst, time.Now())
	stopping.Wait()
	if got := server.Record().Uplinks; framesAt(server) != burst+1 || !slices.ContainsFunc(got, func(u semtechtest.Uplink) bool { return u.Tmst == burst }) {
		t.Errorf("the server has %d of %d readings", framesAt(server), burst+1)
	}
}
