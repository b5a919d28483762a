package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// hesitant aborts two calls in three, each after it has changed a part of the meters.
type hesitant struct {
	api.UnimplementedAdminServer
	calls atomic.Int32
}

func (h *hesitant) GetTicket(context.Context, *api.GetTicketRequest) (*api.Ticket, error) {
	return &api.Ticket{}, nil
}

func (h *hesitant) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if h.calls.Add(1)%3 != 0 {
		return nil, must(status.New(codes.Aborted, "late").WithDetails(&api.PutMetersResponse{Added: 2, Rekeyed: 1})).Err()
	}
	return &api.PutMetersResponse{Added: 1, Known: 8}, nil
}

func (h *hesitant) RemoveMeters(context.Context, *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if h.calls.Add(1)%3 != 0 {
		return nil, must(status.New(codes.Aborted, "late").WithDetails(&api.RemoveMetersResponse{Removed: 1})).Err()
	}
	return &api.RemoveMetersResponse{Removed: 1}, nil
}

// adminOf returns a client that is given the first of some nodes, which share one service and name each other.
func adminOf(t *testing.T, service api.AdminServer, patience time.Duration, identities ...string) *Client {
	feed := &fakeFeed{topology: &api.Topology{Version: 1}}
	for _, identity := range identities {
		node := newFakeNode(t)
		feed.topology.Nodes = append(feed.topology.Nodes, &api.Node{Address: node.address()})
		defer node.serveGRPCAs(identity, func(s *grpc.Server) {
			api.RegisterAdminServer(s, service)
			api.RegisterFeedServer(s, feed)
		})
	}
	c := must(New(credentialFor("admin:a"), Options{Servers: []string{feed.topology.Nodes[0].Address}, Patience: patience}))
	t.Cleanup(c.Close)
	return c
}

func TestNoKeysGoToANodeOnItsOwnWord(t *testing.T) {
	service := new(hesitant)
	c := adminOf(t, service, time.Second, "node:4", "node:4") // it poses as its own second opinion
	if _, err := c.PutMeters(deadline(t), &api.Meter{}); err == nil || service.calls.Load() > 0 {
		t.Errorf("it was sent keys %d times: %v", service.calls.Load(), err)
	}
}

func (h *hesitant) ConfigureMeters(context.Context, *api.PutMetersRequest) (*api.ConfigureMetersResponse, error) {
	h.calls.Add(1)
	return &api.ConfigureMetersResponse{}, nil
}

func TestOnlyCallsWithKeysNeedASecondNode(t *testing.T) {
	key := make([]byte, 16)
	for name, send := range map[string]func(*Client, *api.Meter) error{
		"disable": func(c *Client, m *api.Meter) error {
			_, err := c.DisableDevices(deadline(t), []uint64{1}, map[uint64][]*api.Meter{1: {m}})
			return err
		},
		"configure": func(c *Client, m *api.Meter) error {
			_, err := c.ConfigureMeters(deadline(t), slices.Values([]*api.Meter{{}, m}))
			return err
		},
	} {
		service := new(hesitant)
		lone := adminOf(t, service, time.Millisecond, "node:4")
		for _, m := range []*api.Meter{{NwkSKey: key}, {AppSKey: key}} {
			if err := send(lone, m); err == nil || service.calls.Load() > 0 {
				t.Errorf("%s: a lone node was sent keys %d times: %v", name, service.calls.Load(), err)
			}
		}
		check(t, send(adminOf(t, service, DefaultPatience, "node:4"), &api.Meter{}))
		check(t, send(adminOf(t, service, DefaultPatience, "node:1", "node:2"), &api.Meter{NwkSKey: key}))
	}
}

func TestWhatAbortedTriesDidIsCounted(t *testing.T) {
	c := adminOf(t, new(hesitant), DefaultPatience, "node:1", "node:2")
	if r := must(c.PutMeters(deadline(t), &api.Meter{})); r.Added != 5 || r.Rekeyed != 2 || r.Known != 2 {
		t.Errorf("the totals are %v", r)
	}
	if removed := must(c.RemoveMeters(deadline(t), 1, 2, 3)); removed != 3 {
		t.Errorf("%d were removed", removed)
	}
}

// leaderless stores its first call's meter, and then finds that a shard has no leader.
type leaderless struct{ hesitant }

func (l *leaderless) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if l.calls.Add(1) == 1 {
		return nil, must(status.New(codes.Unavailable, "no leader").WithDetails(&api.PutMetersResponse{Added: 1})).Err()
	}
	return &api.PutMetersResponse{Known: 1}, nil
}

func TestWhatAnUnavailableNodeDidIsCounted(t *testing.T) {
	if r := must(adminOf(t, new(leaderless), DefaultPatience, "node:1", "node:2").PutMeters(deadline(t), &api.Meter{})); r.Added != 1 || r.Known != 0 {
		t.Errorf("the totals are %v", r)
	}
}

// splitting aborts calls for as long as it has shards to split, and splits one for each.
type splitting struct {
	hesitant
	client atomic.Pointer[Client]
}

func (s *splitting) EraseMeters(context.Context, *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	const splits = 12
	call := s.calls.Add(1)
	if call > splits {
		return &api.RemoveMetersResponse{}, nil
	}
	s.client.Load().learn(&api.Topology{Version: uint64(1 + call), Shards: slices.Repeat([]*api.Placement{{}}, int(call))})
	return nil, status.Error(codes.Aborted, "a shard has just been split")
}

func TestACallIsRepeatedForAsLongAsShardsSplit(t *testing.T) {
	service := new(splitting)
	c := adminOf(t, service, time.Nanosecond, "node:1")
	service.client.Store(c)
	if _, err := c.EraseMeters(deadline(t), 1); err != nil {
		t.Error(err)
	}
}
