//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/tail"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard/record"
)

func hasBytes(path string, least int64) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() >= least
}

// loseFirstReadings empties every replica's first segment of a meter's shard, once that is written, and the log that could make it again.
func (c *cluster) loseFirstReadings(meter uint32) {
	number := record.OfAddr(fleet.Session(meter).Addr.NwkAddr(), len(must(c.admin.Topology(c.t.Context())).Shards))
	var paths []string
	for _, n := range c.nodes {
		path := filepath.Join(n.Data, "feeds", fmt.Sprint(number), "readings", "0000000000000000")
		await.Until(c.t, "a feed to be written", func() bool { // plain, if the node is short of CPU
			return hasBytes(path+".packed", 256<<10) || hasBytes(path, 1<<20)
		})
		paths = append(paths, path, path+".packed")
		paths = append(paths, must(filepath.Glob(filepath.Join(n.Data, "replicas", "log", "*")))...)
	}
	for _, path := range paths {
		check(os.WriteFile(path, nil, 0o600))
	}
}

// awaitLostSpan returns the readings that an alert names as lost.
func (c *cluster) awaitLostSpan() string {
	var named []string
	await.Until(c.t, "an alert to name the lost readings", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), await.Patience)
		defer cancel()
		status, _ := c.admin.GetStatus(ctx, &api.StatusRequest{})
		var alerts []string
		for _, node := range status.GetNodes() {
			alerts = append(alerts, node.Alerts...)
		}
		named = regexp.MustCompile(`readings (\S+), .*consumers skip`).FindStringSubmatch(strings.Join(alerts, "\n"))
		return named != nil
	})
	return named[1]
}

func TestATableAndATopicGoOnPastLostReadings(t *testing.T) {
	t.Parallel()
	const meters, busy = 100, 12000 // so many readings of meter 0 that the first leave memory
	c, db, broker := startCluster(t), startPostgres(t), startKafka(t)
	targets := [][]string{{"postgres", db.url}, {"kafka", broker.ListenAddrs()[0], "--user", "ops"}}
	topic := follow(t, broker.ListenAddrs()) // which fails the test on any repeat
	forwardBoth := func(flags ...string) (kill func()) {
		var running []*localcluster.Process
		for _, target := range targets {
			running = append(running, c.forward(append(target, flags...)...))
		}
		return func() {
			for _, p := range running {
				p.Kill()
			}
		}
	}
	rows := func() int { return db.count("SELECT count(*) FROM reweave_readings") }
	expect := func(want int) {
		t.Helper()
		await.Until(t, fmt.Sprint(want, " readings in each"), func() bool { return rows() >= want && topic.count() >= want })
		if rows() != want || topic.count() != want {
			t.Fatalf("the table has %d readings and the topic %d, want %d", rows(), topic.count(), want)
		}
	}
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	send := func(count, from, to uint32) {
		for fcnt := from; fcnt < to; fcnt++ {
			for meter := range count {
				check(station.Offer(&api.Report{Id: uint64(fcnt*meters + meter), Frame: onAir(meter, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
			}
			if fcnt%100 == 0 || fcnt+1 == to { // so that none is overtaken by a whole window of counters
				check(station.Flush(t.Context()))
			}
		}
	}
	c.register(meters)
	backup := filepath.Join(t.TempDir(), "backup")
	c.reweave("backup", backup)
	kill := forwardBoth()
	send(meters, 1, 2)
	expect(meters)
	kill()
	before := db.count("SELECT count(*) FROM reweave_readings WHERE shard = (SELECT shard FROM reweave_readings WHERE dev_eui = $1)", fleet.EUI(0).String())
	send(1, 2, 2+busy)
	c.loseFirstReadings(0)

	// They wait at the hole, go on with the other shards, and are killed before they confirm all of that.
	kill = forwardBoth()
	span := c.awaitLostSpan()
	send(meters, 2+busy, 3+busy)
	expect(2*meters - before)
	kill()

	named := must(tail.ParseSpan(span))
	lost := named
	for _, target := range targets { // the nodes may still have the last of those readings, so it can pass fewer
		// The printed span begins where that consumer had confirmed. The other may have been killed before it confirmed as much.
		asked := tail.FormatSpan(&api.Span{Shard: named.Shard, From: named.From, To: lost.To})
		span = regexp.MustCompile(`--skip (\S+)\.`).FindStringSubmatch(c.reweave("consumers", "skip", consumerName+"/"+target[0], asked))[1]
		lost = must(tail.ParseSpan(span))
	}
	if lost.To > named.To {
		t.Fatalf("%v is lost, and %v was skipped", named, lost)
	}
	kill = forwardBoth("--skip", span)
	stored := 2*meters + busy - (int(lost.To) - before)
	expect(stored)
	kill()

	// The flag may stay.
	forwardBoth("--skip", span)
	send(meters, 3+busy, 4+busy)
	expect(stored + meters)
	await.Until(t, "all to be confirmed", func() bool { return c.unconfirmed("postgres")+c.unconfirmed("kafka") == 0 })

	// A restore cannot tell skipped readings from deleted ones, which it would deliver again.
	for _, target := range targets {
		restore := append([]string{binary, "restore", backup, filepath.Join(t.TempDir(), "restored"), "--" + target[0]}, target[1:]...)
		refusal, err := exec.CommandContext(t.Context(), restore[0], restore[1:]...).CombinedOutput()
		if err == nil || !strings.Contains(string(refusal), fmt.Sprint("lacks ", int(lost.To)-before, " ")) {
			t.Fatalf("a restore with --%s said: %s", target[0], refusal)
		}
		if said := run(t, append(restore, "--accept-repeats")...); !strings.Contains(said, humanize.Comma(int64(stored+meters))+" later readings") {
			t.Errorf("with --%s and --accept-repeats, it said: %s", target[0], said)
		}
	}
}

func TestSkipAloneGivesUpLostReadingsAndNoSoundOnes(t *testing.T) {
	t.Parallel()
	const sent, mistyped = 12000, 3
	c, db, broker := startCluster(t), startPostgres(t), startKafka(t)
	targets := [][]string{{"postgres", db.url}, {"kafka", broker.ListenAddrs()[0], "--user", "ops"}}
	topic := follow(t, broker.ListenAddrs())
	c.register(1)
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	for fcnt := uint32(1); fcnt <= sent; fcnt++ {
		check(station.Offer(&api.Report{Id: uint64(fcnt), Frame: onAir(0, fcnt), FrequencyHz: 868_100_000, DataRate: 7}, time.Time{}))
		if fcnt%100 == 0 {
			check(station.Flush(t.Context()))
		}
	}
	c.loseFirstReadings(0)
	waiting := c.forward(targets[0]...)
	lost := must(tail.ParseSpan(c.awaitLostSpan()))
	waiting.Kill()

	for _, target := range targets {
		start(t, c.forwardArgs(append(target, "--skip", fmt.Sprintf("%d:%d-%d", lost.Shard, lost.From, lost.To+mistyped))...)...)
	}
	sound := sent - int(lost.To)
	await.Until(t, "the sound readings in each", func() bool {
		return db.count("SELECT count(*) FROM reweave_readings WHERE feed_offset >= $1", lost.To) == sound && topic.count() >= sound
	})
	await.Until(t, "all to be confirmed", func() bool { return c.unconfirmed("postgres")+c.unconfirmed("kafka") == 0 })
}
