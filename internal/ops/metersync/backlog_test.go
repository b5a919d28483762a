package metersync_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
	"fernmoor.example/reweave/internal/shard/record"
)

// follow runs a syncer in a bubble, and returns once it has nothing more to do for now.
func (a altered) follow(t *testing.T) {
	s := a.syncer(t.TempDir(), "a", "b")
	s.Server, s.Registry = a, a
	go func() { _ = s.Run(t.Context()) }()
	pass(time.Second)
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// recordJoins returns the joins whose sessions are put for each meter, in their order.
func (d *direct) recordJoins() func(number int) []int {
	joins, keep := map[int][]int{}, d.each
	d.each = func(m *api.Meter) {
		number := int(uint32(m.DevEui))
		keep(m)
		joins[number] = append(joins[number], int(m.DevAddr-uint32(meter{number: number}.session(0).Addr))>>21)
	}
	return func(number int) []int {
		d.mu.Lock()
		defer d.mu.Unlock()
		return slices.Compact(slices.Clone(joins[number]))
	}
}

// stall has the server take until the end of the test to answer a question that is chosen, or until release.
func (d *direct) stall(t *testing.T, chosen func(number int, ofRound bool) bool) (release func()) {
	stalled, release := context.WithCancel(t.Context())
	d.answered = func(device metersync.Device) error {
		if chosen(must(strconv.Atoi(device.ID)), device.Listed != nil) {
			<-stalled.Done()
		}
		return nil
	}
	return release
}

func TestEverySessionOfAnOutageIsStoredInItsOrder(t *testing.T) {
	const joining = 700
	for _, roundWaits := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var down atomic.Bool
			a := altered{direct: newDirect(2 * joining), put: func(meters []*api.Meter) (*api.PutMetersResponse, error) {
				if down.Load() {
					return nil, status.Error(codes.Unavailable, "no leader")
				}
				seen := map[uint64]bool{}
				for _, m := range meters {
					if seen[m.DevEui] {
						t.Errorf("one call has two answers about meter %x, so their keys are not compared", m.DevEui)
					}
					seen[m.DevEui] = true
				}
				return nil, nil
			}}
			joinsOf := a.recordJoins()
			a.follow(t)
			if down.Store(true); roundWaits {
				a.events <- metersync.Device{}
				pass(time.Minute)
			}
			for join := 2; join <= 4; join++ {
				for number := range joining {
					a.join(number, join)
				}
				pass(time.Minute)
			}
			down.Store(false)
			pass(time.Minute)
			for number := range joining {
				if got := joinsOf(number); !slices.Equal(got, []int{1, 2, 3, 4}) {
					t.Fatalf("with a round waiting (%t), meter %d got the sessions %v", roundWaits, number, got)
				}
			}
		})
	}
}

// restartInOutage stops a syncer whose cluster is down, after some changes at the server, and starts another with its state.
func (a altered) restartInOutage(t *testing.T, whileDown, whileStopped func()) {
	dir, cutOff := t.TempDir(), a
	var down atomic.Bool
	cutOff.put = func([]*api.Meter) (*api.PutMetersResponse, error) {
		if down.Load() {
			return nil, status.Error(codes.Unavailable, "no leader")
		}
		return nil, nil
	}
	ctx, stop := context.WithCancel(t.Context())
	first := a.syncer(dir, "a", "b")
	first.Server, first.Registry = a, cutOff
	go func() { _ = first.Run(ctx) }()
	pass(time.Second)
	down.Store(true)
	whileDown()
	stop()
	pass(time.Second)
	whileStopped()
	second := a.syncer(dir, "a", "b")
	second.Server, second.Registry = a, a
	go func() { _ = second.Run(t.Context()) }()
	pass(time.Minute)
}

