//go:build integration

package forward_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// subscribeSlowly is an application that takes messages at QoS 1, and handles so many a second.
func (m *mosquitto) subscribeSlowly(t *testing.T, perSecond int) (received *atomic.Int64) {
	conn := must(net.Dial("tcp", m.address))
	t.Cleanup(func() { conn.Close() })
	for _, request := range []packets.Packet{
		&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "slow", CleanStart: true, Properties: &packets.Properties{ReceiveMaximum: new(uint16(20))}},
		&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "application/#", QoS: 1}}, Properties: new(packets.Properties)},
	} {
		must(request.WriteTo(conn))
		must(packets.ReadPacket(conn))
	}
	received = new(atomic.Int64)
	go func() {
		const atOnce = 20
		for pace := time.Tick(atOnce * time.Second / time.Duration(perSecond)); ; {
			packet, err := packets.ReadPacket(conn)
			if err != nil {
				return
			}
			_, _ = (&packets.Puback{PacketID: packet.PacketID(), Properties: new(packets.Properties)}).WriteTo(conn) // the next read fails too
			if received.Add(1)%atOnce == 0 {
				<-pace
			}
		}
	}()
	return received
}

// backlog leaves at least so many readings waiting for the MQTT forwarder.
func (c *cluster) backlog(readings int64) int {
	c.reweave("consumers", "register", consumerName+"/mqtt")
	stop := c.load(10_000, 10_000)
	await.Until(c.t, "a backlog", func() bool { return c.acked.Load() > readings })
	return stop()
}

func TestMQTTClearsABacklogAtAPaceThatLosesNothing(t *testing.T) {
	c, broker := startCluster(t), startMosquitto(t, stockQueue)
	sent, received := c.backlog(15_000), broker.subscribeSlowly(t, 8000)
	forwarder := c.forward("mqtt", broker.url(), "--lossy-broker")
	await.Until(t, "some readings", func() bool { return received.Load() > 100 })
	check(forwarder.Stop(t.Context()))
	if c.unconfirmed("mqtt") == 0 || len(c.inDoubt("mqtt")) > 0 {
		t.Errorf("a stop must give the backlog back: %d readings wait, and %d are in doubt", c.unconfirmed("mqtt"), len(c.inDoubt("mqtt")))
	}
	check(forwarder.Start())
	await.Until(t, "each reading once", func() bool { return c.unconfirmed("mqtt") == 0 && received.Load() == int64(sent) })
}

func TestMQTTCatchesUpWithLiveTrafficAboveItsLeastPace(t *testing.T) {
	c, broker := startCluster(t), startMosquitto(t)
	received := broker.subscribe(t)
	c.reweave("consumers", "register", consumerName+"/mqtt")
	stop := c.load(10_000, 6000)
	await.Until(t, "a backlog", func() bool { return c.acked.Load() > 6000 })
	c.forward("mqtt", broker.url())
	await.Until(t, "the forwarder to catch up", func() bool { return int(c.acked.Load())-len(received()) < 1000 })
	stop()
}

// takeAndCrash leaves readings unconfirmed under the MQTT forwarder's name.
func (c *cluster) takeAndCrash(sent int) {
	ctx, crash := context.WithCancel(c.t.Context())
	defer crash()
	var taken atomic.Int64
	_ = c.admin.NewSubscription(consumerName+"/mqtt", client.SubscribeOptions{ManualConfirm: true}).Run(ctx, func(b *api.ReadingBatch) error {
		if taken.Add(int64(len(b.Readings))) == int64(sent) {
			crash()
		}
		return nil
	})
}

func TestAReplayLeavesOutWhatIsErasedBehindItsPace(t *testing.T) {
	t.Parallel()
	const readings = 100
	c, broker := startCluster(t), startMosquitto(t)
	c.backlogOfOneMeter(readings)
	c.takeAndCrash(readings)
	received := broker.subscribe(t)
	c.forward("mqtt", broker.url())
	await.Until(t, "all to be in doubt", func() bool { return len(c.inDoubt("mqtt")) == readings })
	replay := start(t, c.forwardArgs("mqtt", broker.url(), "--replay", "--rate", "2")...)
	await.Until(t, "a reading", func() bool { return len(received()) > 0 })
	check(replay.Pause())
	c.reweave("meters", "erase", fleet.EUI(0).String())
	check(replay.Resume())
	await.Until(t, "the rest", func() bool { return len(c.inDoubt("mqtt")) == 0 || len(received()) > readings/2 })
	if n := len(received()); n > readings/2 {
		t.Errorf("%d readings were published", n)
	}
}

func TestAReplayKeepsToTheRate(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t)
	sent := c.backlog(2000)
	c.takeAndCrash(sent)
	received := broker.subscribe(t)
	c.forward("mqtt", broker.url())
	await.Until(t, "all to be in doubt", func() bool { return len(c.inDoubt("mqtt")) == sent })
	began := time.Now()
	run(t, c.forwardArgs("mqtt", broker.url(), "--replay", "--rate", "1000")...)
	if took := time.Since(began); took < time.Duration(sent-100)*time.Millisecond {
		t.Errorf("%d readings took %v", sent, took)
	}
	await.Until(t, "each reading once", func() bool { return len(received()) == sent })
}
