package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// addLengths makes the cluster ready for meters with these reading lengths.
func (s Service) addLengths(ctx context.Context, lengths *commandpb.Lengths) error {
	now := s.Layout.Get()
	return spreadLengths(ctx, s.Process, now, lengths, s.Router.Alive, func() (*api.Topology, error) {
		result, err := s.Router.Execute(ctx, topology.MetadataGroup(now), &commandpb.Command{Op: &commandpb.Command_AddLengths{AddLengths: lengths}})
		if err != nil {
			return nil, err
		}
		s.Layout.Adopt(result.Topology)
		return result.Topology, nil
	})
}

// spreadLengths calls add if the topology lacks a length, and waits for the peers to have that topology. Until a node knows
// a length, it takes damaged frames of that length for noise. One that is known here may have just been added by another call.
func spreadLengths(ctx context.Context, p loop.Process, top *api.Topology, lengths *commandpb.Lengths, alive func() map[uint32]*peerpb.Beacon, add func() (*api.Topology, error)) error {
	anyBehind := func() (behind bool) {
		for _, beacon := range alive() {
			behind = behind || beacon.GetTopologyVersion() < top.Version
		}
		return behind
	}
	switch next, err := topology.AddLengths(top, lengths); {
	case err != nil:
		return status.Error(codes.FailedPrecondition, err.Error())
	case next != top:
		if top, err = add(); err != nil {
			return err
		}
	case len(top.OtherReadingBytes) == 0 || lengths.Need == commandpb.Lengths_NEED_STORED || !anyBehind():
		return nil
	}
	const patience = time.Second
	for began, behind := p.Now(), true; behind && p.Now()-began < patience; {
		if behind = anyBehind(); !loop.Sleep(ctx, p, 40*time.Millisecond) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}