func TestARestartKeepsTheSessionsThatARoundHasFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := altered{direct: newDirect(40)}
		var unannounced atomic.Bool
		a.device = func(id string, found *meterlist.Device) {
			if id == "2" && unannounced.Load() {
				found.Current.Addr, found.Current.NwkSKey, found.Current.AppSKey = meter{number: 2}.text(2)
			}
		}
		joinsOf := a.recordJoins()
		a.restartInOutage(t, func() {
			unannounced.Store(true)
			pass(2 * time.Hour)
			unannounced.Store(false)
			a.join(2, 3)
			pass(time.Minute)
		}, func() {})
		if !slices.Equal(joinsOf(2), []int{1, 2, 3}) {
			t.Errorf("it got the sessions %v", joinsOf(2))
		}
	})
}

func TestEachAnswerNamesTheSavedSessionsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := altered{direct: newDirect(40)}
		var ids []uint64
		keep := a.each
		a.restartInOutage(t, func() {
			for join := 2; join <= 3; join++ {
				a.join(2, join)
				pass(time.Minute)
			}
		}, func() {
			a.change(2, func(m *meter) { m.current = 4 })
			a.each = func(m *api.Meter) {
				keep(m)
				if id := record.SessionID(m); m.DevEui == (meter{number: 2}).eui() && !slices.Contains(ids, id) {
					if !slices.Equal(m.LaterThan, ids) {
						t.Errorf("the session after %x is said to follow %x", ids, m.LaterThan)
					}
					ids = append(ids, id)
				}
			}
		})
		if len(ids) != 3 {
			t.Errorf("%d sessions were put", len(ids))
		}
	})
}

func TestAJoinDoesNotDisplaceWhatARoundHasJustSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := altered{direct: newDirect(40)}
		joinsOf := a.recordJoins()
		release := a.stall(t, func(number int, _ bool) bool { return number == 5 })
		a.follow(t)
		a.join(3, 2)
		pass(time.Millisecond)
		release()
		if pass(time.Minute); !slices.Equal(joinsOf(3), []int{1, 2}) {
			t.Errorf("it got the sessions %v", joinsOf(3))
		}
	})
}

func TestASlowDeviceThatReturnsHoldsUpNoJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, removed := altered{direct: newDirect(40)}, meter{number: 3}.eui()
		a.put = func(meters []*api.Meter) (*api.PutMetersResponse, error) {
			if slices.ContainsFunc(meters, func(m *api.Meter) bool { return m.DevEui == removed && m.UnlessRemoved }) {
				return &api.PutMetersResponse{RemovedDevEuis: []uint64{removed}}, nil
			}
			return nil, nil
		}
		release := a.stall(t, func(number int, ofRound bool) bool { return number == 3 && !ofRound })
		a.follow(t)
		a.join(4, 2)
		if pass(time.Millisecond); !a.has(4, 2) || a.has(3, 1) {
			t.Errorf("the join is stored: %t, and the removed meter: %t", a.has(4, 2), a.has(3, 1))
		}
		release()
		if pass(time.Second); !a.has(3, 1) {
			t.Error("the meter has not returned")
		}
	})
}

func TestManySlowDevicesStopNeitherJoinsNorTheRound(t *testing.T) {
	const slow, size = 40, 100
	synctest.Test(t, func(t *testing.T) {
		a := altered{direct: newDirect(size)}
		release := a.stall(t, func(number int, _ bool) bool { return number < slow })
		a.follow(t)
		for number := range slow + 1 {
			a.join(number, 2)
		}
		if pass(3 * time.Second); !a.has(slow, 2) {
			t.Error("the join waits")
		}
		if pass(10 * time.Second); !a.has(size-1, 1) {
			t.Error("the round waits")
		}
		release()
		pass(time.Second)
		for number := range slow {
			if !a.has(number, 2) {
				t.Errorf("slow device %d is not stored", number)
			}
		}
	})
}

func TestARoundEndsOnlyWhenItsSlowDevicesAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDirect(40)
		time.AfterFunc(time.Minute, d.stall(t, func(number int, _ bool) bool { return number == 3 }))
		s, counted := d.syncer(t.TempDir(), "a", "b"), 0
		s.BeginRound = func(context.Context) (func(int) error, error) {
			return func(sessions int) error { counted = sessions; return nil }, nil
		}
		if err := s.Once(t.Context()); err != nil || !d.has(3, 1) || counted != 40 {
			t.Errorf("%d sessions were counted: %v", counted, err)
		}
	})
}
