package formats

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/node/server"
)

// From v3 on, a stored cluster once had these meters, with the counters below nextCounter used.
// All that is left of them is in the archives, of which each has over a block.
func buriedSessions() (all []session) {
	for number := range 900 {
		all = append(all, newSession(10, number, 0))
	}
	return all
}

// hastily runs the nodes in this process during some steps, since a real one takes days to archive a session.
func (s *site) hastily(steps func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var nodes sync.WaitGroup
	for _, n := range s.Nodes() {
		s.check(n.Stop(ctx))
		nodes.Go(func() {
			if err := server.Run(ctx, server.Config{
				Credential: s.nodeCredential(n.ID), Listen: n.Address, Logger: slog.New(slog.DiscardHandler),
				Settings: node.Settings{Dir: n.Data, StationRate: 1, Retention: time.Hour, DeadAfter: time.Hour, Pulse: 20 * time.Millisecond},
				Sweeping: leader.Sweeping{After: time.Millisecond, Sweep: 20 * time.Millisecond, ArchiveAt: 1},
			}); err != nil {
				s.Error(err)
			}
		})
	}
	defer nodes.Wait()
	defer stop()
	steps()
}

func (s *site) bury() {
	var meters []*api.Meter
	var euis []uint64
	for i, one := range buriedSessions() {
		meters, euis = append(meters, one.meter()), append(euis, one.eui)
		meters[i].NextFcnt, meters[i].Handover = nextCounter, true // or its unused counters would keep its row for a week
	}
	must(s.admin.PutMeters(s.ctx, meters...))
	must(s.admin.RemoveMeters(s.ctx, euis...))
	for _, eui := range euis {
		await.Until(s, "a removed meter is forgotten", func() bool {
			_, err := s.admin.GetMeter(s.ctx, eui)
			return status.Code(err) == codes.NotFound
		})
	}
}

// reviveBuried registers the buried meters as new ones, and has each send a used counter and the next. It returns the next readings.
func (s *site) reviveBuried() map[string]bool {
	s.put(buriedSessions()...)
	want := map[string]bool{}
	var used, fresh []*api.Report
	for _, one := range buriedSessions() {
		used, fresh = append(used, one.report(nextCounter-1)), append(fresh, one.report(nextCounter))
		want[string(one.payload(nextCounter))] = true
	}
	s.offer(used...)
	s.offer(fresh...)
	return want
}

func TestArchivedCountersStayClosed(t *testing.T) {
	atEachLevel(t, func(t *testing.T, golden string, s *site) {
		if !hasLaterMeters(golden) {
			t.Skip("that release had no archive")
		}
		s.wantNewReadings(s.storedTotals(), s.reviveBuried())
	})
}
