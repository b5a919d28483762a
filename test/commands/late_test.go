package commands_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
)

// Each request is sent long after its ticket was taken, as if it had lain in a
// paused node's socket.
func TestALateCallUndoesNoLaterOne(t *testing.T) {
	s := newSite(t)
	conn := must(grpc.NewClient("passthrough:///"+s.Node(1).Address, grpc.WithTransportCredentials(credentials.NewTLS(s.Admin.ClientTLS()))))
	defer conn.Close()
	direct := api.NewAdminClient(conn)
	ticket := func() []byte { return must(direct.GetTicket(s.ctx, &api.GetTicketRequest{})).Ticket }
	aborted := func(_ any, err error) {
		t.Helper()
		if status.Code(err) != codes.Aborted {
			t.Errorf("a late call gave %v", err)
		}
	}
	first, second, third := newMeter(1, 1), newMeter(1, 2), newMeter(1, 3)
	current := func(want ...uint32) {
		t.Helper()
		var got []uint32
		for _, session := range must(s.admin.GetMeter(s.ctx, first.eui)).Sessions {
			if session.State == api.SessionState_SESSION_STATE_CURRENT {
				got = append(got, session.DevAddr)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the current sessions are %x, want %x", got, want)
		}
	}

	put := &api.PutMetersRequest{Meters: []*api.Meter{first.joined()}, Ticket: ticket()}
	must(s.admin.PutMeters(s.ctx, second.joined()))
	aborted(direct.PutMeters(s.ctx, put))
	current(uint32(second.Addr))

	put = &api.PutMetersRequest{Meters: []*api.Meter{second.joined()}, Ticket: ticket()}
	remove := &api.RemoveMetersRequest{DevEuis: []uint64{first.eui}, Ticket: ticket()}
	must(s.admin.RemoveMeters(s.ctx, first.eui))
	aborted(direct.PutMeters(s.ctx, put))
	current()

	must(s.admin.PutMeters(s.ctx, third.joined()))
	aborted(direct.RemoveMeters(s.ctx, remove))
	current(uint32(third.Addr))
}

func TestASubscriptionStartsWhileAShardIsDown(t *testing.T) {
	s := newSiteOf(t, 4)
	fleet := s.register(60)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	all := s.delivered(60)
	s.run("consumers register old")
	s.run("consumers register keeper") // so that the new name starts at the oldest reading
	shards := must(s.admin.Topology(s.ctx)).Shards
	lost := shards[0].Nodes[:topology.Replicas-1]
	down := func(shard uint32) bool {
		return slices.Contains(shards[shard].Nodes, lost[0]) && slices.Contains(shards[shard].Nodes, lost[1])
	}
	reachable := len(slices.DeleteFunc(all, func(l line) bool { return down(l.Shard) }))
	if reachable == 0 || reachable == 60 {
		t.Fatalf("%d of 60 readings lie in shards that stay up", reachable)
	}
	for _, id := range lost {
		s.check(s.Node(id).Pause())
	}

	patient := must(client.New(s.Admin, client.Options{Patience: time.Hour}))
	defer patient.Close()
	ctx, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var mu sync.Mutex
	got := map[string]int{}
	for _, name := range []string{"old", "new"} {
		running.Go(func() {
			err := patient.NewSubscription(name, client.SubscribeOptions{}).Run(ctx, func(b *api.ReadingBatch) error {
				mu.Lock()
				defer mu.Unlock()
				got[name] += len(b.Readings)
				return nil
			})
			if ctx.Err() == nil {
				t.Errorf("%s ended: %v", name, err)
			}
		})
	}
	both := func(want int) func() bool {
		return func() bool {
			mu.Lock()
			defer mu.Unlock()
			return got["old"] == want && got["new"] == want || t.Failed()
		}
	}
	// The new name waits, since a shard that came back without it could let its readings go.
	await.Until(s, "the readings of the shards that are up", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return got["old"] == reachable || t.Failed()
	})
	if must(s.admin.IsRegistered(s.ctx, "new")) {
		t.Error("a name is registered in only some shards")
	}
	for _, id := range lost {
		s.check(s.Node(id).Resume())
	}
	await.Until(s, "the rest", both(60))
}

func TestALateCallLeavesANewRegistrationAlone(t *testing.T) {
	s := newSite(t)
	s.run("consumers register keeper")
	s.run("consumers register billing")
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(1)...)
	reading := s.delivered(1)[0]
	direct := api.NewFeedClient(s.dial(s.Admin.ClientTLS()))
	ticket := must(direct.GetConsumerTicket(s.ctx, &api.GetConsumerTicketRequest{})).Ticket
	must(s.admin.Unregister(s.ctx, "billing"))
	must(s.admin.Register(s.ctx, "billing")) // with a ticket from before the removal, at first

	_, removed := direct.Unregister(s.ctx, &api.ConsumerRequest{Name: "billing", Ticket: ticket})
	_, confirmed := direct.Confirm(s.ctx, &api.ConfirmRequest{Name: "billing", Ticket: ticket, Cursors: []*api.Cursor{{Shard: reading.Shard, Offset: 1}}})
	if status.Code(removed) != codes.Aborted || status.Code(confirmed) != codes.Aborted || len(s.lines("tail --no-follow --subscription billing")) != 1 {
		t.Errorf("the late calls gave %v and %v", removed, confirmed)
	}
}

// Such a call, held up while its name is removed and registered again, looks just like a new one.
func TestALateCallWithNoTicketLeavesANewRegistrationAlone(t *testing.T) {
	s := newSite(t)
	s.run("consumers register keeper")
	s.run("consumers register billing")
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(1)...)
	reading, direct := s.delivered(1)[0], api.NewFeedClient(s.dial(s.Admin.ClientTLS()))
	must(s.admin.Unregister(s.ctx, "billing"))
	must(s.admin.Register(s.ctx, "billing"))

	if _, err := direct.Unregister(s.ctx, &api.ConsumerRequest{Name: "billing"}); status.Code(err) != codes.InvalidArgument || !must(s.admin.IsRegistered(s.ctx, "billing")) {
		t.Fatalf("the late removal gave %v", err)
	}
	_, confirmed := direct.Confirm(s.ctx, &api.ConfirmRequest{Name: "billing", Cursors: []*api.Cursor{{Shard: reading.Shard, Offset: 1}}})
	_, settled := direct.Settle(s.ctx, &api.SettleRequest{Name: "billing", Spans: []*api.Span{{Shard: reading.Shard, To: 1}}})
	if status.Code(confirmed) != codes.InvalidArgument || status.Code(settled) != codes.InvalidArgument || len(s.lines("tail --no-follow --subscription billing")) != 1 {
		t.Errorf("the late calls gave %v and %v", confirmed, settled)
	}
	if _, err := direct.Confirm(s.ctx, &api.ConfirmRequest{Name: "keeper", Cursors: []*api.Cursor{{Shard: reading.Shard, Offset: 1}}}); err != nil {
		t.Errorf("a name that was never removed needs a ticket: %v", err)
	}
}
