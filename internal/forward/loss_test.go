//go:build integration

package forward_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

func TestPostgresGoesOnThroughAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	const meters = 200
	c, db := startCluster(t), startPostgres(t)
	c.register(meters)
	forwarder := c.forward("postgres", db.url)
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	send := func(fcnt uint32) {
		for meter := range uint32(meters) {
			check(station.Offer(&api.Report{Id: uint64(fcnt*meters + meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
		}
		await.Until(t, "a reading of each meter to be stored and confirmed", func() bool {
			return db.count("SELECT count(*) FROM reweave_readings WHERE fcnt = $1", fcnt) == meters && c.unconfirmed("postgres") == 0
		})
	}
	send(1)
	check(c.nodes[0].Stop(t.Context()))
	send(2) // which the survivor misses
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	check(c.nodes[0].Start())
	await.Until(t, "the survivor to wait", func() bool {
		status, err := c.admin.GetStatus(t.Context(), &api.StatusRequest{})
		return err == nil && len(provision.WaitingGroups(status)) > 0
	})
	c.reweave("cluster", "accept-loss", "--yes")
	await.Until(t, "the survivor to be the only voter", func() bool {
		status, err := c.admin.GetStatus(t.Context(), &api.StatusRequest{})
		return err == nil && !slices.ContainsFunc(status.Nodes[0].Replicas, func(r *api.ReplicaStatus) bool { return len(r.Voters) != 1 })
	})
	check(c.nodes[1].Start())
	send(3)
	restart(forwarder)
	send(4)
	if rows := db.count("SELECT count(*) FROM reweave_readings"); rows != 4*meters {
		t.Errorf("%d rows, want %d", rows, 4*meters)
	}
}
