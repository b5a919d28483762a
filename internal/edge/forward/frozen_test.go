//go:build integration

package forward_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func (c *cluster) erase(meters uint32) {
	erase := []string{"meters", "erase"}
	for meter := range meters {
		erase = append(erase, fleet.EUI(meter).String())
	}
	c.reweave(erase...)
}

// The readings reach the forwarder's socket while it is frozen, so it first sees them as it wakes.
func TestAFrozenForwarderSendsNothingThatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	for target, start := range map[string]func(*testing.T) (address string, arrived func() int){
		"http": func(t *testing.T) (string, func() int) {
			r := startReceiver(t)
			return r.URL, r.distinct
		},
		"mqtt": func(t *testing.T) (string, func() int) {
			broker := startMosquitto(t)
			received := broker.subscribe(t)
			return broker.url(), func() int { return len(received()) }
		},
		"network-server": func(t *testing.T) (string, func() int) {
			server := semtechtest.NewNetworkServer(t)
			return server.Address(), func() int { return len(server.Record().Uplinks) }
		},
	} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			const meters = 50
			c := startCluster(t)
			address, arrived := start(t)
			forwarder := c.forward(target, address)
			stop := c.load(meters, 200)
			await.Until(t, "some readings", func() bool { return arrived() > 200 })
			check(forwarder.Pause())
			time.Sleep(3 * time.Second)
			c.readings(stop())
			c.erase(meters)
			time.Sleep(3 * time.Second)
			before := arrived()
			check(forwarder.Resume())
			await.Until(t, "every reading", func() bool { return c.unconfirmed(target) == 0 })
			if arrived() > before {
				t.Errorf("%d readings were sent after their erasure", arrived()-before)
			}
		})
	}
}

// A meter has one message in flight, so the rest of its backlog waits in the forwarder for whichever side has stopped.
func TestMQTTChecksWhatWaitedBehindAMessageInFlight(t *testing.T) {
	t.Parallel()
	for _, stopped := range []string{"broker", "forwarder"} {
		t.Run(stopped, func(t *testing.T) {
			t.Parallel()
			c, broker := startCluster(t), startMosquitto(t)
			received := broker.subscribe(t)
			c.backlogOfOneMeter(2000)
			frozen := map[string]*localcluster.Process{"broker": broker.Process, "forwarder": c.forward("mqtt", broker.url(), "--rate", "200")}[stopped]
			await.Until(t, "some readings", func() bool { return len(received()) > 10 })
			check(frozen.Pause())
			c.erase(1)
			time.Sleep(forward.TrustedFor)
			before := len(received())
			check(frozen.Resume())
			await.Until(t, "every reading", func() bool { return c.unconfirmed("mqtt") == 0 })
			if late, doubtful := len(received())-before, len(c.inDoubt("mqtt")); late > 1 || doubtful > 0 {
				t.Errorf("%d readings arrived after their erasure, and %d are in doubt", late, doubtful)
			}
		})
	}
}

func TestATransactionThatWaitedStoresNothingThatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	send := c.fiveMeters()
	send(0)
	db.awaitCount(t, 5, "reweave_readings")
	check(db.with(func(ctx context.Context, owner *pgx.Conn) error {
		must(owner.Exec(ctx, "BEGIN; LOCK reweave_readings"))
		send(0)
		c.readings(10)
		c.erase(5)
		time.Sleep(forward.TrustedFor)
		_, err := owner.Exec(ctx, "DELETE FROM reweave_readings; COMMIT")
		return err
	}))
	await.Until(t, "every reading", func() bool { return c.unconfirmed("postgres") == 0 })
	if n := db.count("SELECT count(*) FROM reweave_readings"); n > 0 {
		t.Errorf("%d readings were stored after their erasure", n)
	}
}
