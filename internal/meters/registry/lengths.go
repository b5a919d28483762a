package registry

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// The topology must have every live session's lengths, and has room for few. So a call that finds none retires those that no shard uses.
// Another call may be about to store one of them. Each therefore looks again when it is done: the first at the shards, and the
// second at the topology. Whichever is later adds the length again.

func lengthsOf(meters []*api.Meter) (lengths []uint32) {
	for _, m := range meters {
		lengths = m.AppendNewLengths(lengths)
	}
	return lengths
}

// addLengthsOf must come before some meters are stored, and keepLengthsOf after that.
func (g Registry) addLengthsOf(ctx context.Context, meters []*api.Meter) error {
	asked := &commandpb.Lengths{ReadingBytes: lengthsOf(meters)}
	if g.AddLengths == nil || len(asked.ReadingBytes) == 0 {
		return nil
	}
	refusal := g.AddLengths(ctx, asked)
	if status.Code(refusal) != codes.FailedPrecondition {
		return refusal
	}
	if retires, err := g.has(ctx, levels.RetiredLengths); err != nil {
		return err
	} else if !retires {
		return refusal
	}
	var err error
	if asked.InUse, err = g.lengthsInUse(ctx); err != nil {
		return err
	}
	if asked.Need, err = g.needOf(ctx, meters, asked.InUse); err != nil {
		return err
	}
	if err := g.AddLengths(ctx, asked); status.Code(err) == codes.FailedPrecondition {
		return status.Errorf(codes.FailedPrecondition, "%s: registered meters have %v, so correct or remove any whose length is wrong", status.Convert(err).Message(), asked.InUse[1:])
	} else if err != nil {
		return err
	}
	inUse, err := g.lengthsInUse(ctx)
	if err != nil {
		return err
	}
	return g.AddLengths(ctx, &commandpb.Lengths{ReadingBytes: inUse[1:], Need: commandpb.Lengths_NEED_STORED})
}

func (g Registry) keepLengthsOf(ctx context.Context, meters []*api.Meter) error {
	lengths := lengthsOf(meters)
	if g.AddLengths == nil || len(lengths) == 0 {
		return nil
	}
	return g.AddLengths(ctx, &commandpb.Lengths{ReadingBytes: lengths, Need: commandpb.Lengths_NEED_STORED})
}

// lengthsInUse begins with 0, which stands for the cluster's own.
func (g Registry) lengthsInUse(ctx context.Context) ([]uint32, error) {
	results, err := fanout.Scatter(ctx, g.Shards, g.Shards.Map.Live(), func(number int) int { return number }, func([]int) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_SurveyLengths{SurveyLengths: true}}
	})
	all := []uint32{0}
	for _, result := range results {
		all = append(all, result.GetReadingBytes()...)
	}
	slices.Sort(all)
	return slices.Compact(all), err
}

// needOf takes a call for a correction if it gives a new length to a meter that is registered.
func (g Registry) needOf(ctx context.Context, meters []*api.Meter, inUse []uint32) (commandpb.Lengths_Need, error) {
	var euis []uint64
	for _, m := range meters {
		if len(m.AppendNewLengths(slices.Clip(inUse))) > len(inUse) {
			euis = append(euis, m.DevEui)
		}
	}
	slices.Sort(euis)
	listed, err := g.listings(ctx, slices.Compact(euis))
	if len(listed) > 0 {
		return commandpb.Lengths_NEED_CORRECTION, err
	}
	return commandpb.Lengths_NEED_USUAL, err
}
