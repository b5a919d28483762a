// Package fanout runs commands across a cluster's shards.
package fanout

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Shards is the way to a cluster's shards, wherever they are led. It serves one call:
// if a shard splits meanwhile, a command may fail with Moved, and the call must begin again.
type Shards struct {
	Map *shardmap.Map
	// Execute runs a command through a shard's log. Its errors are gRPC statuses.
	Execute func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error)
	// Process runs the shards' commands side by side. It defaults to the real one.
	Process loop.Process
}

// Under returns the same way, with a ticket and the time on each command.
func (s Shards) Under(ticket *commandpb.Ticket, now time.Time) Shards {
	return Shards{s.Map, func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		return s.Execute(ctx, shard, &commandpb.Command{Op: command.Op, Ticket: ticket, UnixMs: now.UnixMilli()})
	}, s.Process}
}

// WhereLed returns the same way, on which a shard with no leader gives neither
// a result nor an error.
func (s Shards) WhereLed() Shards {
	return Shards{s.Map, func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		result, err := s.Execute(ctx, shard, command)
		if status.Code(err) == codes.Unavailable {
			return nil, nil
		}
		return result, err
	}, s.Process}
}

// Everywhere runs a command in every shard, sealed or live. Results are by shard, and nil where a number names none.
func (s Shards) Everywhere(ctx context.Context, command *commandpb.Command) ([]*commandpb.Result, error) {
	return s.InEach(ctx, func(int) *commandpb.Command { return command })
}

// InEach is Everywhere with a command of its own for each shard. A child that the map lacks
// inherits what its parent did before it was sealed. If the parent says that it was too late for that, the error is Moved.
func (s Shards) InEach(ctx context.Context, build func(shard int) *commandpb.Command) ([]*commandpb.Result, error) {
	return s.Among(ctx, s.Map.All(), build)
}

// Among is InEach for some of the shards.
func (s Shards) Among(ctx context.Context, numbers []int, build func(shard int) *commandpb.Command) ([]*commandpb.Result, error) {
	return s.each(func(number int) (*commandpb.Result, error) {
		command := build(number)
		result, err := s.Execute(ctx, number, command)
		if len(result.GetChildren()) > 0 && !s.Map.Sealed(number) {
			return nil, commandpb.Moved(command)
		}
		return result, err
	}, numbers)
}

func (s Shards) each(call func(number int) (*commandpb.Result, error), numbers []int) ([]*commandpb.Result, error) {
	results := make([]*commandpb.Result, s.Map.Len())
	calls := loop.NewGroup(cmp.Or(s.Process, loop.System))
	for _, number := range numbers {
		calls.Try(func() (err error) {
			results[number], err = call(number)
			return err
		})
	}
	return results, calls.Wait()
}

// Scatter sorts items by shard, and runs commands on them in each shard that has
// any. A shard's items keep their order, and its results are joined. With an
// error come those of the commands that were answered.
func Scatter[T any](ctx context.Context, s Shards, items []T, shardOf func(T) int, build func([]T) *commandpb.Command) ([]*commandpb.Result, error) {
	const perCommand = 4096 // keeps an entry and its result small, however few the shards
	sorted := make([][]T, s.Map.Len())
	var numbers []int
	for _, item := range items {
		number := shardOf(item)
		if sorted[number] == nil {
			numbers, sorted[number] = append(numbers, number), make([]T, 0, len(items)/len(sorted)*9/8+1)
		}
		sorted[number] = append(sorted[number], item)
	}
	return s.each(func(number int) (all *commandpb.Result, _ error) {
		for some := range slices.Chunk(sorted[number], perCommand) {
			switch result, err := s.Execute(ctx, number, build(some)); {
			case err != nil:
				return all, err
			case all == nil:
				all = result
			default:
				proto.Merge(all, result)
			}
		}
		return all, nil
	}, numbers)
}
