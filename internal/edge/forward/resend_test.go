//go:build integration

package forward_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/pki"
)

// air has meters send in turn, 500 readings a second. One gateway hears each clean, except
// that every fifth reaches two, damaged in different places. The last gateway hears only further copies.
type air struct {
	gateways []gateway
	meters   uint32
	mu       sync.Mutex // held while a gateway is away
	sent     atomic.Int64
}

func (a *air) play(stop <-chan struct{}) {
	const atOnce = 10
	for n, ticks := uint32(0), time.Tick(20*time.Millisecond); ; {
		select {
		case <-stop:
			return
		case <-ticks:
		}
		heard, working := make([][]semtechtest.Packet, len(a.gateways)), uint32(len(a.gateways)-1)
		for end := n + atOnce; n < end; n++ {
			sent := onAir(n%a.meters, 1+n/a.meters)
			hear := func(at uint32, frame []byte) {
				heard[at] = append(heard[at], semtechtest.Heard(frame, 0, n*2000, 868.1))
			}
			if n%5 == 0 {
				hear(n%working, damaged(sent, 12, 20))
				hear((n+1)%working, damaged(sent, 34, 42))
				continue
			}
			if hear(n%working, sent); n%5 == 1 {
				hear(working, sent)
			}
		}
		a.mu.Lock()
		for i, g := range a.gateways {
			g.Push(heard[i]...)
		}
		a.mu.Unlock()
		a.sent.Store(int64(n))
	}
}

func (a *air) await(t *testing.T, readings int64) {
	from := a.sent.Load()
	await.Until(t, "more readings", func() bool { return a.sent.Load() >= from+readings })
}

func (a *air) crash(g gateway) {
	a.mu.Lock()
	defer a.mu.Unlock()
	time.Sleep(200 * time.Millisecond) // a killed agent loses what it has yet to write
	g.agent.Kill()
	check(g.agent.Start())
	g.Pull()
}

func spoolOf(g gateway) string { return g.agent.Argv[len(g.agent.Argv)-1] }

// tally counts how often a consumer has had each reading, other than by a replay.
type tally struct{ sent, replayed map[string]int }

func (c *tally) add(eui frame.EUI64, fcnt uint32, replay bool) {
	if c.sent == nil {
		c.sent, c.replayed = map[string]int{}, map[string]int{}
	}
	map[bool]map[string]int{false: c.sent, true: c.replayed}[replay][fmt.Sprint(eui, "/", fcnt)]++
}

// counts gives the different readings, those that came twice with no replay, and those that only a replay brought.
func (c *tally) counts() (distinct, repeats, onlyReplayed int) {
	for _, times := range c.sent {
		repeats += times - 1
	}
	for name := range c.replayed {
		if c.sent[name] == 0 {
			onlyReplayed++
		}
	}
	return len(c.sent) + onlyReplayed, repeats, onlyReplayed
}

func (c *tally) addLines(printed string) {
	for line := range strings.Lines(printed) {
		var r struct {
			DevEUI frame.EUI64 `json:"dev_eui"`
			FCnt   uint32
			Replay bool
		}
		if strings.HasPrefix(line, "{") {
			check(json.Unmarshal([]byte(line), &r))
			c.add(r.DevEUI, r.FCnt, r.Replay)
		}
	}
}

func (c *cluster) resending() *health.Resending {
	said, _ := exec.CommandContext(c.t.Context(), binary, "status", "--json", "--credential", c.Dir.Admin()).Output() // which fails for any problem
	var report struct{ Resending *health.Resending }
	_ = json.Unmarshal(said, &report)
	return report.Resending
}

