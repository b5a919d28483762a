package registry

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/verify"
)

// cluster is shards in memory, which stop answering after `left` commands.
type cluster struct {
	mu              sync.Mutex
	states          []*shard.State
	leaders         []*leader.Alone
	orders          []*Order
	archives, colds []*archive.Archive
	gatherers       []func(*retry.Round) error
	newest          lastRecord // of any shard's readings
	clock           uint64
	now             time.Duration
	level           levels.Level
	left            int
	failure         error
}

func newCluster(shards int) (*cluster, Registry) { return newClusterAt(levels.Newest, shards) }

func newClusterAt(level levels.Level, shards int) (*cluster, Registry) {
	c := &cluster{level: level, left: -1, failure: errors.New("no leader")}
	for range shards {
		state := shard.New(frame.Default(), &c.newest, noFeed{})
		c.states, c.leaders = append(c.states, state), append(c.leaders, c.elect(state))
		c.orders = append(c.orders, NewOrder(1, 0))
		c.archives = append(c.archives, archive.New(nil, ""))
		state.ArchiveInto(c.archives[len(c.archives)-1])
		c.colds = append(c.colds, archive.NewMap(nil, ""))
		shard.ChillInto(state, c.colds[len(c.colds)-1])
		c.leaders[len(c.leaders)-1].Raise(level)
	}
	return c, Registry{Shards: fanout.Shards{Map: shardmap.Even(shards), Execute: c.execute}}
}

type lastRecord []byte

func (l *lastRecord) Append(record []byte) { *l = append((*l)[:0], record...) }

func (c *cluster) elect(state *shard.State) *leader.Alone {
	return leader.NewAlone(state, c.now, c.now, leader.Settings{Budget: verify.NewBudget(0, 1000), MaxHeld: 100})
}

func (c *cluster) execute(_ context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left == 0 {
		return nil, c.failure
	}
	c.left--
	if c.level.Has(levels.ShortImports) {
		command = command.Pack()
	}
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	if inquiry := c.leaders[number].Inquire(encoded); inquiry != nil {
		encoded, err = inquiry.Answer(c.archives[number])
		if err != nil {
			return nil, err
		}
	}
	c.clock++
	if refusal := c.orders[number].Admit(c.clock, encoded); refusal != nil {
		return nil, errors.New(refusal.Error)
	}
	c.leaders[number].Execute(1, encoded)
	out, err := c.run(number)
	if err != nil {
		return nil, err
	}
	result := out.Answers[0].Result
	return result, status.Error(codes.Code(result.Code), result.Error)
}

func joined(eui uint64, join uint32) *api.Meter {
	return &api.Meter{DevEui: eui, DevAddr: uint32(eui)<<12 | join, NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16)}
}

func TestRepeatingACallThatFailedHalfwayCompletesIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, g := newCluster(3)
		twice := func(t *rapid.T, call func() error) {
			c.left = rapid.IntRange(0, 6).Draw(t, "commands before the failure")
			_ = call()
			c.left = -1
			if call() != nil {
				t.Fatal("the repeat failed")
			}
		}
		var joins uint32
		var current *api.Meter
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				before, registered := joins, current != nil
				joins += uint32(rapid.IntRange(1, 3).Draw(t, "sessions in the call"))
				twice(t, func() error {
					var sessions []*api.Meter
					for join := before + 1; join <= joins; join++ {
						current = joined(1, join)
						sessions = append(sessions, current)
					}
					if !registered { // otherwise it keeps its profile
						sessions[0].Profile = api.Profile_PROFILE_STRONG
					}
					_, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: sessions})
					return err
				})
			},
			"remove": func(t *rapid.T) {
				current = nil
				twice(t, func() error {
					_, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1}})
					return err
				})
			},
			"": func(t *rapid.T) {
				info, _ := g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: 1})
				if len(info.GetSessions()) != int(joins) {
					t.Fatalf("after %d joins: %v", joins, info)
				}
				for _, s := range info.GetSessions() {
					isCurrent := current != nil && s.DevAddr == current.DevAddr
					if (s.State == api.SessionState_SESSION_STATE_CURRENT) != isCurrent || s.Profile != api.Profile_PROFILE_STRONG ||
						current == nil && s.State != api.SessionState_SESSION_STATE_ENDED {
						t.Fatalf("the current session should be %v: %v", current, info)
					}
				}
			},
		})
	})
}

func TestTheLargestCallFitsOneShard(t *testing.T) {
	c, g := newCluster(1)
	var euis []uint64
	for join := range uint32(2) {
		request := &api.PutMetersRequest{}
		euis = nil
		for eui := range uint64(api.MaxMetersPerCall) {
			request.Meters, euis = append(request.Meters, joined(eui, join)), append(euis, eui)
		}
		if r, err := g.PutMeters(t.Context(), request); err != nil || [2]uint32{r.Added, r.Rekeyed}[join] != api.MaxMetersPerCall {
			t.Fatalf("join %d: %v, %v", join, r, err)
		}
	}
	r, err := g.RemoveMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: euis})
	if left := c.states[0].Totals().Sessions; err != nil || r.Removed != api.MaxMetersPerCall || left != 0 {
		t.Fatalf("%v, %v, and %d sessions are left", r, err, left)
	}
}
