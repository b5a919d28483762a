package admin

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/peers"
)

// PutMeters implements api.AdminServer.
func (s Service) PutMeters(ctx context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if s.Replicas.Disk().Full {
		return nil, status.Errorf(codes.Unavailable, "the disk of node %d is full", s.ID)
	}
	if err := s.checkMemory(); err != nil {
		return nil, err
	}
	if err := s.checkFormats(r.Meters); err != nil {
		return nil, err
	}
	return underTicket(ctx, s, r.Ticket, func(g registry.Registry) (*api.PutMetersResponse, error) {
		g.AddLengths, g.Reached = s.addLengths, s.reached
		g.OnAppKeyChange = s.logAppKeyChange
		return g.PutMeters(ctx, r)
	})
}

// RemoveMeters implements api.AdminServer.
func (s Service) RemoveMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	return underTicket(ctx, s, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) { return g.RemoveMeters(ctx, r) })
}

// GetMeter implements api.AdminServer.
func (s Service) GetMeter(ctx context.Context, r *api.GetMeterRequest) (*api.MeterInfo, error) {
	return registry.Registry{Shards: s.Router.Shards(), NowMs: s.Process.Wall().UnixMilli()}.GetMeter(ctx, r)
}

// checkFormats refuses another format that the cluster's own length would hide.
func (s Service) checkFormats(meters []*api.Meter) error {
	hidden := func(f *api.UplinkFormat) bool { return int(f.GetReadingBytes()) == s.Format.ReadingLen() }
	for _, m := range meters {
		if m.GetReadingBytes() == 0 && slices.ContainsFunc(m.GetOtherFormats(), hidden) {
			return status.Errorf(codes.InvalidArgument, "meter %s: another format has the cluster's own length, %d bytes, so reading_bytes must give the usual one another",
				frame.EUI64(m.DevEui), s.Format.ReadingLen())
		}
	}
	return nil
}

// addLengths makes the cluster ready for meters with these reading lengths.
func (s Service) addLengths(ctx context.Context, lengths []uint32) error {
	now := s.Layout.Get()
	if next, err := topology.AddLengths(now, lengths); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	} else if next == now {
		return nil
	}
	result, err := s.Router.Execute(ctx, topology.MetadataGroup(now), &control.Command{Op: &control.Command_AddLengths{AddLengths: &control.Lengths{ReadingBytes: lengths}}})
	if err != nil {
		return err
	}
	s.Layout.Adopt(result.Topology)
	// Until a node knows a length, it takes damaged frames of that length for noise.
	const patience = time.Second
	for began, behind := s.Process.Now(), true; behind && s.Process.Now()-began < patience; loop.Sleep(ctx, s.Process, 40*time.Millisecond) {
		behind = false
		for _, beacon := range s.Router.Alive() {
			behind = behind || beacon.GetTopologyVersion() < result.Topology.Version
		}
	}
	return nil
}

// ListMeters implements api.AdminServer.
func (s Service) ListMeters(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return peers.AskLeader(ctx, s.Peers, r.Shard, control.PeerClient.ListSessions, r)
}

// ListSessions implements control.PeerServer.
func (p PeerService) ListSessions(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return readState(ctx, p, r.Shard, func(s *shard.State) *api.MeterPage {
		if s.Children() != nil {
			return &api.MeterPage{Children: s.Children()}
		}
		return s.ListSessions(r)
	})
}
