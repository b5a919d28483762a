package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/loop"
)

// Shards is the way to a cluster's shards, wherever they are led.
type Shards struct {
	Count int
	// Execute runs a command through a shard's log. Its errors are gRPC statuses.
	Execute func(ctx context.Context, shard int, command *Command) (*Result, error)
	// Process runs the shards' commands side by side. It defaults to the real one.
	Process loop.Process
}

// Under returns the same way, with a ticket and the time on each command.
func (s Shards) Under(ticket *Ticket, now time.Time) Shards {
	return Shards{s.Count, func(ctx context.Context, shard int, command *Command) (*Result, error) {
		return s.Execute(ctx, shard, &Command{Op: command.Op, Ticket: ticket, UnixMs: now.UnixMilli()})
	}, s.Process}
}

// WhereLed returns the same way, on which a shard with no leader gives neither
// a result nor an error.
func (s Shards) WhereLed() Shards {
	return Shards{s.Count, func(ctx context.Context, shard int, command *Command) (*Result, error) {
		result, err := s.Execute(ctx, shard, command)
		if status.Code(err) == codes.Unavailable {
			return nil, nil
		}
		return result, err
	}, s.Process}
}

// Everywhere runs a command in every shard. Results are by shard.
func (s Shards) Everywhere(ctx context.Context, command *Command) ([]*Result, error) {
	return s.each(func(number int) (*Result, error) { return s.Execute(ctx, number, command) })
}

func (s Shards) each(call func(number int) (*Result, error)) ([]*Result, error) {
	results := make([]*Result, s.Count)
	calls := loop.NewGroup(cmp.Or(s.Process, loop.System))
	for number := range results {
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
func Scatter[T any](ctx context.Context, s Shards, items []T, shardOf func(T) int, build func([]T) *Command) ([]*Result, error) {
	const perCommand = 4096 // keeps an entry and its result small, however few the shards
	sorted := make([][]T, s.Count)
	for _, item := range items {
		number := shardOf(item)
		sorted[number] = append(sorted[number], item)
	}
	return s.each(func(number int) (all *Result, _ error) {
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
	})
}
