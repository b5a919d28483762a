package feedserver

import (
	"context"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

const maxNameBytes = 128

// checkName says why the caller may not act as a consumer, if it may not.
func checkName(ctx context.Context, name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return status.Errorf(codes.InvalidArgument, "a consumer's name is 1 to %d bytes of text", maxNameBytes)
	}
	id, _, err := pki.Caller(ctx)
	if err == nil && id.Role != pki.Admin && name != id.Name && !strings.HasPrefix(name, id.Name+"/") {
		return status.Errorf(codes.PermissionDenied, "this credential may use only the consumer names %s and %[1]s/anything", id.Name)
	}
	return err
}

// consumer runs a command on the consumer that a request names.
func (s *Server) consumer(ctx context.Context, r *api.ConsumerRequest, command *commandpb.Command) (*api.Consumer, error) {
	shards, err := s.shardsFor(ctx, r.Name, r.Ticket)
	if err != nil {
		return nil, err
	}
	if r.Partial && r.AnyShard {
		var done func()
		shards, done = s.impatient(ctx, shards, 0)
		defer done()
	}
	return everywhere(ctx, shards, r, command)
}

// everywhere runs it in every shard, or if the request is partial in all that have a leader.
func everywhere(ctx context.Context, shards fanout.Shards, r *api.ConsumerRequest, command *commandpb.Command) (*api.Consumer, error) {
	if r.Partial {
		shards = shards.WhereLed()
	}
	results, err := shards.Everywhere(ctx, command)
	consumer := &api.Consumer{Name: r.Name, Unused: true, Incomplete: !slices.ContainsFunc(results, isFinal)}
	allAnswered := !slices.ContainsFunc(shards.Map.All(), func(shard int) bool { return results[shard] == nil })
	switch known := slices.ContainsFunc(results, succeeded); {
	case status.Code(err) == codes.NotFound && known && (r.Partial || allAnswered): // a call that failed part way has reached only some shards
		consumer.Incomplete = true
	case err != nil:
		return nil, err
	case !known:
		return nil, status.Error(codes.Unavailable, "no shard has a leader that answers: try again")
	}
	for number, result := range results {
		if succeeded(result) {
			consumer.Unconfirmed = append(consumer.Unconfirmed, &api.Span{Shard: uint32(number), From: result.Confirmed, To: result.End, Gap: result.Gap})
			consumer.Holder, consumer.Unused = max(consumer.Holder, result.Holder), consumer.Unused && result.Unused
			consumer.InDoubt = append(consumer.InDoubt, inDoubt(number, result)...)
			if result.Confirmed < result.Sent {
				consumer.Outstanding = append(consumer.Outstanding, &api.Span{Shard: uint32(number), From: result.Confirmed, To: result.Sent})
			}
		}
	}
	return consumer, nil
}

func inDoubt(number int, result *commandpb.Result) []*api.Span {
	for _, span := range result.InDoubt {
		span.Shard = uint32(number)
	}
	return result.InDoubt
}

// Unregister implements api.FeedServer.
func (s *Server) Unregister(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	if err := checkName(ctx, r.Name); err != nil {
		return nil, err
	}
	if len(r.Ticket) == 0 {
		return nil, status.Error(codes.InvalidArgument, "the call has no ticket, so it could undo a later one: call GetConsumerTicket first, and send what it gives")
	}
	if recovering, err := s.recovering(ctx); err != nil {
		return nil, err
	} else if recovering {
		return nil, status.Error(codes.FailedPrecondition, "no consumer can be removed while the cluster recovers, since its holder would bring it back: run `reweave cluster recovered` first")
	}
	return s.consumer(ctx, &api.ConsumerRequest{Name: r.Name, Ticket: r.Ticket}, &commandpb.Command{Op: &commandpb.Command_Unregister{Unregister: r.Name}})
}

// GetConsumer implements api.FeedServer.
func (s *Server) GetConsumer(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	if r.Within != nil {
		return s.separateDoubts(ctx, r)
	}
	consumer, err := s.consumer(ctx, r, &commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: r.Name}})
	if err == nil {
		consumer.Forgotten = topology.ForgotFor(s.cfg.Topology(), r.Name)
	}
	return consumer, err
}

func (s *Server) separateDoubts(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	if !topology.Has(s.cfg.Topology(), levels.ExactDoubts) {
		return nil, errNoExactDoubts
	}
	if err := s.cfg.CheckShard(ctx, r.Within.Shard); err != nil {
		return nil, err
	}
	shards, err := s.shardsFor(ctx, r.Name, r.Ticket)
	if err != nil {
		return nil, err
	}
	result, err := shards.Execute(ctx, int(r.Within.Shard), &commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: r.Name}, Within: r.Within})
	if err != nil {
		return nil, err
	}
	return &api.Consumer{Name: r.Name, InDoubt: inDoubt(int(r.Within.Shard), result)}, nil
}

// inShards runs a command for a consumer in each shard that some item names.
func inShards[T interface{ GetShard() uint32 }](ctx context.Context, s *Server, name string, ticket []byte, items []T, build func([]T) *commandpb.Command) error {
	if err := checkName(ctx, name); err != nil {
		return err
	}
	// A consumer keeps its cursors of the shards that a restore has undone, and they are owed nothing.
	var existing []T
	for _, item := range items {
		if err := s.cfg.CheckShard(ctx, item.GetShard()); err == nil {
			existing = append(existing, item)
		} else if status.Code(err) != codes.InvalidArgument || !topology.FollowsLoss(s.cfg.Topology()) {
			return err
		}
	}
	shards, err := s.shardsFor(ctx, name, ticket) // now that the map has them all
	if err != nil {
		return err
	}
	return s.regaining(ctx, name, func() error {
		_, err := fanout.Scatter(ctx, shards, existing, func(item T) int { return int(item.GetShard()) }, build)
		return err
	})
}

// Confirm implements api.FeedServer.
func (s *Server) Confirm(ctx context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	for _, c := range r.Cursors {
		if err := s.checkConfirmed(ctx, r.Name, c); err != nil {
			return nil, err
		}
	}
	began := map[uint32]*uint64{}
	for _, c := range r.Began {
		began[c.GetShard()] = new(c.GetOffset())
	}
	return &api.ConfirmResponse{}, inShards(ctx, s, r.Name, r.Ticket, r.Cursors, func(cursors []*api.Cursor) *commandpb.Command {
		position := &commandpb.Position{Name: r.Name, Began: began[cursors[0].GetShard()]}
		for _, c := range cursors {
			position.Offset = max(position.Offset, c.GetOffset())
		}
		return &commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: position}}
	})
}

// Settle implements api.FeedServer.
func (s *Server) Settle(ctx context.Context, r *api.SettleRequest) (*api.SettleResponse, error) {
	if len(r.Spans) > api.MaxSpansPerCall {
		return nil, status.Errorf(codes.InvalidArgument, "a call settles at most %d spans", api.MaxSpansPerCall)
	}
	if err := s.checkHistory(ctx, r.Name, r.History); err != nil {
		return nil, err
	}
	return &api.SettleResponse{}, inShards(ctx, s, r.Name, r.Ticket, r.Spans, func(spans []*api.Span) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Settle{Settle: &commandpb.Settle{Name: r.Name, Spans: spans}}}
	})
}
