//go:build integration

package forward_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/internal/lab/await"
)

const stockQueue = "max_queued_messages 1000"

func TestASubscriberThatStallsMissesNothingThatIsNotInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	sent := c.backlog(1000)
	for setting, why := range map[string]string{
		"max_queued_messages 10":  "max_queued_messages 0",
		stockQueue:                "max_queued_messages 0",
		"max_queued_bytes 100000": "and then drops them",
		"acl_file " + file(t, "acl", "topic readwrite application/#\n"): "must be allowed to publish and subscribe to reweave/probe/#",
	} {
		broker := startMosquitto(t, setting)
		received := broker.subscribeSlowly(t, 1)
		forwarder := start(t, c.forwardArgs("mqtt", broker.url())...)
		awaitLogged(t, forwarder, why)
		check(forwarder.Stop(t.Context()))
		if c.unconfirmed("mqtt") != uint64(sent) || received.Load() > 0 {
			t.Fatalf("with %s, %d of %d readings still wait", setting, c.unconfirmed("mqtt"), sent)
		}
	}
}

// fillAQueue queues messages for a subscriber that acknowledges none. The broker keeps one in flight, and drops those that are over its limit.
func (m *mosquitto) fillAQueue(t *testing.T, messages uint16) (add func(messages uint16)) {
	conn := must(net.Dial("tcp", m.address))
	t.Cleanup(func() { conn.Close() })
	ask := func(request packets.Packet) {
		must(request.WriteTo(conn))
		must(packets.ReadPacket(conn))
	}
	ask(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "stalled", CleanStart: true, Properties: &packets.Properties{ReceiveMaximum: new(uint16(1))}})
	ask(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "other", QoS: 1}}})
	add = func(messages uint16) {
		for id := range messages {
			ask(&packets.Publish{PacketID: id + 1, QoS: 1, Topic: "other"})
		}
	}
	add(messages)
	return add
}

// A reading is named only if a drop follows within two of the broker's intervals, so all that is slow comes before the readings.
func TestALimitBeyondTheProbeStopsTheForwarderAndNamesTheReadings(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "max_queued_messages 6000", "sys_interval 2")
	received := broker.subscribe(t)
	addToQueue := broker.fillAQueue(t, 6000)
	c.fiveMeters()(0)
	c.readings(5)
	forwarder := c.forward("mqtt", broker.url())
	await.Until(t, "the readings", func() bool { return len(received()) == 5 })
	addToQueue(2) // one drop, since others might be counted in the next interval, against the replay
	await.Until(t, "the forwarder to end", func() bool { return !forwarder.Running() })
	_, advice, _ := strings.Cut(logOf(forwarder), "run this command with ")
	if end := fmt.Sprint(forwarder.Crash()); !strings.Contains(end, "exit status 5") || advice == "" {
		t.Fatal(end, logOf(forwarder))
	}
	run(t, c.forwardArgs(append([]string{"mqtt", broker.url()}, strings.Fields(advice)...)...)...)
	await.Until(t, "the readings again", func() bool { return len(received()) == 10 })
}

// The broker counts every 10 s, so each run has published all that it has long before the count shows.
func TestARunThatEndsWaitsForTheBrokersCountOfDrops(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "max_queued_messages 6000", "sys_interval 10")
	c.backlog(7000)
	broker.subscribeSlowly(t, 1)
	args := []string{"mqtt", broker.url(), "--rate", "100000"}
	forwarder := c.forward(args...)
	await.Until(t, "the backlog to clear", func() bool { return c.unconfirmed("mqtt") == 0 || !forwarder.Running() })
	end := forwarder.Stop(t.Context())
	_, advice, _ := strings.Cut(logOf(forwarder), "run this command with ")
	if advice == "" {
		t.Fatal(end, logOf(forwarder))
	}
	replay := start(t, c.forwardArgs(append(args, strings.Fields(advice)...)...)...)
	await.Until(t, "the replay to end", func() bool { return !replay.Running() })
	if end := fmt.Sprint(replay.Crash()); !strings.Contains(end, "exit status 5") {
		t.Error(end, logOf(replay))
	}
}

func TestADropJustBeforeAKillIsNoticed(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "max_queued_messages 6000")
	received := broker.subscribe(t)
	killed := c.forward("mqtt", broker.url())
	c.fiveMeters()(0)
	await.Until(t, "the readings", func() bool { return len(received()) == 5 && c.unconfirmed("mqtt") == 0 })
	check(killed.Pause()) // so that it hears no count
	broker.fillAQueue(t, 6100)
	killed.Kill()
	next := start(t, c.forwardArgs("mqtt", broker.url())...)
	await.Until(t, "the next forwarder to end", func() bool { return !next.Running() })
	_, advice, _ := strings.Cut(logOf(next), "run this command with ")
	if end := fmt.Sprint(next.Crash()); !strings.Contains(end, "exit status 5") || advice == "" {
		t.Fatal(end, logOf(next))
	}
	run(t, c.forwardArgs(append([]string{"mqtt", broker.url()}, strings.Fields(advice)...)...)...)
	await.Until(t, "the readings again", func() bool { return len(received()) == 10 })
	c.forward("mqtt", broker.url()) // the drop is reported only once
}
