package registry

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func (c *cluster) ticket() *commandpb.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock++
	return &commandpb.Ticket{Clocks: map[uint32]uint64{1: c.clock}}
}

// removeOrPut removes meter 1 if join is 0, and otherwise puts that session.
func removeOrPut(g Registry, join uint32, profile api.Profile) (err error) {
	if join == 0 {
		_, err = g.RemoveMeters(context.Background(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
		return err
	}
	m := joined(1, join)
	m.Profile = profile
	_, err = g.PutMeters(context.Background(), &api.PutMetersRequest{Meters: []*api.Meter{m}})
	return err
}

// A call is held up before any one of its commands, while a later call runs whole.
func TestACallThatWasHeldUpUndoesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, g := newCluster(3)
		whole := func(join uint32, profile api.Profile) {
			if err := removeOrPut(Registry{Shards: g.Shards.Under(c.ticket(), time.Time{})}, join, profile); err != nil {
				t.Fatal(err)
			}
		}
		joins := rapid.Uint32Range(0, 3)
		for _, join := range rapid.SliceOfN(joins, 0, 3).Draw(t, "history") {
			whole(join, api.Profile_PROFILE_PLAIN)
		}
		var mu sync.Mutex
		var running sync.WaitGroup
		passes, held, release := rapid.IntRange(0, 4).Draw(t, "commands before the pause"), make(chan struct{}, 16), make(chan struct{})
		slow := Registry{Shards: fanout.Shards{Map: shardmap.Even(3), Execute: func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			mu.Lock()
			passes--
			wait := passes < 0
			mu.Unlock()
			if wait {
				held <- struct{}{}
				<-release
			}
			return c.execute(ctx, number, command)
		}}.Under(c.ticket(), time.Time{})}
		late := joins.Draw(t, "the late call")
		running.Go(func() {
			_ = removeOrPut(slow, late, api.Profile_PROFILE_LEAN)
			held <- struct{}{}
		})
		<-held

		later := rapid.SliceOfN(joins, 1, 2).Draw(t, "the later calls")
		for _, join := range later {
			whole(join, api.Profile_PROFILE_STRONG)
		}
		if rapid.Bool().Draw(t, "new leaders") {
			now := c.ticket().Clocks[1]
			c.mu.Lock()
			c.orders = []*Order{NewOrder(1, now), NewOrder(1, now), NewOrder(1, now)}
			c.mu.Unlock()
		}
		current := func() *api.MeterInfo {
			info, _ := g.GetMeter(context.Background(), &api.GetMeterRequest{DevEui: 1})
			return &api.MeterInfo{Sessions: slices.DeleteFunc(info.GetSessions(), func(s *api.SessionInfo) bool {
				return s.State != api.SessionState_SESSION_STATE_CURRENT || s.Profile != api.Profile_PROFILE_STRONG && later[len(later)-1] != 0
			})}
		}
		before := current()
		close(release)
		running.Wait()
		if after := current(); !proto.Equal(before, after) {
			t.Fatalf("the later calls left %v, and now there is %v", before, after)
		}
	})
}

func admits(order *Order, now, reading time.Duration, euis ...uint64) bool {
	encoded, err := (&commandpb.Command{Op: &commandpb.Command_Strike{Strike: &commandpb.Meters{DevEuis: euis}},
		Ticket: &commandpb.Ticket{Clocks: map[uint32]uint64{1: uint64(reading)}}}).MarshalVT()
	return err == nil && order.Admit(uint64(now), encoded) == nil
}

func TestOrderRefusesOnlyWhatItMust(t *testing.T) {
	order := NewOrder(1, 100)
	for _, c := range []struct {
		what    string
		reading time.Duration
		eui     uint64
		want    bool
	}{
		{"a first call", 150, 7, true},
		{"its repeat", 150, 7, true},
		{"an older call on another meter", 120, 8, true},
		{"an older call on the same meter", 120, 7, false},
		{"a call from before the term", 99, 9, false},
		{"a ticket from another start of the node", 1 << 40, 9, false},
		{"a later call on the same meter", 151, 7, true},
	} {
		if admits(order, 200, c.reading, c.eui) != c.want {
			t.Errorf("%s: admitted should be %v", c.what, c.want)
		}
	}
}

// Calls come every 10 ms for five minutes, and take up to 15 s once the queue has built up.
func TestALongSlowImportIsNeverRefusedAndThenForgotten(t *testing.T) {
	order, random := NewOrder(1, 0), rand.New(rand.NewPCG(1, 2))
	now, euis, most := time.Duration(0), make([]uint64, 20), 0
	for ; now < 5*time.Minute; now += 10 * time.Millisecond {
		for i := range euis {
			euis[i] = uint64(now) + uint64(i)
		}
		if age := time.Duration(random.Float64() * float64(min(now, 15*time.Second))); !admits(order, now, now-age, euis...) {
			t.Fatalf("at %v, a call that took %v was refused", now, age)
		}
		order.Forget(uint64(now))
		most = max(most, order.young.remembered()+order.old.remembered())
	}
	for range 3 {
		now += 2 * time.Minute
		order.Forget(uint64(now))
	}
	if left := order.young.remembered() + order.old.remembered(); most > 130_000 || left > alwaysRemembered {
		t.Errorf("of 600,000 meters, %d were remembered at once, and %d still are", most, left)
	}
	if admits(order, now, time.Minute, euis[0]) || !admits(order, now, now, euis[0]) {
		t.Error("after forgetting, only a new ticket should be good")
	}
}

func TestLongListsAreOrderedJustAsSingleMetersAre(t *testing.T) {
	var refused, tangled int
	for seed := range uint64(20) {
		order, random, last := NewOrder(1, 0), rand.New(rand.NewPCG(seed, 0)), map[uint64]time.Duration{}
		for now := time.Duration(200); now < 500; now++ {
			reading, from, span := now-time.Duration(random.Uint64N(2+10*seed)), random.Uint64N(1<<17), uint64(1)<<(7+random.IntN(20))
			euis := make([]uint64, 1+random.IntN(3*longList))
			for i := range euis {
				euis[i] = from + random.Uint64N(span)
			}
			want := !slices.ContainsFunc(euis, func(eui uint64) bool { return last[eui] > reading })
			if admits(order, now, reading, euis...) != want {
				t.Fatalf("seed %d: the call at %d should be admitted: %t", seed, now, want)
			} else if !want {
				refused++
				continue
			}
			for _, eui := range euis {
				last[eui] = reading
			}
		}
		if order.young.tangled {
			tangled++
		}
	}
	if refused < 100 || tangled == 0 || tangled == 20 {
		t.Errorf("%d calls were refused, and %d orders gave up their lists, which shows too little", refused, tangled)
	}
}
