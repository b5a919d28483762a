//go:build integration

package forward_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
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
	c.goOnFromFirstNode()
	send(3)
	restart(forwarder)
	send(4)
	if rows := db.count("SELECT count(*) FROM reweave_readings"); rows != 4*meters {
		t.Errorf("%d rows, want %d", rows, 4*meters)
	}
}

// stopSurvivor stops the first node once its disk says that its readings are committed, or an accepted loss would repeat them.
// A leader stores that only with its next entry, and on a busy machine it may stop without handing over.
func (c *cluster) stopSurvivor(registered string) {
	must(c.admin.Register(c.t.Context(), registered))
	check(c.nodes[0].Stop(c.t.Context()))
}

// goOnFromFirstNode accepts the loss of all that has happened since that node was stopped.
func (c *cluster) goOnFromFirstNode() {
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	check(c.nodes[0].Start())
	await.Until(c.t, "the survivor to wait", func() bool {
		status, err := c.admin.GetStatus(c.t.Context(), &api.StatusRequest{})
		return err == nil && len(provision.WaitingGroups(status)) > 0
	})
	c.reweave("cluster", "accept-loss", "--yes")
	await.Until(c.t, "the survivor to be the only voter", func() bool {
		status, err := c.admin.GetStatus(c.t.Context(), &api.StatusRequest{})
		return err == nil && !slices.ContainsFunc(status.Nodes[0].Replicas, func(r *api.ReplicaStatus) bool { return len(r.Voters) != 1 })
	})
	c.reweave("credential", "admit", "node", "2")
	check(c.nodes[1].StartEmpty())
	c.open(c.Dir)
}

func TestAHolderGoesOnThroughTheLossOfItsClaim(t *testing.T) {
	t.Parallel()
	const meters, name = 200, consumerName + "/holder"
	c := startCluster(t)
	c.register(meters)
	must(c.admin.Register(t.Context(), name))
	c.sendRound(meters, 1)
	await.Until(t, "the survivor to have the name and the readings", func() bool {
		status, err := c.admin.GetStatus(t.Context(), &api.StatusRequest{})
		if err != nil {
			return false
		}
		var readings uint64
		for _, r := range status.Nodes[0].Replicas {
			readings += r.Totals.GetReadingsClean()
		}
		return readings == meters
	})
	c.stopSurvivor(name)

	subscription := c.admin.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true})
	var got [4]atomic.Int64 // by counter
	ended := make(chan error, 1)
	go func() {
		ended <- subscription.Run(t.Context(), func(b *api.ReadingBatch) error {
			for _, r := range b.Readings {
				if got[r.Fcnt].Add(1); r.Fcnt == 3 || b.Shard%2 == 0 {
					subscription.Confirm(b)
				}
			}
			return nil
		})
	}()
	send := func(fcnt uint32) {
		c.sendRound(meters, fcnt)
		await.Until(t, "the holder to get a round", func() bool { return got[fcnt].Load() >= meters || len(ended) > 0 })
		if len(ended) > 0 {
			t.Fatal(<-ended)
		}
	}
	send(2)
	await.Until(t, "its confirmations", func() bool {
		return !slices.ContainsFunc(c.consumer("holder").Unconfirmed, func(s *api.Span) bool { return s.Shard%2 == 0 && s.From < s.To })
	})
	c.goOnFromFirstNode()
	send(3)
	await.Until(t, "all to be confirmed and settled", func() bool { return c.unconfirmed("holder") == 0 && len(c.consumer("holder").InDoubt) == 0 })
	for fcnt := 1; fcnt < len(got); fcnt++ {
		if n := got[fcnt].Load(); n != meters {
			t.Errorf("%d readings came with counter %d", n, fcnt)
		}
	}
}

// A resuming holder's word confirms all before its place, which must not take in what it had listed.
func TestAListedReadingStaysInDoubtThroughTheLossOfItsListing(t *testing.T) {
	t.Parallel()
	const name, readings = consumerName + "/lister", 3
	c := startClusterOf(t, localcluster.Config{Shards: 1})
	c.register(readings)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	subscription, batches, hear := c.admin.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true}), make(chan *api.ReadingBatch, readings), c.hearer(1)
	check(subscription.Register(ctx))
	running.Go(func() {
		_ = subscription.Run(ctx, func(b *api.ReadingBatch) error {
			if len(b.Readings) > 0 {
				batches <- b
			}
			return nil
		})
	})
	next := func(meter uint32) *api.ReadingBatch {
		hear(meter, time.Now())
		await.Until(t, "a reading", func() bool { return len(batches) > 0 })
		return <-batches
	}
	unsure, _ := next(0), next(1)
	await.Until(t, "the survivor to have the second reading, and so to know that the first was sent", func() bool {
		status, err := c.admin.GetStatus(ctx, &api.StatusRequest{})
		return err == nil && slices.ContainsFunc(status.Nodes[0].Replicas, func(r *api.ReplicaStatus) bool { return r.Totals.GetReadingsClean() == 2 })
	})
	c.stopSurvivor(name)
	check(subscription.Doubt(ctx, unsure))
	c.goOnFromFirstNode()
	subscription.Confirm(next(2))
	await.Until(t, "the confirmation", func() bool { return c.unconfirmed("lister") == 0 })
	if doubts := c.inDoubt("lister"); len(doubts) != 1 || doubts[0].Offset != 0 {
		t.Errorf("in doubt are %v", doubts)
	}
}
