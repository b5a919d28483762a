package feedserver

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
)

// Register implements api.FeedServer.
//
// A shard that lacks a name lets go of readings that the name is owed. So no shard may be left out until
// all have had it. A new name is provisional until then, in case this call fails part way and a later one is partial.
func (s *Server) Register(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	shards, err := s.shardsFor(ctx, r.Name, r.Ticket)
	if err != nil {
		return nil, err
	}
	found, err := s.find(ctx, shards, r)
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	whole, register := err == nil && slices.ContainsFunc(found, isFinal), &commandpb.Command_Register{Register: r.Name}
	all := shards.Map.All()
	if at := slices.IndexFunc(all, func(shard int) bool { return found[shard] == nil }); at >= 0 && (!whole || !r.Partial) {
		return nil, status.Errorf(codes.Unavailable, "shard %d has no leader that answers, and %q must be registered in every shard, or it could miss readings there: try again", all[at], r.Name)
	}
	var missed uint64
	for _, result := range found {
		missed += result.GetMissed()
	}
	if !r.AcceptMissed && slices.ContainsFunc(found, wouldMiss) { // the shards check too, but some would have taken the name by then
		return nil, status.Error(codes.FailedPrecondition, consumers.WouldMiss(r.Name))
	}
	if !whole {
		lost, err := lostNames(ctx, shards, found)
		if err != nil {
			return nil, err
		}
		if _, err := shards.InEach(ctx, func(shard int) *commandpb.Command {
			return &commandpb.Command{Op: register, Provisional: true, OtherConsumers: lost[shard], UnlessMissed: !r.AcceptMissed}
		}); err != nil {
			return nil, err
		}
	}
	execute := shards.Execute
	shards.Execute = func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		if found[shard] == nil { // and is not waited for twice
			return nil, nil
		}
		return execute(ctx, shard, command)
	}
	consumer, err := everywhere(ctx, shards, r, &commandpb.Command{Op: register})
	if err == nil {
		consumer.Missed = missed
		consumer.Holder |= rand.New(s.cfg.Process).Uint64N(1 << consumers.HolderTieBits)
	}
	return consumer, err
}

// find asks each shard that has a leader about a name. A forwarder's takeover waits for it, and a shard that is left out joins in later.
func (s *Server) find(ctx context.Context, shards fanout.Shards, r *api.ConsumerRequest) ([]*commandpb.Result, error) {
	const othersWithin = 500 * time.Millisecond
	if r.Partial {
		var done func()
		shards, done = s.impatient(ctx, shards, othersWithin)
		defer done()
	}
	return shards.WhereLed().Everywhere(ctx, &commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: r.Name}})
}

// impatient is for one round of GetConsumer. Once a shard has shown that all have had the name, the others count as leaderless
// unless they answer within a time. If one lacks the name after all, it waits for them as usual, since Register will need them.
func (s *Server) impatient(ctx context.Context, shards fanout.Shards, within time.Duration) (_ fanout.Shards, done func()) {
	waiting, stopWaiting := context.WithCancel(ctx)
	var final, lacking atomic.Bool
	execute := shards.Execute
	shards.Execute = func(_ context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		result, err := execute(waiting, shard, command)
		switch {
		case status.Code(err) == codes.Canceled && ctx.Err() == nil:
			return nil, status.Errorf(codes.Unavailable, "shard %d is slow to answer", shard)
		case status.Code(err) == codes.NotFound:
			lacking.Store(true)
		case isFinal(result) && !final.Swap(true):
			s.cfg.Process.Go(func() {
				if loop.Sleep(waiting, s.cfg.Process, within); !lacking.Load() {
					stopWaiting()
				}
			})
		}
		return result, err
	}
	return shards, stopWaiting
}

// recovering asks the metadata group before it says yes, since this node may not have heard of the finish.
func (s *Server) recovering(ctx context.Context) (bool, error) {
	if topology.Recovering(s.cfg.Topology()) == nil {
		return false, nil
	}
	top, err := s.leadersTopology(ctx)
	return topology.Recovering(top) != nil, err
}

