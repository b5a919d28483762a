//go:build integration

package forward_test

import (
	"os"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
)

// With no limit on its queues, Mosquitto 2.0 hangs up after a refusal, and answers nothing that was sent behind it.
func TestAnMQTTBacklogOutwaitsABrokerThatRefusesIt(t *testing.T) {
	t.Parallel()
	rules := file(t, "acl", "topic read application/#\ntopic readwrite reweave/probe/#\n")
	c, broker := startCluster(t), startMosquitto(t, "acl_file "+rules)
	received := broker.subscribe(t)
	stop := c.load(1000, 500)
	await.Until(t, "a backlog", func() bool { return c.acked.Load() >= 300 })
	sent := stop()
	c.readings(sent)
	forwarder := c.forward("mqtt", broker.url())
	await.Until(t, "two refusals", func() bool { return strings.Count(logOf(forwarder), "the target has failed") >= 2 })
	check(os.WriteFile(rules, []byte("topic readwrite #\n"), 0o600))
	broker.reload()
	await.Until(t, "every reading to be confirmed", func() bool { return c.unconfirmed("mqtt") == 0 })
	if doubted := c.inDoubt("mqtt"); len(doubted) > 0 {
		t.Fatalf("%d of %d readings are in doubt", len(doubted), sent)
	}
	await.Until(t, "each reading once", func() bool { return len(received()) == sent })
}
