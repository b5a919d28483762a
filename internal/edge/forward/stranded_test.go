//go:build integration

package forward_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// Three readings came by a gateway that the server ignores. A sound gateway's backlog brings a copy
// of the first after much newer traffic, and one of the second after the shard has been split.
func TestAnOldReadingGoesByACopyFromAStationsBacklog(t *testing.T) {
	t.Parallel()
	const ignored, sound, newer = 1, 2, 100
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	server.Ignore(ignored)
	c.register(1)
	c.reweave("consumers", "register", consumerName+"/network-server")
	hear := func(eui uint64, at time.Time, first, count uint32) {
		want := c.acked.Load() + int64(count)
		station := must(client.NewStation(must(c.Issue(pki.StationIdentity(eui))), client.StationOptions{OnAck: func(ids []uint64) { c.acked.Add(int64(len(ids))) }}))
		defer station.Close()
		for fcnt := first; fcnt < first+count; fcnt++ {
			check(station.Offer(&api.Report{Id: uint64(fcnt), Frame: onAir(0, fcnt), FrequencyHz: 868_100_000, DataRate: 7, Tmst: fcnt}, at))
		}
		await.Until(t, "the acknowledgements", func() bool { return c.acked.Load() == want })
	}
	then := time.Now().Add(-2 * time.Hour)
	hear(ignored, then, 1, 3)
	hear(sound, time.Now(), 4, newer)
	hear(sound, then, 1, 1)
	spans := c.consumer("network-server").Unconfirmed
	shard := spans[slices.IndexFunc(spans, func(s *api.Span) bool { return s.To > 0 })].Shard
	c.reweave("cluster", "split", strconv.Itoa(int(shard)))
	hear(sound, then, 2, 1)

	c.forward("network-server", server.Address(), "--settle-late")
	await.Until(t, "all but the reading that no other gateway heard", func() bool {
		return framesAt(server) == 2+newer && c.unconfirmed("network-server") == 0 && len(c.inDoubt("network-server")) == 1
	})

	readings := c.readings(3)[:3]
	if copies := must(c.admin.FindCopies(t.Context(), shard, readings)); len(copies) != 5 {
		t.Errorf("the copies are %v", copies)
	}
	c.reweave("meters", "erase", fleet.EUI(0).String())
	if copies := must(c.admin.FindCopies(t.Context(), shard, readings)); len(copies) > 0 {
		t.Errorf("an erased meter's copies are %v", copies)
	}
}

func TestACopyWithADamagedAddressIsFound(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.register(1)
	const stations = 8
	for n := range stations {
		station := must(client.NewStation(must(c.Issue(pki.StationIdentity(uint64(n+1)))), client.StationOptions{}))
		defer station.Close()
		heard := onAir(0, 1)
		heard[1] ^= byte(n)
		check(station.Offer(&api.Report{Id: 1, Frame: heard, FrequencyHz: 868_100_000, DataRate: 7}, time.Now()))
	}
	await.Until(t, "each copy's verdict to name the reading", func() bool {
		return strings.Count(c.reweave("tail", "--audit", "--no-follow"), `"fcnt":1`) == stations
	})
	server := semtechtest.NewNetworkServer(t)
	c.reweave("consumers", "register", consumerName+"/network-server")
	spans := c.consumer("network-server").Unconfirmed
	shard := spans[slices.IndexFunc(spans, func(s *api.Span) bool { return s.To > 0 })].Shard
	if found := len(must(c.admin.FindCopies(t.Context(), client.AnyShard, c.readings(1)))); found != stations {
		t.Errorf("%d of %d copies are found", found, stations)
	}
	var near []uint64
	for _, v := range must(c.admin.FindCopies(t.Context(), shard, c.readings(1))) {
		near = append(near, v.Station)
	}
	server.Ignore(near...)
	c.forward("network-server", server.Address())
	await.Until(t, "the reading, by a gateway whose copy lies in another shard", func() bool { return framesAt(server) == 1 })
}

// The other consumer confirms the cluster's first readings while the forwarder is still trying the server.
func TestAFirstStartWaitsForAGatewayThatItsServerKnows(t *testing.T) {
	t.Parallel()
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	server.Register(1)
	c.forward("network-server", semtechtest.NewNetworkServer(t).Address(), "--name", consumerName+"/other")
	awaitLogged(t, start(t, c.forwardArgs("network-server", server.Address())...), "until a gateway reports")
	c.backlogOfOneMeter(5)
	await.Until(t, "the readings", func() bool {
		return len(slices.DeleteFunc(slices.Clone(server.Record().Uplinks), func(u semtechtest.Uplink) bool { return u.Resent })) == 5
	})
}