func (s *Server) leadersTopology(ctx context.Context) (*api.Topology, error) {
	nothing := &commandpb.Command{Op: &commandpb.Command_AddLengths{AddLengths: &commandpb.Lengths{}}}
	result, err := s.cfg.Shards().Execute(ctx, topology.MetadataGroup(s.cfg.Topology()), nothing)
	return result.GetTopology(), err
}

// regaining makes a running consumer's call. While the cluster recovers no name is removed, so one that is
// not found has been lost: it is registered again, and the call repeated.
func (s *Server) regaining(ctx context.Context, name string, call func() error) error {
	failure := call()
	if status.Code(failure) != codes.NotFound {
		return failure
	}
	if recovering, err := s.recovering(ctx); !recovering {
		return cmp.Or(err, failure)
	}
	if _, err := s.Register(ctx, &api.ConsumerRequest{Name: name, AcceptMissed: true}); err != nil {
		return err
	}
	return call()
}

// lostNames returns, for each shard that may have lost some consumers, those that only other shards have.
func lostNames(ctx context.Context, shards fanout.Shards, found []*commandpb.Result) (map[int][]string, error) {
	lost, everyName := map[int][]string{}, map[string]bool{}
	if !slices.ContainsFunc(found, (*commandpb.Result).GetMayHaveLostConsumers) {
		return lost, nil
	}
	lists, _ := shards.Everywhere(ctx, &commandpb.Command{Op: &commandpb.Command_GetConsumer{}}) // each result is checked
	for _, shard := range shards.Map.All() {
		if lists[shard].GetCode() != uint32(codes.NotFound) { // as the empty name always is
			return nil, status.Errorf(codes.Unavailable, "shard %d has not listed its consumers: try again", shard)
		}
		for _, name := range lists[shard].Consumers {
			everyName[name] = true
		}
	}
	for shard, list := range lists {
		if list.GetMayHaveLostConsumers() {
			lacking := maps.Clone(everyName)
			for _, name := range list.Consumers {
				delete(lacking, name)
			}
			lost[shard] = slices.Sorted(maps.Keys(lacking))
		}
	}
	return lost, nil
}

func succeeded(r *commandpb.Result) bool { return r != nil && r.Code == uint32(codes.OK) }

func wouldMiss(r *commandpb.Result) bool { return r.GetMissed() > 0 && !succeeded(r) }

// isFinal reports whether a shard knows that every other has had the name too.
func isFinal(r *commandpb.Result) bool { return succeeded(r) && !r.Provisional }

// GetConsumerTicket implements api.FeedServer.
func (s *Server) GetConsumerTicket(ctx context.Context, _ *api.GetConsumerTicketRequest) (*api.ConsumerTicket, error) {
	return &api.ConsumerTicket{Ticket: commandpb.Encode(s.cfg.NewTicket(ctx))}, nil
}

// shardsFor returns the way to the shards for a call on a name, under its caller's ticket if it has one.
func (s *Server) shardsFor(ctx context.Context, name string, given []byte) (fanout.Shards, error) {
	const maxTicket = 8 << 10 // it goes into the log with each command
	shards, ticket := s.cfg.Shards(), new(commandpb.Ticket)
	if err := checkName(ctx, name); err != nil || len(given) == 0 {
		return shards, err
	}
	if len(given) > maxTicket || ticket.UnmarshalVT(given) != nil {
		return shards, status.Error(codes.InvalidArgument, "the ticket is not one that GetConsumerTicket gave")
	}
	execute := shards.Execute
	shards.Execute = func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		return execute(ctx, shard, &commandpb.Command{Op: command.Op, Provisional: command.Provisional, OtherConsumers: command.OtherConsumers, UnlessMissed: command.UnlessMissed, Ticket: ticket})
	}
	return shards, nil
}
