package commands_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/tail"
	"fernmoor.example/reweave/internal/shard/record"
)

// fillFeed has one meter send so many readings, and returns its shard and each node's first file of them.
func (s *site) fillFeed(m meter, readings uint32) (number uint32, paths []string) {
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	for fcnt := range readings {
		s.check(station.Offer(m.report(fcnt), time.Time{}))
		if fcnt%100 == 99 { // so that none is overtaken by a whole window of counters
			s.check(station.Flush(s.ctx))
		}
	}
	number = uint32(record.OfAddr(m.Addr.NwkAddr(), 6))
	for _, n := range s.Nodes() {
		path := filepath.Join(s.Dir.NodeData(n.ID), "feeds", fmt.Sprint(number), "readings", "0000000000000000.packed")
		await.Until(s, "a feed is written", func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() >= 256<<10
		})
		paths = append(paths, path)
	}
	return number, paths
}

func TestReadingsThatEveryFeedHasLostAreRemadeFromTheLog(t *testing.T) {
	s := newSite(t)
	const readings = 12000 // enough for the first blocks to leave memory
	number, paths := s.fillFeed(s.register(1)[0], readings)
	for _, path := range paths {
		s.check(os.WriteFile(path, nil, 0o600))
	}
	came := 0
	s.check(s.admin.Replay(s.oneStep(), &api.Span{Shard: number, To: readings}, func(b *api.ReadingBatch) error {
		came += len(b.Readings)
		return nil
	}))
	if came != readings {
		t.Errorf("%d readings came", came)
	}
}

// loseForGood empties some feeds' files, and first the logs, from which each node would make their readings again.
func (s *site) loseForGood(feeds []string) {
	var logs []string
	for _, n := range s.Nodes() {
		logs = append(logs, must(filepath.Glob(filepath.Join(s.Dir.NodeData(n.ID), "replicas", "log", "*")))...)
	}
	for _, path := range append(logs, feeds...) {
		s.check(os.WriteFile(path, nil, 0o600))
	}
}

func TestTheSameDamageToEveryFeedErasesNoShard(t *testing.T) {
	s := newSite(t)
	const readings = 12000 // enough for the first blocks to leave memory
	m := s.register(1)[0]
	s.run("consumers register billing")
	number, paths := s.fillFeed(m, readings)
	s.loseForGood(paths)
	// A reader meets the damage on each replica in turn.
	reading, stop := context.WithTimeout(s.ctx, 4*time.Second)
	defer stop()
	_ = s.admin.Replay(reading, &api.Span{Shard: number, To: readings}, func(*api.ReadingBatch) error { return nil })
	asking, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	info, err := s.admin.GetMeter(asking, m.eui)
	if err != nil || len(info.Sessions) != 1 || info.Sessions[0].NextFcnt != readings {
		t.Fatalf("the meter is now %v, with the error %v", info, err)
	}

	// The alert says how a consumer goes on.
	var named []string
	await.Until(s, "an alert to name the lost readings", func() bool {
		named = regexp.MustCompile(`readings (\S+), .*consumers skip`).FindStringSubmatch(s.alerts())
		return named != nil
	})
	lost := must(tail.ParseSpan(named[1]))
	s.refused(fmt.Sprintf("consumers skip billing %d:%d-%d", number, lost.To, readings), "only up to 0")
	next := s.skip(named[1]).To // the nodes may still have the last of them in memory
	if next == 0 || next > lost.To {
		t.Fatalf("of %v, it skipped up to %d", lost, next)
	}
	subscribing, done := context.WithCancel(s.ctx)
	defer done()
	err = s.admin.NewSubscription("billing", client.SubscribeOptions{}).Run(subscribing, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			if r.Offset != next {
				return fmt.Errorf("offset %d came in place of %d", r.Offset, next)
			}
			next++
		}
		if next == readings {
			done()
		}
		return nil
	})
	if lost.To >= readings || next != readings {
		t.Errorf("past %v, the subscription came to %d: %v", lost, next, err)
	}
	await.Until(s, "that alert to end", func() bool { return !strings.Contains(s.alerts(), "consumers skip") })
}
