package registry

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestARemovalIsStampedForGoodThoughItsMeterIsUnknown(t *testing.T) {
	for name, meanwhile := range map[string]func(*site){
		"at once":         func(*site) {},
		"after a month":   func(s *site) { s.wait(30 * 24 * time.Hour); s.restart() },
		"after a split":   func(s *site) { s.split() },
		"on disk, split":  func(s *site) { s.wait(48 * time.Hour); s.split(); s.wait(48 * time.Hour) },
		"after a restore": func(s *site) { s.restore(s.backUp()) },
	} {
		t.Run(name, func(t *testing.T) {
			s, euis := newSite(t, levels.Newest), []uint64{1, 2, 3, 4, 5, 6}
			put := func(guard func(eui uint64) *api.Meter) *api.PutMetersResponse {
				var meters []*api.Meter
				for _, eui := range euis {
					meters = append(meters, with(joined(eui, 2), guard(eui)))
				}
				return mustPut(t, s.registry(), meters...)
			}
			refused := func(guard func(uint64) *api.Meter) func(uint64) *api.Meter {
				t.Helper()
				r := put(guard)
				if !slices.Equal(r.RemovedDevEuis, euis) {
					t.Fatalf("an answer from before the removal gives %v", r)
				}
				return func(eui uint64) *api.Meter { return &api.Meter{UnlessErasedAfter: new(r.LastErasures[eui])} }
			}
			removeAll := func() {
				for _, eui := range euis {
					s.remove(eui)
				}
			}
			s.put(joined(1, 1)) // and it has never had the others
			removeAll()
			meanwhile(s)
			second := refused(func(uint64) *api.Meter { return &api.Meter{UnlessRemoved: true} })
			removeAll()
			if r := put(refused(second)); int(r.Added) != len(euis) {
				t.Errorf("an answer from after the last removal gives %v", r)
			}
		})
	}
}

// The put has the later ticket, and is held up before any one of its commands while an unknown meter is removed.
func TestARemovalIsNotUndoneByAPutThatHasAlreadyLooked(t *testing.T) {
	for pauseAt := range int32(10) {
		c, g := newCluster(2)
		removal := func(ticket *commandpb.Ticket) error {
			return removeOrPut(Registry{Shards: g.Shards.Under(ticket, time.Time{})}, 0, 0)
		}
		var commands atomic.Int32
		earlier, slow := c.ticket(), g.Shards
		slow.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			if commands.Add(1) == pauseAt+1 && removal(earlier) != nil {
				if err := removal(c.ticket()); err != nil {
					t.Error(err)
				}
			}
			return c.execute(ctx, number, command)
		}
		_, _ = Registry{Shards: slow.Under(c.ticket(), time.Time{})}.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{with(joined(1, 1), &api.Meter{UnlessRemoved: true})}})
		if info, _ := g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: 1}); commands.Load() > pauseAt && slices.ContainsFunc(info.GetSessions(), isLive) {
			t.Errorf("a removal before command %d leaves %v", pauseAt, info)
		}
	}
}
