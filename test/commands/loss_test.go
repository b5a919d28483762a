package commands_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func (s *site) lose(meanwhile func()) {
	s.Helper()
	s.loseAndWait(meanwhile)
	s.open()
}

// loseAndWait makes the cluster forget what it acknowledges while meanwhile runs: node
// 1 misses that, and then is the only survivor. The others come back empty.
func (s *site) loseAndWait(meanwhile func()) {
	s.Helper()
	s.awaitEqualLogs()
	s.check(s.Node(1).Stop(s.ctx))
	meanwhile()
	s.Node(2).Kill()
	s.Node(3).Kill()
	s.check(s.Node(1).Start())
	await.Until(s, "every group to be restarted", func() bool {
		said, _ := s.command("cluster accept-loss 0 1 2 3 4 5 6 --yes").CombinedOutput()
		return bytes.Contains(said, []byte("Restarted 7 of 7"))
	})
	await.Until(s, "node 1 to be the only voter", func() bool {
		status, err := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		return err == nil && !slices.ContainsFunc(status.Nodes[0].Replicas, func(r *api.ReplicaStatus) bool { return len(r.Voters) != 1 })
	})
	s.readmit(2, 3)
	s.check(s.WaitReady(s.ctx))
}

func (s *site) awaitEqualLogs() {
	s.Helper()
	await.Until(s, "three voters with the same log", func() bool {
		status, err := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		alike := map[[2]uint64]int{}
		for _, node := range status.GetNodes() {
			for _, r := range node.Replicas {
				if len(r.Voters) == 3 {
					alike[[2]uint64{uint64(r.Group), r.LastIndex}]++
				}
			}
		}
		return err == nil && slices.Equal(slices.Collect(maps.Values(alike)), slices.Repeat([]int{3}, 7))
	})
}

// counters tells how many lines have each counter, as in "map[0:30 1:30]".
func counters(lines []line) string {
	counts := map[uint32]int{}
	for _, l := range lines {
		counts[l.FCnt]++
	}
	return fmt.Sprint(counts)
}

func TestNoConsumerSkipsWhatComesAfterAnAcceptedLoss(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("consumers register keeper")
	var running, doubted atomic.Int64
	go func() {
		_ = s.admin.NewSubscription("running", client.SubscribeOptions{}).Run(s.ctx, func(b *api.ReadingBatch) error {
			running.Add(int64(len(b.Readings)))
			return nil
		})
	}()
	go func() {
		_ = s.admin.NewSubscription("doubter", client.SubscribeOptions{ManualConfirm: true}).Run(s.ctx, func(b *api.ReadingBatch) error {
			doubted.Add(int64(len(b.Readings)))
			return nil
		})
	}()
	judged := map[string]bool{}
	resent := func(l line) (again bool) { // a report has a verdict for each time that it was stored
		if report := fmt.Sprint(l.DevEUI, l.FCnt); l.Station != "" {
			again, judged[report] = judged[report], true
		}
		return again
	}
	expect := func(command, want string) {
		t.Helper()
		var got []line
		await.Until(s, command, func() bool { // a replica may be a moment behind
			got = append(got, slices.DeleteFunc(s.lines("tail --no-follow "+command), resent)...)
			return len(got) >= 30*strings.Count(want, ":")
		})
		if counters(got) != want {
			t.Fatalf("tail %s gave the counters %s, want %s", command, counters(got), want)
		}
	}
	send := func(want string, fcnts ...uint32) {
		t.Helper()
		for _, fcnt := range fcnts {
			s.transmit(station, fcnt, fleet...)
		}
		expect("--cursors readings.json", want)
		expect("--cursors verdicts.json --audit", want)
		await.Until(s, "the running subscription", func() bool { return running.Load() == 30*int64(slices.Max(fcnts)+1) })
	}
	saved := func() string { return string(must(os.ReadFile(filepath.Join(s.work, "readings.json")))) }

	send("map[0:30]", 0)
	await.Until(s, "the doubter", func() bool { return doubted.Load() == 30 })
	s.lose(func() { send("map[1:30]", 1) })
	stale := saved()
	send("map[2:30 3:30]", 2, 3)

	// A confirmation of the lost readings covers none of the new ones.
	var place struct{ Cursors client.Cursors }
	s.check(json.Unmarshal([]byte(stale), &place))
	s.check(s.admin.Confirm(s.ctx, "keeper", place.Cursors))
	s.refused("consumers remove keeper", "60 readings unconfirmed")

	s.lose(func() { send("map[4:30]", 4) })
	send("map[5:30 6:30]", 5, 6)
	s.write("stale.json", stale)
	expect("--cursors stale.json", "map[2:30 3:30 5:30 6:30]")
	expect("--cursors new.json", "map[0:30 2:30 3:30 5:30 6:30]")
	expect("--subscription keeper", "map[2:30 3:30 5:30 6:30]")

	// The doubter has confirmed nothing. Whatever it was not sent lies in its spans.
	rest := len(s.lines("tail --no-follow --subscription doubter"))
	for _, span := range must(s.admin.GetConsumer(s.ctx, "doubter")).InDoubt {
		count := 0
		s.check(s.admin.Replay(s.ctx, span, func(b *api.ReadingBatch) error {
			count += len(b.Readings)
			return nil
		}))
		rest += count
		if uint64(count) != span.To-span.From {
			t.Errorf("the span %v has %d readings", span, count)
		}
	}
	if rest != 150 {
		t.Errorf("%d readings were sent or in doubt, want 150", rest)
	}
}
