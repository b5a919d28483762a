package commands_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestMetersThatHaveJoinedOftenDoNotStopTheirShard(t *testing.T) {
	s := newSite(t)
	// All these sessions are at addresses of one shard.
	var crowd []*api.Meter
	for number := 2; len(crowd) < 800; number++ {
		if m := newMeter(number, 0); shard.OfAddr(m.Addr.NwkAddr(), 6) == 0 {
			m.eui = 2
			crowd = append(crowd, m.joined())
		}
	}
	must(s.admin.PutMeters(s.ctx, crowd...))
	for _, session := range must(s.admin.GetMeter(s.ctx, 2)).Sessions[:len(crowd)-1] {
		if session.State != api.SessionState_SESSION_STATE_SUPERSEDED {
			t.Fatalf("an earlier session is %v", session)
		}
	}
	if removed := must(s.admin.RemoveMeters(s.ctx, 2, 2)); removed != 1 {
		t.Fatalf("%d were removed", removed)
	}
}

func TestTheSameDamageToEveryFeedErasesNoShard(t *testing.T) {
	s := newSite(t)
	const readings = 12000 // enough for the first blocks to leave memory
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	for fcnt := range uint32(readings) {
		s.check(station.Offer(m.report(fcnt), time.Time{}))
		if fcnt%100 == 99 { // so that none is overtaken by a whole window of counters
			s.check(station.Flush(s.ctx))
		}
	}
	number := shard.OfAddr(m.Addr.NwkAddr(), 6)
	for _, n := range s.Nodes() {
		path := filepath.Join(s.Dir.NodeData(n.ID), "feeds", fmt.Sprint(number), "readings", "0000000000000000.packed")
		await.Until(s, "a feed is written", func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() >= 256<<10
		})
		s.check(os.WriteFile(path, nil, 0o600))
	}
	// A reader meets the damage on each replica in turn.
	reading, stop := context.WithTimeout(s.ctx, 4*time.Second)
	defer stop()
	_ = s.admin.Replay(reading, &api.Span{Shard: uint32(number), To: readings}, func(*api.ReadingBatch) error { return nil })
	asking, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	info, err := s.admin.GetMeter(asking, m.eui)
	if err != nil || len(info.Sessions) != 1 || info.Sessions[0].NextFcnt != readings {
		t.Fatalf("the meter is now %v, with the error %v", info, err)
	}
}
