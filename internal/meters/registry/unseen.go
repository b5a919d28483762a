package registry

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// A disabled device's server may have a session that the cluster has never seen, and forgets it at the next change. What
// becomes of it depends on its meter:
//
//   - One that is still enabled here has missed a join. The session is put as it would have been then, and is disabled with the rest.
//   - One that is disabled already is owed no frame until it returns. The session is dormant from the start.
//   - One that was removed gets none, since its keys may have leaked.
//   - One that the cluster never had may be a leftover, whose keys are another device's by now. Once the caller has
//     ruled that out, the session is disabled from the start, but as of its server's time.

// storeUnseen must come before the sessions' meters are struck. No refusal of a session may keep its device from being disabled.
func (g Registry) storeUnseen(ctx context.Context, atServer []*api.Meter) error {
	if len(atServer) == 0 {
		return nil
	}
	var euis []uint64
	for _, m := range atServer {
		euis = append(euis, m.DevEui)
	}
	listed, err := g.listings(ctx, slices.Compact(slices.Sorted(slices.Values(euis))))
	if err != nil {
		return err
	}
	known, err := g.byMeter(ctx, listed)
	if err != nil {
		return err
	}
	unseen := known.unseen(atServer)
	dormant, err := g.dormantAmong(ctx, slices.DeleteFunc(listed, func(ref *commandpb.SessionRef) bool { return unseen[ref.DevEui] == nil }))
	if err != nil {
		return err
	}
	var missed, later []*api.Meter
	for _, eui := range euis {
		isDormant := func(s *api.SessionInfo) bool { return dormant[nameOfSession(eui, s)] }
		switch m := unseen[eui]; {
		case m == nil:
		case slices.ContainsFunc(known[eui], func(s *api.SessionInfo) bool { return isLive(s) && !isDormant(s) }):
			missed = append(missed, m)
		case slices.ContainsFunc(known[eui], isDormant):
			later = append(later, m)
		}
		delete(unseen, eui)
	}
	if len(missed) > 0 {
		_, err = g.putting(commandpb.Put_AS_UNSEEN).PutMeters(ctx, &api.PutMetersRequest{Meters: missed})
	}
	if unlessRefused(err) == nil && len(later) > 0 {
		err = g.putting(commandpb.Put_AS_DORMANT).putDormant(ctx, later, known)
	}
	return unlessRefused(err)
}

// storeUnknown is storeUnseen for the meters that the cluster has never had.
func (g Registry) storeUnknown(ctx context.Context, vouched []*api.Meter) error {
	if len(vouched) == 0 {
		return nil
	}
	if reached, err := g.has(ctx, levels.StampedRemovals); err != nil || !reached {
		return err
	}
	if err := standIn(vouched); err != nil {
		return err
	}
	known, removed, err := g.lookUp(ctx, vouched)
	if err != nil {
		return err
	}
	vouched = slices.DeleteFunc(vouched, func(m *api.Meter) bool {
		return len(known[m.DevEui]) > 0 || removed[m.DevEui] != 0 || checkMeter(m) != nil
	})
	if vouched, _, err = known.fillOmitted(vouched, g.DefaultLength); err != nil || len(vouched) == 0 {
		return err
	}
	if err = g.addLengthsOf(ctx, vouched); err == nil {
		err = g.putting(commandpb.Put_AS_DISABLED).putDormant(ctx, vouched, known)
	}
	return unlessRefused(err)
}

// vouchedSessions returns copies of those of a server's sessions that may be stored though their meters are unknown, one for each.
func vouchedSessions(atServer []*api.Meter) (vouched []*api.Meter) {
	taken := map[uint64]bool{}
	for _, m := range atServer {
		if m.StoreIfUnknown && m.DisabledByUnixMs > 0 && !m.Pending && !taken[m.DevEui] {
			m = proto.CloneOf(m)
			m.InUse, m.UnlessRemoved, m.ExternalId, m.Tags, taken[m.DevEui] = true, true, nil, nil, true
			vouched = append(vouched, m)
		}
	}
	return vouched
}

// putting returns a Registry that puts every session in one way.
func (g Registry) putting(as commandpb.Put_As) Registry {
	execute := g.Shards.Execute
	g.Shards.Execute = func(ctx context.Context, shard int, command *commandpb.Command) (*commandpb.Result, error) {
		if put := command.GetPut(); put != nil {
			put.As = as
		}
		return execute(ctx, shard, command)
	}
	return g
}

func unlessRefused(err error) error {
	if code := status.Code(err); code == codes.AlreadyExists || code == codes.ResourceExhausted || code == codes.FailedPrecondition {
		return nil
	}
	return err
}

// bareSessions returns the current ones of a server's sessions, to be put with the settings that their meters have.
func bareSessions(atServer []*api.Meter) (bare []*api.Meter) {
	for _, m := range atServer {
		if !m.Pending {
			bare = append(bare, &api.Meter{
				DevEui: m.DevEui, DevAddr: m.DevAddr, NwkSKey: m.NwkSKey, AppSKey: m.AppSKey, NoAppSKey: m.NoAppSKey, AppSKeyFingerprint: m.AppSKeyFingerprint,
				NextFcnt: m.NextFcnt, CounterUnknown: m.CounterUnknown, InUse: true, KeysChangeTogether: true,
			})
		}
	}
	return bare
}

// unseen returns, by their meters, those of some sessions that have no row.
func (known knownMeters) unseen(meters []*api.Meter) map[uint64]*api.Meter {
	unseen := map[uint64]*api.Meter{}
	for _, m := range meters {
		id := record.SessionID(m)
		if !slices.ContainsFunc(known[m.DevEui], func(s *api.SessionInfo) bool { return s.Session == id }) {
			unseen[m.DevEui] = m
		}
	}
	return unseen
}

func (g Registry) dormantAmong(ctx context.Context, refs []*commandpb.SessionRef) (map[name]bool, error) {
	results, err := g.inSessionShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_DescribeFormer{DescribeFormer: refs}}
	})
	dormant := map[name]bool{}
	for _, result := range results {
		for _, one := range result.GetFormer() {
			dormant[nameOf(one.Ref)] = one.Dormant
		}
	}
	return dormant, err
}

// putDormant is PutMeters for meters that stay disabled. It wakes none of their sessions, and replaces none.
func (g Registry) putDormant(ctx context.Context, meters []*api.Meter, known knownMeters) error {
	if err := standIn(meters); err != nil {
		return err
	}
	meters, _, err := g.leaveOutMixed(ctx, meters)
	if err != nil {
		return err
	}
	refs, sessions := make([]*commandpb.SessionRef, len(meters)), make([]completed, len(meters))
	for i, m := range meters {
		refs[i], sessions[i] = record.RefOf(m), complete(m, modelFor(m, known[m.DevEui]))
	}
	if _, err := g.enrol(ctx, refs); err != nil {
		return err
	}
	results, err := fanout.Scatter(ctx, g.Shards, sessions, func(m completed) int { return g.shardOf(m.DevAddr) }, g.putCommand)
	if err != nil {
		return err
	}
	var refused []*commandpb.SessionRef
	for _, result := range results {
		refused = slices.Concat(refused, result.GetRefs(), result.GetOutdated())
	}
	return g.unlist(ctx, refused)
}
