// Package registry adds, re-keys, removes and describes meters.
//
// A meter's sessions lie in the shards of their addresses, and its home shard
// lists them. Each call is a few steps across those shards, ordered so that
// repeating a call that failed halfway completes it.
package registry

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard"
)

// Registry serves the meter calls of the admin API. It keeps no state.
type Registry struct {
	Shards control.Shards
	// Upgrading says that some node may still run the first release.
	Upgrading bool
	// AddLengths, if set, is told of meters' reading lengths before they are stored.
	AddLengths func(context.Context, []uint32) error
}

func (g Registry) homeOf(eui uint64) int { return shard.Home(eui, g.Shards.Count) }
func (g Registry) shardOf(addr uint32) int {
	return shard.OfAddr(frame.DevAddr(addr).NwkAddr(), g.Shards.Count)
}

// inSessionShards runs a command on sessions, in their own shards.
func (g Registry) inSessionShards(ctx context.Context, refs []*control.SessionRef, build func(*control.SessionRefs) *control.Command) ([]*control.Result, error) {
	return control.Scatter(ctx, g.Shards, refs, func(ref *control.SessionRef) int { return g.shardOf(ref.DevAddr) },
		func(refs []*control.SessionRef) *control.Command { return build(&control.SessionRefs{Refs: refs}) })
}

func allRefs(results []*control.Result) (refs []*control.SessionRef) {
	for _, result := range results {
		refs = append(refs, result.GetRefs()...)
	}
	return refs
}

// describe returns the sessions that exist, each with its meter, in the order of refs.
func (g Registry) describe(ctx context.Context, refs []*control.SessionRef, each func(eui uint64, session *api.SessionInfo)) error {
	results, err := g.inSessionShards(ctx, refs, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_Describe{Describe: refs}}
	})
	if err != nil {
		return err
	}
	for _, ref := range refs {
		number := g.shardOf(ref.DevAddr)
		if rest := results[number].Sessions; len(rest) > 0 && rest[0].DevAddr == ref.DevAddr && shard.ShortID(rest[0].Session) == ref.ShortId {
			rest[0].Shard, results[number].Sessions = uint32(number), rest[1:]
			each(ref.DevEui, rest[0])
		}
	}
	return nil
}

func checkCount(meters int) error {
	if meters > api.MaxMetersPerCall {
		return status.Errorf(codes.InvalidArgument, "%d meters are over the limit of %d a call", meters, api.MaxMetersPerCall)
	}
	return nil
}

// PutMeters adds or re-keys meters.
func (g Registry) PutMeters(ctx context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if err := checkCount(len(r.Meters)); err != nil {
		return nil, err
	}
	refs := make([]*control.SessionRef, len(r.Meters))
	var lengths []uint32
	for i, m := range r.Meters {
		if err := checkMeter(m); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "meter %s: %v", frame.EUI64(m.DevEui), err)
		}
		if g.Upgrading && shard.NeedsSecondLevel(m) {
			return nil, status.Errorf(codes.FailedPrecondition, "meter %s: %s", frame.EUI64(m.DevEui), shard.NotYetUpgraded)
		}
		refs[i] = &control.SessionRef{DevEui: m.DevEui, DevAddr: m.DevAddr, ShortId: shard.ShortID(shard.SessionID(m))}
		lengths = m.AppendNewLengths(lengths)
	}
	if g.AddLengths != nil && len(lengths) > 0 {
		if err := g.AddLengths(ctx, lengths); err != nil {
			return nil, err
		}
	}
	homes, err := control.Scatter(ctx, g.Shards, refs, func(ref *control.SessionRef) int { return g.homeOf(ref.DevEui) },
		func(refs []*control.SessionRef) *control.Command {
			return &control.Command{Op: &control.Command_Enrol{Enrol: &control.SessionRefs{Refs: refs}}}
		})
	if err != nil {
		return nil, err
	}
	var counts [control.Standing_STANDING_SUPERSEDED + 1]uint32
	var overtaken []*control.SessionRef
	for _, ref := range refs {
		home := homes[g.homeOf(ref.DevEui)]
		standing := home.Standings[0]
		home.Standings = home.Standings[1:]
		if counts[standing]++; standing == control.Standing_STANDING_SUPERSEDED {
			overtaken = append(overtaken, ref)
		}
	}
	needed, err := g.withoutStored(ctx, r.Meters, overtaken)
	if err != nil {
		return nil, err
	}
	earlier := allRefs(homes)
	if err := g.putSessions(ctx, needed, earlier); err != nil {
		return nil, err
	}
	earlier = append(earlier, overtaken...)
	_, err = g.inSessionShards(ctx, earlier, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_Supersede{Supersede: refs}}
	})
	return &api.PutMetersResponse{
		Added: counts[control.Standing_STANDING_ADDED], Rekeyed: counts[control.Standing_STANDING_REKEYED],
		Known: counts[control.Standing_STANDING_KNOWN], Superseded: counts[control.Standing_STANDING_SUPERSEDED],
	}, err
}