// Each consumer stops at another point between the backup and the loss, and nobody has the last readings.
func TestNoAcknowledgedReadingIsLostWithEveryDisk(t *testing.T) {
	t.Parallel()
	c, db, kafka, broker, dir := startCluster(t), startPostgres(t), startKafka(t), startMosquitto(t), t.TempDir()
	topic, published := follow(t, kafka.ListenAddrs()), broker.subscribe(t) // the first fails the test on any repeat
	toTable, toTopic, toBroker := []string{"postgres", db.url}, []string{"kafka", kafka.ListenAddrs()[0], "--user", "ops"}, []string{"mqtt", broker.url()}
	var printed tally
	tail := func(flags ...string) (said string) {
		said = c.reweave(append([]string{"tail", "--no-follow", "--cursors", filepath.Join(dir, "cursors")}, flags...)...)
		printed.addLines(said)
		return said
	}
	a := &air{meters: 2000}
	c.register(a.meters)
	table, topicsForwarder, brokersForwarder := c.forward(toTable...), c.forward(toTopic...), c.forward(toBroker...)
	wary, tolerant, server := startReceiver(t), startReceiver(t), semtechtest.NewNetworkServer(t)
	toWary, toServer := []string{"http", wary.URL}, []string{"network-server", server.Address(), "--settle-late", "--gateway-rate", "10000"}
	for _, throughout := range [][]string{toWary, toServer, {"http", tolerant.URL, "--discards-repeats", "--name", consumerName + "/tolerant"}} {
		c.forward(throughout...)
	}
	for eui := range frame.EUI64(4) {
		a.gateways = append(a.gateways, c.startGateway(1+eui, "none"))
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() { defer close(stopped); a.play(stop) }()
	stopAir := sync.OnceFunc(func() { close(stop); <-stopped })
	defer stopAir()

	a.await(t, 3500) // so that the agents can say that they began before the backup
	c.reweave("backup", filepath.Join(dir, "backup"))
	a.await(t, 400)
	check(topicsForwarder.Stop(t.Context()))
	a.await(t, 400)
	tail()
	check(brokersForwarder.Stop(t.Context()))
	a.await(t, 400)
	check(table.Stop(t.Context()))
	a.crash(a.gateways[3]) // which so forgets
	a.await(t, 400)
	for _, n := range c.nodes {
		n.Kill()
		check(os.RemoveAll(n.Data))
	}
	await.Until(t, "an agent to store what it remembers", func() bool {
		_, err := os.Stat(filepath.Join(spoolOf(a.gateways[0]), "acknowledged", "state1"))
		return err == nil
	})
	a.crash(a.gateways[0])

	c.restore(filepath.Join(dir, "backup"), "--postgres", db.url, "--kafka", toTopic[1], "--user", "ops")
	for _, target := range [][]string{toTable, toTopic, toBroker} {
		c.forward(target...)
	}
	a.await(t, 1000)
	stopAir()
	sent := int(a.sent.Load())
	rows := func() (distinct, all int) {
		return db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM reweave_readings"), db.count("SELECT count(*) FROM reweave_readings")
	}
	defer func() {
		distinct, all := rows()
		t.Logf("of %d readings, the table has %d in %d rows, and the topic %d", sent, distinct, all, topic.count())
	}()
	await.Until(t, "every reading in the table and the topic", func() bool {
		distinct, _ := rows()
		return distinct == sent && topic.count() == sent && c.unconfirmed("postgres")+c.unconfirmed("kafka")+c.unconfirmed("mqtt") == 0
	})
	if _, all := rows(); all != sent {
		t.Error("the table has repeats")
	}

	await.Until(t, "the stations' answers", func() bool {
		return len(c.resending().In(health.Done)) == 3 && len(c.resending().In(health.Partial)) == 1
	})
	if partial := c.resending().In(health.Partial)[0]; partial.Station != frame.EUI64(4).String() || partial.WholeFrom.IsZero() {
		t.Errorf("status names %+v", partial)
	}

	if said := tail(); !strings.Contains(said, "add --replay") {
		t.Error("tail says nothing of its readings in doubt")
	}
	tail("--replay")
	if said := tail("--replay"); said != "" {
		t.Error("a second replay prints again")
	}
	await.Until(t, "all but the readings in doubt", func() bool { return c.unconfirmed("http")+c.unconfirmed("network-server") == 0 })
	if wary.mu.Lock(); slices.Max(slices.Collect(maps.Values(wary.arrivals))) > 1 {
		t.Error("a receiver has had a repeat unasked")
	}
	wary.mu.Unlock()
	for _, target := range [][]string{toBroker, toWary, toServer} {
		run(t, c.forwardArgs(append(target, "--replay")...)...)
		if left := c.consumer(target[0]).InDoubt; len(left) > 0 {
			t.Errorf("%s still has %v in doubt", target[0], left)
		}
	}
	await.Until(t, "every reading at the receivers and the network server", func() bool {
		return wary.distinct() == sent && framesAt(server) == sent && tolerant.distinct() == sent && len(c.consumer("tolerant").InDoubt) == 0
	})
	var received tally
	await.Until(t, "every reading at the broker", func() bool {
		received = tally{}
		for _, message := range published() {
			var event struct {
				DeviceInfo struct {
					DevEui frame.EUI64
					Tags   struct{ ReweaveReplay string }
				}
				FCnt uint32
			}
			check(json.Unmarshal(message.Payload, &event))
			received.add(event.DeviceInfo.DevEui, event.FCnt, event.DeviceInfo.Tags.ReweaveReplay != "")
		}
		distinct, _, _ := received.counts()
		return distinct == sent
	})
	for who, had := range map[string]*tally{"tail": &printed, "the broker": &received} {
		if distinct, repeats, onlyReplayed := had.counts(); distinct != sent || repeats > 0 || onlyReplayed == 0 || onlyReplayed > sent-1000 {
			t.Errorf("%s has had %d of %d readings, %d of them only by a replay, and %d repeats", who, distinct, sent, onlyReplayed, repeats)
		}
	}
}

// Another consumer lacks every reading, so those of the table come again too.
func TestATableGetsEachReadingOnceThroughThreeRestores(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	first, second := filepath.Join(dir, "first"), filepath.Join(dir, "second")
	memories, rounds := []*client.Memory{client.NewMemory(1 << 20), client.NewMemory(1 << 20)}, uint32(0)
	// connect has a station send what it is asked for, and then some new rounds.
	connect := func(which int, more uint32) {
		station := must(client.NewStation(must(c.Issue(pki.StationIdentity(uint64(1+which)))), client.StationOptions{Memory: memories[which]}))
		defer station.Close()
		check(station.WaitConnected(t.Context()))
		for n := rounds * meters; n < (rounds+more)*meters; n++ {
			check(station.Offer(&api.Report{Id: uint64(n), Frame: onAir(n%meters, 1+n/meters), FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
		}
		rounds += more
		check(station.Flush(t.Context()))
	}
	store := func() {
		t.Helper()
		defer c.forward("postgres", db.url).Kill()
		await.Until(t, "the feed's end", func() bool { return c.unconfirmed("postgres") == 0 })
		if distinct, all := db.count("SELECT count(DISTINCT (dev_eui, fcnt)) FROM reweave_readings"), db.count("SELECT count(*) FROM reweave_readings"); distinct != int(rounds*meters) || all != distinct {
			t.Fatalf("the table has %d of %d readings, in %d rows", distinct, rounds*meters, all)
		}
	}
	var nodes []*localcluster.Process
	for _, n := range c.nodes {
		nodes = append(nodes, &n.Process)
	}
	loseAndRestore := func(backup string, flags ...string) {
		for _, n := range nodes {
			n.Kill()
		}
		_, nodes = c.restore(backup, append(flags, "--postgres", db.url)...)
	}
	c.register(meters)
	c.reweave("consumers", "register", "stopped")
	store()
	c.reweave("backup", first)
	connect(0, 1)
	connect(1, 1)
	store()
	connect(0, 1)
	connect(1, 1)

	loseAndRestore(first)
	connect(0, 1)
	connect(1, 0)
	store()
	connect(1, 1)

	loseAndRestore(first, "--accept-repeats") // for the gaps in the table's offsets
	connect(0, 0)
	c.reweave("backup", second) // while the other station is away
	connect(0, 1)

	loseAndRestore(second, "--accept-repeats")
	connect(0, 0)
	connect(1, 1)
	store()
	if got := strings.Count(c.reweave("tail", "--no-follow"), `"dev_eui"`); got != int(rounds*meters) {
		t.Errorf("the feeds have %d of %d readings", got, rounds*meters)
	}
}

// Its forwarder began after the backup, and so has had no list of what that leaves in doubt.
func TestAReceiverThatDiscardsRepeatsIsLeftNoDoubtByARestore(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, r, backup := startCluster(t), startReceiver(t), filepath.Join(t.TempDir(), "backup")
	send := func(round int) {
		t.Helper()
		c.sendRound(meters, uint32(round))
		await.Until(t, "a round", func() bool { return r.distinct() == round*meters && c.unconfirmed("http") == 0 })
	}
	c.register(meters)
	c.reweave("consumers", "register", consumerName+"/http")
	c.sendRound(meters, 1)
	c.reweave("backup", backup)
	forwarder := c.forward("http", r.URL, "--discards-repeats")
	send(2)
	check(forwarder.Stop(t.Context()))
	check(forwarder.Start())
	send(3)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.restore(backup, "--accept-repeats")
	send(4)
	await.Until(t, "the end of all doubt", func() bool { return len(c.consumer("http").InDoubt) == 0 })
}
