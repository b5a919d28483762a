//go:build integration

package forward_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

const seconds = 20

// followLive offers Fernmoor's 30,000 readings a second, and measures how far the target falls behind.
func followLive(b *testing.B, c *cluster, forwarder *localcluster.Process, taken func() int) (stop func() int) {
	const rate = 30_000
	stop = c.load(1_000_000, rate)
	began, cpu, worst := time.Now(), forwarder.Usage().CPU, 0
	for time.Since(began) < seconds*time.Second {
		time.Sleep(250 * time.Millisecond)
		acked := int(c.acked.Load())
		worst = max(worst, acked-taken())
	}
	b.ReportMetric(float64(taken())/time.Since(began).Seconds(), "live-readings/s")
	b.ReportMetric(float64(worst)*1000/rate, "worst-lag-ms")
	b.ReportMetric((forwarder.Usage().CPU-cpu).Seconds()/time.Since(began).Seconds(), "cores")
	b.ReportMetric(float64(int(c.acked.Load())-taken())*1000/rate, "last-lag-ms")
	return stop
}

// keepUp follows live traffic. It then stops the forwarder for a while, and measures how
// fast it clears the backlog. Run it with -benchtime 1x.
func keepUp(b *testing.B, c *cluster, forwarder *localcluster.Process, target string, taken func() int) {
	stop := followLive(b, c, forwarder, taken)
	check(forwarder.Stop(b.Context()))
	time.Sleep(seconds * time.Second)
	sent, before := stop(), taken()
	began := time.Now()
	check(forwarder.Start())
	await.Until(b, "the backlog to clear", func() bool { return c.unconfirmed(target) == 0 })
	b.ReportMetric(float64(taken()-before)/time.Since(began).Seconds(), "backlog-readings/s")
	doubtful := len(c.inDoubt(target))
	b.ReportMetric(float64(doubtful), "in-doubt-after-restart")
	await.Until(b, "every reading", func() bool { return taken()+doubtful >= sent })
	if taken() > sent {
		b.Errorf("the target has %d of %d readings", taken(), sent)
	}
}

func BenchmarkPostgres(b *testing.B) {
	c, db := startCluster(b), startPostgres(b)
	keepUp(b, c, c.forward("postgres", db.url), "postgres", db.stored)
}

// BenchmarkMQTTLive has the default pace, which must keep up.
func BenchmarkMQTTLive(b *testing.B) {
	c, broker := startCluster(b), startMosquitto(b, "max_queued_messages 0")
	received := broker.subscribe(b)
	followLive(b, c, c.forward("mqtt", broker.url()), func() int { return len(received()) })()
}

func BenchmarkMQTT(b *testing.B) {
	c, broker := startCluster(b), startMosquitto(b, "max_queued_messages 0")
	received := broker.subscribe(b)
	keepUp(b, c, c.forward("mqtt", broker.url(), "--rate", "1000000"), "mqtt", func() int { return len(received()) })
	b.ReportMetric(float64(broker.Usage().CPU.Microseconds())/float64(len(received())), "broker-us/reading")
}

func BenchmarkNetworkServer(b *testing.B) {
	c, server := startCluster(b), semtechtest.NewNetworkServer(b)
	c.otherCopies = 2
	distinct := map[uint32]int{} // the load numbers its readings in tmst
	keepUp(b, c, c.forward("network-server", server.Address(), "--gateway-rate", "1000000"), "network-server", func() int {
		for _, u := range server.TakeUplinks() {
			distinct[u.Tmst]++
		}
		return len(distinct)
	})
	const live = 500_000 // the backlog goes without its other copies
	copies := 0
	for tmst := range uint32(live) {
		copies += distinct[tmst]
	}
	b.ReportMetric(float64(copies)/live, "copies/live-reading")
}
