//go:build integration

package forward_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

func TestStatusTellsWhatHasGoneWrongAroundTheCluster(t *testing.T) {
	t.Parallel()
	const meters, others = 400, 200
	c, db := startCluster(t), startPostgres(t)
	c.register(meters)
	forwarder := c.forward("postgres", db.url)
	var stations []*client.Station
	for eui := range uint64(4) {
		stations = append(stations, must(client.NewStation(must(c.Issue(pki.StationIdentity(1+eui))), client.StationOptions{})))
		defer stations[eui].Close()
	}
	send := func(count, fcnt uint32) {
		for meter := range count {
			report := &api.Report{Id: uint64(fcnt)<<16 | uint64(meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}
			check(stations[meter%4].Offer(report, time.Time{}))
		}
		for _, station := range stations {
			check(station.Flush(t.Context()))
		}
	}
	awaitStatus := func(want string) {
		t.Helper()
		await.Until(t, "status to say "+want, func() bool {
			time.Sleep(time.Second)
			said, _ := exec.CommandContext(t.Context(), binary, "status", "--credential", c.Dir.Admin()).Output()
			return strings.Contains(string(said), want)
		})
	}
	awaitStatus("healthy")
	send(meters, 1)
	await.Until(t, "the readings", func() bool { return db.stored() == meters })
	awaitStatus("healthy")

	forwarder.Kill()
	send(meters+others, 3)
	stations[0].Close()
	stations[1].Close()
	awaitStatus("33% of readings (400) were lost")
	awaitStatus("20% of reports (200) gave no reading: unknown_meter")
	awaitStatus("2 of the last day's 4 stations are not connected")
	awaitStatus("Consumer ops/postgres has left readings waiting")
	awaitPage(t, c.nodes[0].HTTP, "/metrics", `reweave_consumer_stalled_seconds{consumer="ops/postgres"} 6`)
	if said := c.reweave("status", "--nodes-only"); !strings.HasPrefix(said, "healthy") {
		t.Errorf("of the nodes alone, status says\n%s", said)
	}
}

func TestAForwarderTellsOfItsTargetAndTheCluster(t *testing.T) {
	t.Parallel()
	c, broker, server := startCluster(t), startMosquitto(t), semtechtest.NewNetworkServer(t)
	broker.subscribe(t)
	ofMQTT, ofServer := must(localcluster.FreeAddress()), must(localcluster.FreeAddress())
	c.forward("mqtt", broker.url(), "--http", ofMQTT)
	c.forward("network-server", server.Address(), "--http", ofServer)
	stop := c.load(50, 50)
	awaitPage(t, ofMQTT, "/readyz", "200")
	awaitPage(t, ofServer, "/readyz", "200")
	server.Ignore(1)
	awaitPage(t, ofServer, "/readyz", "503")
	awaitPage(t, ofMQTT, "/metrics", fmt.Sprintf(`reweave_forward_readings_total{consumer="ops/mqtt"} %d`+"\n", stop()))
	broker.Kill()
	awaitPage(t, ofMQTT, "/readyz", "503 the target is failing")
	for _, n := range c.nodes {
		n.Kill()
	}
	awaitPage(t, ofMQTT, "/readyz", "503 cluster: ")
	awaitPage(t, ofMQTT, "/healthz", "200")
}
