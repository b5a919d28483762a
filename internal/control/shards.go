package control

import (
	"cmp"
	"context"
	"slices"
	sync "sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/loop"
)

// Shards is the way to a cluster's shards, wherever they are led. It serves one call:
// if a shard splits meanwhile, a command may fail with Moved, and the call must begin again.
type Shards struct {
	Map *shardmap.Map
	// Execute runs a command through a shard's log. Its errors are gRPC statuses.
	Execute func(ctx context.Context, shard int, command *Command) (*Result, error)
	// Process runs the shards' commands side by side. It defaults to the real one.
	Process loop.Process
}

// Under returns the same way, with a ticket and the time on each command.
func (s Shards) Under(ticket *Ticket, now time.Time) Shards {
	return Shards{s.Map, func(ctx context.Context, shard int, command *Command) (*Result, error) {
		return s.Execute(ctx, shard, &Command{Op: command.Op, Ticket: ticket, UnixMs: now.UnixMilli()})
	}, s.Process}
}

// SentAt dates a command that erases meters, or may pass their keys on. It takes the earliest time of day of
// any node, since a clock that is ahead must not make an erasure cover later reports.
func (c *Command) SentAt(earliest time.Time) *Command {
	switch c.Op.(type) {
	case *Command_Erase:
		return &Command{Op: c.Op, Ticket: c.Ticket, UnixMs: earliest.UnixMilli()}
	case *Command_Put, *Command_End, *Command_Wake, *Command_DestroyKeys:
		return &Command{Op: c.Op, Ticket: c.Ticket, UnixMs: c.UnixMs, SentUnixMs: earliest.UnixMilli()}
	}
	return c
}

// WhereLed returns the same way, on which a shard with no leader gives neither
// a result nor an error.
func (s Shards) WhereLed() Shards {
	return Shards{s.Map, func(ctx context.Context, shard int, command *Command) (*Result, error) {
		result, err := s.Execute(ctx, shard, command)
		if status.Code(err) == codes.Unavailable {
			return nil, nil
		}
		return result, err
	}, s.Process}
}

// Sorted reports whether a command is for the shard that has some addresses or EUIs. A sealed shard serves only the others.
func (c *Command) Sorted() bool {
	switch c.Op.(type) {
	case *Command_Enrol, *Command_Strike, *Command_List, *Command_CheckAlone, *Command_Unlist, *Command_Forget, *Command_Regain, *Command_Census, *Command_SurveyLengths,
		*Command_Put, *Command_Supersede, *Command_Suspend, *Command_End, *Command_Describe,
		*Command_Configure, *Command_SupersedeSuspended, *Command_Wake, *Command_Relist,
		*Command_Reprieve, *Command_DescribeFormer, *Command_NoteOffers, *Command_DestroyKeys, *Command_InheritTrouble, *Command_TroublePassed,
		*Command_ReadIds, *Command_WriteIds, *Command_NoteReimports, *Command_Hear, *Command_HearingsPassed:
		return true
	}
	return false
}

// AsksAboutCold reports whether what a command does may depend on the archive of cold sessions.
func (c *Command) AsksAboutCold() bool {
	switch op := c.Op.(type) {
	case *Command_Put, *Command_Wake, *Command_Thaw, *Command_Reprieve, *Command_DescribeFormer, *Command_DestroyKeys, *Command_ReadIds:
		return true
	case *Command_Erase:
		return !op.Erase.GetOnlyCheck()
	case *Command_List:
		return op.List.GetWithRemovals()
	}
	return false
}

// IsSplit reports whether an encoded command is a Split, without reading the rest.
func IsSplit(encoded []byte) bool {
	number, _, _ := protowire.ConsumeTag(encoded)
	return number == splitField()
}

var splitField = sync.OnceValue(func() protowire.Number {
	return new(Command).ProtoReflect().Descriptor().Fields().ByName("split").Number()
})

// Moved is the error of a command that was sorted before a split. It asks for a repeat in the way that callers know.
func Moved(command *Command) error {
	code := codes.Unavailable
	if command.Ticket != nil {
		code = codes.Aborted
	}
	return status.Error(code, "a shard has just been split: try again")
}

// Everywhere runs a command in every shard, sealed or live. Results are by shard, and nil where a number names none.
func (s Shards) Everywhere(ctx context.Context, command *Command) ([]*Result, error) {
	return s.InEach(ctx, func(int) *Command { return command })
}

// InEach is Everywhere with a command of its own for each shard. A child that the map lacks
// inherits what its parent did before it was sealed. If the parent says that it was too late for that, the error is Moved.
func (s Shards) InEach(ctx context.Context, build func(shard int) *Command) ([]*Result, error) {
	return s.Among(ctx, s.Map.All(), build)
}

// Among is InEach for some of the shards.
func (s Shards) Among(ctx context.Context, numbers []int, build func(shard int) *Command) ([]*Result, error) {
	return s.each(func(number int) (*Result, error) {
		command := build(number)
		result, err := s.Execute(ctx, number, command)
		if len(result.GetChildren()) > 0 && !s.Map.Sealed(number) {
			return nil, Moved(command)
		}
		return result, err
	}, numbers)
}

func (s Shards) each(call func(number int) (*Result, error), numbers []int) ([]*Result, error) {
	results := make([]*Result, s.Map.Len())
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
func Scatter[T any](ctx context.Context, s Shards, items []T, shardOf func(T) int, build func([]T) *Command) ([]*Result, error) {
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
	}, numbers)
}
