package registry

import (
	"context"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

func (c *cluster) ticket() *control.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock++
	return &control.Ticket{Call: c.clock, Clocks: map[uint32]uint64{1: c.clock}}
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
			if err := removeOrPut(Registry{g.Shards.Under(c.ticket())}, join, profile); err != nil {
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
		slow := Registry{control.Shards{Count: 3, Execute: func(ctx context.Context, number int, command *control.Command) (*control.Result, error) {
			mu.Lock()
			passes--
			wait := passes < 0
			mu.Unlock()
			if wait {
				held <- struct{}{}
				<-release
			}
			return c.execute(ctx, number, command)
		}}.Under(c.ticket())}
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
			c.orders = []*Order{NewOrder(1, now, 3), NewOrder(1, now, 3), NewOrder(1, now, 3)}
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

func TestOrderRefusesOnlyWhatItMust(t *testing.T) {
	const shards = remembered / 64 // leaves room for a few commands
	order := NewOrder(1, 100, shards)
	now := uint64(200)
	admits := func(call, began, eui uint64) bool {
		now++
		encoded, err := (&control.Command{Op: &control.Command_Strike{Strike: &control.Meters{DevEuis: []uint64{eui}}},
			Ticket: &control.Ticket{Call: call, Clocks: map[uint32]uint64{1: began}}}).MarshalVT()
		return err == nil && order.Admit(now, encoded) == nil
	}
	for _, c := range []struct {
		what             string
		call, began, eui uint64
		want             bool
	}{
		{"a first call", 1, 150, 7, true},
		{"its repeat", 1, 150, 7, true},
		{"an older call on another meter", 2, 120, 8, true},
		{"an older call on the same meter", 2, 120, 7, false},
		{"a call from before the term", 3, 99, 9, false},
		{"a ticket from another start of the node", 3, 1 << 40, 9, false},
		{"a later call on the same meter", 4, 206, 7, true},
	} {
		if admits(c.call, c.began, c.eui) != c.want {
			t.Errorf("%s: admitted should be %v", c.what, c.want)
		}
	}
	for call := range uint64(20) {
		if !admits(10+call, now+1, 100+call) {
			t.Fatal("a fresh call was refused")
		}
	}
	if admits(2, 120, 7) || len(order.changes) > 8 {
		t.Errorf("with %d changes remembered, a forgotten one was undone", len(order.changes))
	}
}
