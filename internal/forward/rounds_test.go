//go:build integration

package forward_test

import (
	"encoding/json"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func awaitFenced(t *testing.T, old *localcluster.Process) {
	t.Helper()
	await.Until(t, "the old forwarder to be fenced", func() bool { return !old.Running() })
	if end := old.Crash(); end == nil || !strings.Contains(end.Error(), "exit status 4") {
		t.Errorf("the old forwarder ended with %v", end)
	}
}

func TestAForwarderThatLosesItsBrokerGivesBackTheUnsentAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	c, lost, other := startCluster(t), startMosquitto(t), startMosquitto(t)
	c.backlog(5000)
	received := lost.subscribe(t)
	old := c.forward("mqtt", lost.url(), "--rate", "200")
	await.Until(t, "some readings", func() bool { return len(received()) > 20 })
	lost.Kill()
	await.Until(t, "two tries", func() bool { return strings.Count(logOf(old), "has failed") >= 2 })
	const unanswered = 8 * 20 // Mosquitto's limit on each connection
	if doubtful := len(c.inDoubt("mqtt")); doubtful > unanswered {
		t.Errorf("%d readings are in doubt", doubtful)
	}
	successor := c.forward("mqtt", other.url(), "--allow-unsubscribed", "--rate", "20000")
	await.Until(t, "the backlog to clear", func() bool { return c.unconfirmed("mqtt") == 0 })
	check(lost.Start())
	awaitFenced(t, old)
	if doubtful := len(c.inDoubt("mqtt")); doubtful > unanswered || !successor.Running() {
		t.Errorf("%d readings are in doubt, and the successor runs: %t", doubtful, successor.Running())
	}
}

func TestABacklogFromBeforeASplitOutlastsAStopAndATakeover(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "max_queued_messages 0")
	c.reweave("consumers", "register", consumerName+"/mqtt")
	stop := c.load(200, 2000)
	await.Until(t, "a backlog", func() bool { return c.acked.Load() > 4000 })
	c.reweave("cluster", "split")
	place := map[[2]uint64]int{} // of each meter's counter, in the cluster's order
	for i, r := range c.readings(stop()) {
		place[[2]uint64{r.DevEui, uint64(r.Fcnt)}] = i + 1
	}
	received := broker.subscribe(t)
	awaitMore := func() {
		before := len(received())
		await.Until(t, "more readings", func() bool { return len(received()) > before+20 })
	}
	old := c.forward("mqtt", broker.url(), "--rate", "100")
	awaitMore()
	check(old.Stop(t.Context()))
	old = c.forward("mqtt", broker.url(), "--rate", "100")
	awaitMore()
	if doubtful := len(c.inDoubt("mqtt")); doubtful > 0 {
		t.Errorf("a stop left %d readings in doubt", doubtful)
	}
	c.forward("mqtt", broker.url(), "--rate", "20000")
	awaitFenced(t, old) // which would take most of a minute over what it has in hand
	await.Until(t, "the backlog to clear", func() bool { return c.unconfirmed("mqtt") == 0 })
	last := map[frame.EUI64]int{}
	for _, message := range received() {
		var event struct {
			DeviceInfo struct{ DevEui frame.EUI64 }
			FCnt       uint64
		}
		check(json.Unmarshal(message.Payload, &event))
		eui := event.DeviceInfo.DevEui
		at := place[[2]uint64{uint64(eui), event.FCnt}]
		if at <= last[eui] {
			t.Fatalf("counter %d of meter %s came out of order", event.FCnt, eui)
		}
		last[eui] = at
	}
}
