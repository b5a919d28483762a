package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/cold"
)

// PutMeters implements api.AdminServer.
func (s Service) PutMeters(ctx context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if err := s.checkRoom(); err != nil {
		return nil, err
	}
	if err := s.checkFormats(r.Meters); err != nil {
		return nil, err
	}
	return underTicket(s, r.Ticket, func(g registry.Registry) (*api.PutMetersResponse, error) {
		g.AddLengths, g.Reached = s.addLengths, s.reached
		g.OnAppKeyChange, g.Recovery = s.logAppKeyChange, topology.Reimporting(s.Layout.Get())
		return g.PutMeters(ctx, r)
	})
}

// RemoveMeters implements api.AdminServer.
func (s Service) RemoveMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if err := settleTime(r, s.Layout.Get(), s.Process.Wall()); err != nil {
		return nil, err
	}
	dateDisabling(r, s.Layout.Get())
	return underTicket(s, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) {
		g.AddLengths, g.Reached = s.addLengths, s.reached
		return g.RemoveMeters(ctx, r)
	})
}

// GetMeter implements api.AdminServer.
func (s Service) GetMeter(ctx context.Context, r *api.GetMeterRequest) (*api.MeterInfo, error) {
	g := registry.Registry{Shards: s.Router.Shards(), NowMs: s.Process.Wall().UnixMilli()}
	info, err := g.GetMeter(ctx, r)
	if err == nil {
		var label cold.Label
		label, err = g.LabelOf(ctx, r.DevEui)
		info.ExternalId, info.Tags = label.ExternalID(), label.Tags()
	}
	return info, err
}

// FindMeters implements api.AdminServer.
func (s Service) FindMeters(ctx context.Context, r *api.FindMetersRequest) (*api.FoundMeters, error) {
	return registry.Registry{Shards: s.Router.Shards(), Reached: s.reached}.FindMeters(ctx, r)
}

// ConfigureMeters implements api.AdminServer.
func (s Service) ConfigureMeters(ctx context.Context, r *api.PutMetersRequest) (*api.ConfigureMetersResponse, error) {
	if err := s.checkRoom(); err != nil {
		return nil, err
	}
	if err := s.checkFormats(r.Meters); err != nil {
		return nil, err
	}
	return underTicket(s, r.Ticket, func(g registry.Registry) (*api.ConfigureMetersResponse, error) {
		g.AddLengths, g.Reached = s.addLengths, s.reached
		return g.ConfigureMeters(ctx, r)
	})
}

func (s Service) checkRoom() error {
	if s.Replicas.Disk().Full {
		return status.Errorf(codes.Unavailable, "the disk of node %d is full", s.ID)
	}
	return s.checkMemory()
}

// checkFormats refuses another format that the cluster's own length would hide.
func (s Service) checkFormats(meters []*api.Meter) error {
	hidden := func(f *api.UplinkFormat) bool { return int(f.GetReadingBytes()) == s.Format.ReadingLen() }
	for _, m := range meters {
		if m.GetReadingBytes() == 0 && slices.ContainsFunc(m.GetOtherFormats(), hidden) {
			return status.Errorf(codes.InvalidArgument, "meter %s: another format has the cluster's own length, %d bytes, so reading_bytes must give the usual one another",
				frame.EUI64(m.DevEui), s.Format.ReadingLen())
		}
		if m.GetProfile() == api.Profile_PROFILE_CONFORMANT {
			if err := s.checkConformant(m); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s Service) checkConformant(m *api.Meter) error {
	refusal := func(code codes.Code, why string) error {
		return status.Errorf(code, "meter %s: %s", frame.EUI64(m.DevEui), why)
	}
	if s.FleetKey == nil {
		return refusal(codes.FailedPrecondition, "the profile conformant needs every node to be started with --fleet-key")
	}
	lacksAppSKey := func(f *api.UplinkFormat) bool { return frame.UsesNwkSKey(uint8(f.GetFport())) }
	if !m.KeepFport && frame.UsesNwkSKey(uint8(m.Fport)) || slices.ContainsFunc(m.OtherFormats, lacksAppSKey) {
		return refusal(codes.InvalidArgument, "a conformant meter's readings cannot be on fport 0 or 226")
	}
	if err := registry.CheckTagsShow(m, uint32(s.Format.ReadingLen())); err != nil { // the registry checks what a known meter keeps
		return refusal(codes.InvalidArgument, err.Error())
	}
	return nil
}

// ListMeters implements api.AdminServer.
func (s Service) ListMeters(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return peers.AskLeader(ctx, s.Peers, r.Shard, peerpb.PeerClient.ListSessions, r)
}

// ListSessions implements peerpb.PeerServer.
func (p PeerService) ListSessions(ctx context.Context, r *api.ListMetersRequest) (*api.MeterPage, error) {
	return readState(ctx, p, r.Shard, func(s *shard.State) *api.MeterPage {
		if s.Children() != nil {
			return &api.MeterPage{Children: s.Children()}
		}
		return s.ListSessions(r)
	})
}
