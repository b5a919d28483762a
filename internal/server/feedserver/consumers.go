package feedserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/consumers"
	"fernmoor.example/reweave/internal/pki"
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

// consumer runs a command on one consumer in every shard, or if partial in all
// that have a leader.
func (s *Server) consumer(ctx context.Context, name string, partial bool, command *control.Command) (*api.Consumer, error) {
	if err := checkName(ctx, name); err != nil {
		return nil, err
	}
	shards := s.cfg.Shards()
	if partial {
		shards = shards.WhereLed()
	}
	results, err := shards.Everywhere(ctx, command)
	ok := func(r *control.Result) bool { return r != nil && r.Code == uint32(codes.OK) }
	// A registration that failed part way has reached only some shards.
	if status.Code(err) == codes.NotFound && (partial || !slices.Contains(results, nil)) && slices.ContainsFunc(results, ok) {
		err = nil
	} else if err == nil && !slices.ContainsFunc(results, ok) {
		err = status.Error(codes.Unavailable, "no shard has a leader that answers: try again")
	}
	if err != nil {
		return nil, err
	}
	consumer := &api.Consumer{Name: name}
	for number, result := range results {
		if ok(result) {
			consumer.Unconfirmed = append(consumer.Unconfirmed, &api.Span{Shard: uint32(number), From: result.Confirmed, To: result.End, Gap: result.Gap})
			consumer.Holder = max(consumer.Holder, result.Holder)
			consumer.InDoubt = append(consumer.InDoubt, inDoubt(number, result)...)
		}
	}
	return consumer, nil
}

func inDoubt(number int, result *control.Result) []*api.Span {
	for _, span := range result.InDoubt {
		span.Shard = uint32(number)
	}
	return result.InDoubt
}

// Register implements api.FeedServer.
func (s *Server) Register(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	consumer, err := s.consumer(ctx, r.Name, r.Partial, &control.Command{Op: &control.Command_Register{Register: r.Name}})
	if err == nil {
		consumer.Holder |= rand.New(s.cfg.Process).Uint64N(1 << consumers.HolderTieBits)
	}
	return consumer, err
}

// Unregister implements api.FeedServer.
func (s *Server) Unregister(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	return s.consumer(ctx, r.Name, false, &control.Command{Op: &control.Command_Unregister{Unregister: r.Name}})
}

// GetConsumer implements api.FeedServer.
func (s *Server) GetConsumer(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	return s.consumer(ctx, r.Name, r.Partial, &control.Command{Op: &control.Command_GetConsumer{GetConsumer: r.Name}})
}

// inShards runs a command for a consumer in each shard that some item names.
func inShards[T interface{ GetShard() uint32 }](ctx context.Context, s *Server, name string, items []T, build func([]T) *control.Command) error {
	if err := checkName(ctx, name); err != nil {
		return err
	}
	for _, item := range items {
		if err := s.cfg.CheckShard(ctx, item.GetShard()); err != nil {
			return err
		}
	}
	_, err := control.Scatter(ctx, s.cfg.Shards(), items, func(item T) int { return int(item.GetShard()) }, build)
	return err
}

// Confirm implements api.FeedServer.
func (s *Server) Confirm(ctx context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	return &api.ConfirmResponse{}, inShards(ctx, s, r.Name, r.Cursors, func(cursors []*api.Cursor) *control.Command {
		position := &control.Position{Name: r.Name}
		for _, c := range cursors {
			position.Offset = max(position.Offset, c.GetOffset())
		}
		return &control.Command{Op: &control.Command_Confirm{Confirm: position}}
	})
}

// Settle implements api.FeedServer.
func (s *Server) Settle(ctx context.Context, r *api.SettleRequest) (*api.SettleResponse, error) {
	const maxSpans = 4096
	if len(r.Spans) > maxSpans {
		return nil, status.Errorf(codes.InvalidArgument, "a call settles at most %d spans", maxSpans)
	}
	return &api.SettleResponse{}, inShards(ctx, s, r.Name, r.Spans, func(spans []*api.Span) *control.Command {
		return &control.Command{Op: &control.Command_Settle{Settle: &control.Settle{Name: r.Name, Spans: spans}}}
	})
}