// withoutStored leaves out the overtaken sessions that their shards have, since
// putting one again would revive it. One that they lack was listed by a call that
// then failed, and is still owed its grace.
func (g Registry) withoutStored(ctx context.Context, meters []*api.Meter, overtaken []*control.SessionRef) ([]*api.Meter, error) {
	stored := map[uint64]bool{}
	err := g.describe(ctx, overtaken, func(_ uint64, session *api.SessionInfo) { stored[session.Session] = true })
	return slices.DeleteFunc(meters, func(m *api.Meter) bool { return len(stored) > 0 && stored[shard.SessionID(m)] }), err
}

// putSessions stores sessions. Each takes the settings that it lacks from its
// meter's last earlier session, which may be in the same call.
func (g Registry) putSessions(ctx context.Context, meters []*api.Meter, earlier []*control.SessionRef) error {
	last := map[uint64]*api.SessionInfo{} // has a key for each meter that has an earlier session
	for _, ref := range earlier {
		last[ref.DevEui] = nil
	}
	if err := g.describe(ctx, earlier, func(eui uint64, session *api.SessionInfo) { last[eui] = session }); err != nil {
		return err
	}
	sessions := make([]completed, len(meters))
	for i, m := range meters {
		was, rekeyed := last[m.DevEui]
		sessions[i] = complete(m, was)
		if rekeyed {
			last[m.DevEui] = settingsOf(m)
		}
	}
	_, err := control.Scatter(ctx, g.Shards, sessions, func(m completed) int { return g.shardOf(m.DevAddr) }, putCommand)
	return err
}

// RemoveMeters ends every session of some meters.
func (g Registry) RemoveMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if err := checkCount(len(r.DevEuis)); err != nil {
		return nil, err
	}
	homes, err := control.Scatter(ctx, g.Shards, slices.Compact(slices.Sorted(slices.Values(r.DevEuis))), g.homeOf, func(euis []uint64) *control.Command {
		return &control.Command{Op: &control.Command_Strike{Strike: &control.Meters{DevEuis: euis}}}
	})
	if err != nil {
		return nil, err
	}
	response := &api.RemoveMetersResponse{}
	for _, home := range homes {
		response.Removed += uint32(len(home.GetStruck()))
	}
	_, err = g.inSessionShards(ctx, allRefs(homes), func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_End{End: refs}}
	})
	return response, err
}

// GetMeter describes every session that a meter has had.
func (g Registry) GetMeter(ctx context.Context, r *api.GetMeterRequest) (*api.MeterInfo, error) {
	home, err := g.Shards.Execute(ctx, g.homeOf(r.DevEui), &control.Command{Op: &control.Command_List{List: &control.Meters{DevEuis: []uint64{r.DevEui}}}})
	if err != nil {
		return nil, err
	}
	if len(home.Refs) == 0 {
		return nil, status.Errorf(codes.NotFound, "meter %s has never been registered", frame.EUI64(r.DevEui))
	}
	info := &api.MeterInfo{DevEui: r.DevEui}
	return info, g.describe(ctx, home.Refs, func(_ uint64, session *api.SessionInfo) {
		// A session that was removed and added again is listed twice.
		info.Sessions = append(slices.DeleteFunc(info.Sessions, func(old *api.SessionInfo) bool { return old.Session == session.Session }), session)
	})
}
