//go:build integration

package forward_test

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

const faultRate = 2000 // readings a second

// restart kills a program, and starts it again a moment later.
func restart(p *localcluster.Process) {
	p.Kill()
	time.Sleep(500 * time.Millisecond)
	check(p.Start())
}

// inTurn runs faults, each once the target has been seen to take more readings.
func inTurn(t *testing.T, progress func() int, faults ...func()) {
	for _, fault := range append(faults, func() {}) {
		before := max(progress(), 0)
		await.Until(t, "the target to take more readings", func() bool { return progress() > before+faultRate })
		fault()
	}
}

func TestPostgresHasEachReadingExactlyOnce(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t, "-c", "synchronous_commit=off")
	first, second := c.forward("postgres", db.url), c.forward("postgres", db.url)
	stop := c.load(20_000, faultRate)
	inTurn(t, db.stored,
		func() { restart(first) },
		func() { first.Kill(); restart(second); check(first.Start()) },
		func() { db.crash(t); check(db.Start()) },
		func() { check(first.Pause()) }, // perhaps with the cursors locked
		func() { check(first.Resume()) },
		func() { c.nodes[0].Kill() },
		func() { check(c.nodes[0].Start()) },
		func() { // as when a standby that was behind takes over
			check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, `LOCK reweave_readings_cursors; UPDATE reweave_readings_cursors SET next_offset = next_offset - 50;
					DELETE FROM reweave_readings r USING reweave_readings_cursors c WHERE r.shard = c.shard AND feed_offset >= next_offset`)
				return err
			}))
		})
	sent := stop()
	await.Until(t, "every reading to be stored and confirmed", func() bool { return db.stored() >= sent && c.unconfirmed("postgres") == 0 })

	var eui string
	var fcnt uint32
	var payload []byte
	seen := map[[2]uint32]bool{}
	check(db.with(func(ctx context.Context, conn *pgx.Conn) error {
		_, err := pgx.ForEachRow(must(conn.Query(ctx, "SELECT dev_eui, fcnt, payload FROM reweave_readings")), []any{&eui, &fcnt, &payload}, func() error {
			meter, _ := fleet.Meter(must(frame.ParseEUI64(eui)))
			if seen[[2]uint32{meter, fcnt}] || !bytes.Equal(payload, fleet.AppendReading(nil, meter, fcnt)) {
				t.Errorf("meter %s, counter %d is repeated or wrong", eui, fcnt)
			}
			seen[[2]uint32{meter, fcnt}] = true
			return nil
		})
		return err
	}))
	if len(seen) != sent || !first.Running() || !second.Running() {
		t.Errorf("%d of %d readings are stored; forwarders running: %v, %v", len(seen), sent, first.Running(), second.Running())
	}
}

var publishLogged = regexp.MustCompile(`Received PUBLISH from .*/device/([0-9a-f]{16})/`)

// arrivals counts messages by meter, from the broker's own log. A subscriber
// would miss those that the broker held when it was killed.
func arrivals(broker *mosquitto) map[uint64]int {
	counts := map[uint64]int{}
	for _, match := range publishLogged.FindAllSubmatch(must(os.ReadFile(broker.Log)), -1) {
		counts[uint64(must(frame.ParseEUI64(string(match[1]))))]++
	}
	return counts
}

func TestMQTTHasEachReadingOnceOrInDoubt(t *testing.T) {
	t.Parallel()
	const meters = 400_000 // so that none sends twice
	c, broker := startCluster(t), startMosquitto(t, "log_type debug")
	const unsubscribed = "--allow-unsubscribed" // since arrivals reads the broker's log
	forwarder := c.forward("mqtt", broker.url(), unsubscribed)
	stop := c.load(meters, faultRate)
	noteDoubt := func(cause string) { t.Logf("%d readings are in doubt after %s", len(c.inDoubt("mqtt")), cause) }
	inTurn(t, func() int { return len(arrivals(broker)) },
		func() { c.nodes[0].Kill() },
		func() {
			await.Until(t, "a node's death to leave no doubt", func() bool { return len(c.inDoubt("mqtt")) == 0 })
			check(c.nodes[0].Start())
			check(forwarder.Stop(t.Context()))
			check(forwarder.Start())
		},
		func() {
			await.Until(t, "a planned restart to leave no doubt", func() bool { return len(c.inDoubt("mqtt")) == 0 })
			restart(forwarder)
		},
		func() { noteDoubt("the forwarder's death"); restart(broker.Process) },
		func() { // with messages in flight for certain
			noteDoubt("the broker's death too")
			check(broker.Pause())
			time.Sleep(300 * time.Millisecond)
			restart(broker.Process)
		},
		func() {
			noteDoubt("a frozen broker's death too")
			old := forwarder
			forwarder = c.forward("mqtt", broker.url(), unsubscribed)
			awaitFenced(t, old)
		})
	sent := stop()
	await.Until(t, "every reading to be confirmed", func() bool { return c.unconfirmed("mqtt") == 0 })
	noteDoubt("a takeover too")

	before, doubtful := arrivals(broker), map[uint64]bool{}
	for _, r := range c.inDoubt("mqtt") {
		doubtful[r.DevEui] = true
	}
	if sent > meters || len(doubtful) == 0 {
		t.Fatalf("the test proves nothing: %d readings, %d in doubt", sent, len(doubtful))
	}
	run(t, c.forwardArgs("mqtt", broker.url(), unsubscribed, "--replay")...)
	after := arrivals(broker)
	for meter := range uint32(sent) {
		eui, replays := uint64(fleet.EUI(meter)), 0
		if doubtful[eui] {
			replays = 1
		}
		if before[eui] > 1 || after[eui] == 0 || after[eui] != before[eui]+replays {
			t.Fatalf("meter %016x: in doubt %v, %d arrivals before the replay and %d after", eui, doubtful[eui], before[eui], after[eui])
		}
	}
	if left := c.inDoubt("mqtt"); len(left) > 0 {
		t.Errorf("%d readings are in doubt after the replay", len(left))
	}
}

