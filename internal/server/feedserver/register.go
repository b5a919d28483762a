package feedserver

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/consumers"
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
	found, err := shards.WhereLed().Everywhere(ctx, &control.Command{Op: &control.Command_GetConsumer{GetConsumer: r.Name}})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	whole, register := err == nil && slices.ContainsFunc(found, isFinal), &control.Command_Register{Register: r.Name}
	all := shards.Map.All()
	if at := slices.IndexFunc(all, func(shard int) bool { return found[shard] == nil }); at >= 0 && (!whole || !r.Partial) {
		return nil, status.Errorf(codes.Unavailable, "shard %d has no leader that answers, and %q must be registered in every shard, or it could miss readings there: try again", all[at], r.Name)
	}
	if !whole {
		if _, err := shards.Everywhere(ctx, &control.Command{Op: register, Provisional: true}); err != nil {
			return nil, err
		}
	}
	execute := shards.Execute
	shards.Execute = func(ctx context.Context, shard int, command *control.Command) (*control.Result, error) {
		if found[shard] == nil { // and is not waited for twice
			return nil, nil
		}
		return execute(ctx, shard, command)
	}
	consumer, err := everywhere(ctx, shards, r, &control.Command{Op: register})
	if err == nil {
		consumer.Holder |= rand.New(s.cfg.Process).Uint64N(1 << consumers.HolderTieBits)
	}
	return consumer, err
}

func succeeded(r *control.Result) bool { return r != nil && r.Code == uint32(codes.OK) }

// isFinal reports whether a shard knows that every other has had the name too.
func isFinal(r *control.Result) bool { return succeeded(r) && !r.Provisional }

// GetConsumerTicket implements api.FeedServer.
func (s *Server) GetConsumerTicket(ctx context.Context, _ *api.GetConsumerTicketRequest) (*api.ConsumerTicket, error) {
	return &api.ConsumerTicket{Ticket: control.Encode(s.cfg.NewTicket(ctx))}, nil
}

// shardsFor returns the way to the shards for a call on a name, under its caller's ticket if it has one.
func (s *Server) shardsFor(ctx context.Context, name string, given []byte) (control.Shards, error) {
	const maxTicket = 8 << 10 // it goes into the log with each command
	shards, ticket := s.cfg.Shards(), new(control.Ticket)
	if err := checkName(ctx, name); err != nil || len(given) == 0 {
		return shards, err
	}
	if len(given) > maxTicket || ticket.UnmarshalVT(given) != nil {
		return shards, status.Error(codes.InvalidArgument, "the ticket is not one that GetConsumerTicket gave")
	}
	execute := shards.Execute
	shards.Execute = func(ctx context.Context, shard int, command *control.Command) (*control.Result, error) {
		return execute(ctx, shard, &control.Command{Op: command.Op, Provisional: command.Provisional, Ticket: ticket})
	}
	return shards, nil
}
