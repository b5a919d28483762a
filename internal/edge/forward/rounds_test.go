//go:build integration

package forward_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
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
	c, broker := startCluster(t), startMosquitto(t)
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

func TestAReadingThatIsErasedBehindThePaceIsNotPublished(t *testing.T) {
	t.Parallel()
	const readings = 50
	c, broker := startCluster(t), startMosquitto(t)
	c.backlogOfOneMeter(readings)
	received := broker.subscribe(t)
	forwarder := c.forward("mqtt", broker.url(), "--rate", "1")
	await.Until(t, "a reading", func() bool { return len(received()) > 0 })
	check(forwarder.Pause())
	c.reweave("meters", "erase", fleet.EUI(0).String())
	check(forwarder.Resume())
	await.Until(t, "the rest", func() bool { return c.unconfirmed("mqtt") == 0 || len(received()) > readings/2 })
	if n := len(received()); n > readings/2 {
		t.Errorf("%d readings were published", n)
	}
}

func TestAnAgedReadingWaitsWhileTheClusterCannotSayThatItIsNotErased(t *testing.T) {
	t.Parallel()
	const readings = 30
	c, broker := startCluster(t), startMosquitto(t)
	c.backlogOfOneMeter(readings)
	received := broker.subscribe(t)
	forwarder := c.forward("mqtt", broker.url(), "--rate", "4")
	await.Until(t, "a reading", func() bool { return len(received()) > 0 })
	for _, node := range c.nodes {
		check(node.Pause())
	}
	awaitLogged(t, forwarder, "the cluster cannot say")
	if len(received()) == readings {
		t.Error("all were published unchecked")
	}
	for _, node := range c.nodes {
		check(node.Resume())
	}
	await.Until(t, "each reading once", func() bool { return c.unconfirmed("mqtt") == 0 && len(received()) == readings })
}

func (c *cluster) backlogOfOneMeter(readings uint32) {
	c.register(1)
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	for fcnt := uint32(1); fcnt <= readings; fcnt++ {
		check(station.Offer(&api.Report{Id: uint64(fcnt), Frame: onAir(0, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
	}
	check(station.Flush(c.t.Context()))
	c.readings(int(readings))
}

// delayed is a way to the broker that holds a connection's messages, from its first reading on, until release is closed.
func (m *mosquitto) delayed(t *testing.T, held *atomic.Bool, release <-chan struct{}) (url string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go func() {
				defer in.Close()
				out, err := net.Dial("tcp", m.address)
				if err != nil {
					return
				}
				defer out.Close()
				go func() {
					_, _ = io.Copy(in, out) // it ends with the connections
					in.Close()
				}()
				for p, err := packets.ReadPacket(in); err == nil; p, err = packets.ReadPacket(in) {
					if login, is := p.Content.(*packets.Connect); is {
						login.KeepAlive = 0 // so that the broker waits, however slow the test is
					} else if message, is := p.Content.(*packets.Publish); is && strings.HasPrefix(message.Topic, "application/") {
						held.Store(true)
						<-release
						_, _ = p.WriteTo(out) // the broker may have hung up
						held.Store(false)
						continue
					}
					_, _ = p.WriteTo(out) // the test waits for what arrives
				}
			}()
		}
	}()
	return "mqtt://" + listener.Addr().String()
}

// replaceWithAMessageOnItsWay returns an error if that message comes after a newer one.
func (c *cluster) replaceWithAMessageOnItsWay(t *testing.T, broker *mosquitto, meanwhile func(), shares ...string) error {
	received, held, release := broker.subscribe(t), new(atomic.Bool), make(chan struct{})
	old := c.forward("mqtt", broker.delayed(t, held, release))
	await.Until(t, "a message to be on its way", held.Load)
	old.Kill()
	meanwhile()
	for _, share := range shares {
		c.forward("mqtt", broker.url(), "--share", share)
	}
	await.Until(t, "the takeover", func() bool { return len(c.inDoubt("mqtt")) == 1 })
	c.sendRound(1, 2)
	await.Until(t, "the newer reading", func() bool { return len(received()) == 1 })
	close(release)
	await.Until(t, "the older one to go on", func() bool { return !held.Load() })
	c.sendRound(1, 3)
	await.Until(t, "another reading", func() bool { return len(received()) > 1 })
	if second := string(received()[1].Payload); !strings.Contains(second, `"fCnt":3`) {
		return fmt.Errorf("the older reading came after the newer: %s", second)
	}
	return nil
}

func TestAReplacedForwarderPublishesNothingAfterItsSuccessor(t *testing.T) {
	for _, shares := range [][]string{{"1/1"}, {"1/2", "2/2"}} {
		t.Run(strconv.Itoa(len(shares)), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.backlogOfOneMeter(1)
			if err := c.replaceWithAMessageOnItsWay(t, startMosquitto(t), func() {}, shares...); err != nil {
				t.Error(err)
			}
		})
	}
}

// The old forwarder has too few connections, so the reading shares one with the shards of a share that has yet to start.
func TestANewShareCutsOffAForwarderThatHadFewConnections(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "max_connections 3")
	c.backlogOfOneMeter(1)
	c.reweave("consumers", "register", consumerName+"/mqtt")
	spans := c.consumer("mqtt").Unconfirmed
	shard := spans[slices.IndexFunc(spans, func(s *api.Span) bool { return s.To > 0 })].Shard
	other := must(net.Dial("tcp", broker.address))
	if err := c.replaceWithAMessageOnItsWay(t, broker, func() { other.Close() }, fmt.Sprintf("%d/%d", shard+1, len(spans))); err != nil {
		t.Error(err)
	}
}

func TestAReplacedForwarderThatWakesDoesNotCutOffItsSuccessor(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t)
	old := c.forward("mqtt", broker.url())
	broker.Kill()
	await.Until(t, "two tries", func() bool { return strings.Count(logOf(old), "has failed") >= 2 })
	check(old.Pause())
	check(broker.Start())
	successor := c.forward("mqtt", broker.url())
	check(old.Resume())
	awaitFenced(t, old)
	if strings.Contains(logOf(broker.Process), "already connected") {
		t.Error(logOf(successor))
	}
}