func TestMQTTReadingsOutwaitABrokerThatRefusesThem(t *testing.T) {
	t.Parallel()
	rules := file(t, "acl", "topic read application/#\ntopic readwrite reweave/probe/#\n")
	c, broker := startCluster(t), startMosquitto(t, "acl_file "+rules)
	received := broker.subscribe(t)
	forwarder := c.forward("mqtt", broker.url())
	stop := c.load(1000, 100)
	await.Until(t, "the refusal to be logged", func() bool { return strings.Contains(logOf(forwarder), "the broker refuses") })
	sent := stop()
	check(os.WriteFile(rules, []byte("topic readwrite #\n"), 0o600))
	broker.reload()
	await.Until(t, "every reading to be confirmed", func() bool { return c.unconfirmed("mqtt") == 0 })
	await.Until(t, "each reading once", func() bool { return len(received()) == sent })
}

func TestMQTTReadingsWaitForASubscriber(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t)
	forwarder := c.forward("mqtt", broker.url())
	stop := c.load(1000, 100)
	await.Until(t, "the lack to be logged", func() bool { return strings.Contains(logOf(forwarder), "nobody subscribes") })
	sent := stop()
	received := broker.subscribe(t)
	await.Until(t, "every reading to be confirmed", func() bool { return c.unconfirmed("mqtt") == 0 })
	await.Until(t, "each reading once", func() bool { return len(received()) == sent })
}

func TestPostgresRefusesAnotherClustersTable(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	startCluster(t).forward("postgres", db.url)
	second := start(t, startCluster(t).forwardArgs("postgres", db.url)...)
	await.Until(t, "the second forwarder to end", func() bool { return !second.Running() })
	if log := logOf(second); !strings.Contains(log, "another cluster's readings") {
		t.Error(log)
	}
}

func TestASecondTableNeedsANameOfItsOwn(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	stop := c.load(100, 500)
	await.Until(t, "some readings", func() bool { return db.stored() > 0 })
	stop()
	await.Until(t, "their confirmation", func() bool { return c.unconfirmed("postgres") == 0 })
	second := start(t, c.forwardArgs("postgres", db.url, "--table", "second")...)
	await.Until(t, "its refusal", func() bool { return strings.Contains(logOf(second), "a --name of its own") })
	c.forward("postgres", db.url, "--table", "second", "--name", consumerName+"/second")
}

func TestAMistypedTargetLeavesNoConsumer(t *testing.T) {
	t.Parallel()
	c, db, broker := startCluster(t), startPostgres(t), startMosquitto(t)
	broker.Kill()
	for _, target := range [][]string{{"postgres", db.url + "_mistyped"}, {"mqtt", broker.url()}} {
		p := start(t, c.forwardArgs(target...)...)
		await.Until(t, "the forwarder to end", func() bool { return !p.Running() })
		_, err := c.admin.GetConsumer(t.Context(), consumerName+"/"+target[0])
		if log := logOf(p); err == nil || !strings.Contains(log, "was not registered") {
			t.Errorf("%s: %v\n%s", target[0], err, log)
		}
	}
}

func (c *cluster) consumer(target string) *api.Consumer {
	return must(c.admin.GetConsumer(c.t.Context(), consumerName+"/"+target))
}

func (c *cluster) unconfirmed(target string) (readings uint64) {
	for _, span := range c.consumer(target).Unconfirmed {
		readings += span.To - span.From
	}
	return readings
}

func (c *cluster) inDoubt(target string) (readings []*api.Reading) {
	for _, span := range c.consumer(target).InDoubt {
		check(c.admin.Replay(c.t.Context(), span, func(b *api.ReadingBatch) error {
			readings = append(readings, b.Readings...)
			return nil
		}))
	}
	return readings
}
