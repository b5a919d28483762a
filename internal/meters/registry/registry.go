// Package registry adds, re-keys, removes and describes meters.
//
// A meter's sessions lie in the shards of their addresses, and its home shard
// lists them. Each call is a few steps across those shards, ordered so that
// repeating a call that failed halfway completes it.
package registry

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// Registry serves the meter calls of the admin API. It keeps no state.
type Registry struct {
	// NowMs is the time of a call that has no ticket. Without either, sessions are described without their silences.
	NowMs int64

	// Recovery, unless it is 0, is the number of the restore or accepted loss after which the cluster waits for its meters.
	Recovery uint32

	// DefaultLength is that of a reading, for a meter that has none of its own.
	DefaultLength uint32

	Shards fanout.Shards
	// Reached, if set, says whether the cluster has taken up a level of formats. It is asked only about calls that need that.
	Reached func(ctx context.Context, level uint32) (bool, error)
	// AddLengths, if set, is told of meters' reading lengths before they are stored. It fails with FailedPrecondition if there are too many.
	AddLengths func(context.Context, *commandpb.Lengths) error
	// OnAppKeyChange, if set, is told of each live session that is given another AppSKey, even by a call that then fails.
	OnAppKeyChange func(*commandpb.AppKeyChange)
	// Erasing is for EraseMeters.
	Erasing Erasing
}

// has reports whether the cluster has taken up a rule.
func (g Registry) has(ctx context.Context, rule levels.Rule) (bool, error) { //nolint:unparam // the rules of one level are equal
	if g.Reached == nil {
		return true, nil
	}
	return g.Reached(ctx, uint32(rule))
}

func (g Registry) homeOf(eui uint64) int { return g.Shards.Map.Home(eui) }
func (g Registry) shardOf(addr uint32) int {
	return g.Shards.Map.OfAddr(frame.DevAddr(addr).NwkAddr())
}

// inHomeShards runs a command on sessions, in their meters' home shards.
func (g Registry) inHomeShards(ctx context.Context, refs []*commandpb.SessionRef, build func(*commandpb.SessionRefs) *commandpb.Command) ([]*commandpb.Result, error) {
	return fanout.Scatter(ctx, g.Shards, refs, func(ref *commandpb.SessionRef) int { return g.homeOf(ref.DevEui) },
		func(refs []*commandpb.SessionRef) *commandpb.Command {
			return build(&commandpb.SessionRefs{Refs: refs})
		})
}

// inSessionShards runs a command on sessions, in their own shards.
func (g Registry) inSessionShards(ctx context.Context, refs []*commandpb.SessionRef, build func(*commandpb.SessionRefs) *commandpb.Command) ([]*commandpb.Result, error) {
	return fanout.Scatter(ctx, g.Shards, refs, func(ref *commandpb.SessionRef) int { return g.shardOf(ref.DevAddr) },
		func(refs []*commandpb.SessionRef) *commandpb.Command {
			return build(&commandpb.SessionRefs{Refs: refs})
		})
}

func allRefs(results []*commandpb.Result) (refs []*commandpb.SessionRef) {
	for _, result := range results {
		refs = append(refs, result.GetRefs()...)
	}
	return refs
}

// listings returns all that some meters' homes list, each meter's oldest first.
func (g Registry) listings(ctx context.Context, euis []uint64) ([]*commandpb.SessionRef, error) {
	homes, err := fanout.Scatter(ctx, g.Shards, euis, g.homeOf, func(euis []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_List{List: &commandpb.Meters{DevEuis: euis}}}
	})
	return allRefs(homes), err
}

// euisOf returns the meters of some sessions, each once.
func euisOf(refs []*commandpb.SessionRef) []uint64 {
	euis := make([]uint64, len(refs))
	for i, ref := range refs {
		euis[i] = ref.DevEui
	}
	slices.Sort(euis)
	return slices.Compact(euis)
}

// described returns those of some sessions that have a row.
func (g Registry) described(ctx context.Context, refs []*commandpb.SessionRef) (map[name]*api.SessionInfo, error) {
	found := map[name]*api.SessionInfo{}
	_, err := g.describe(ctx, refs, func(eui uint64, s *api.SessionInfo) { found[nameOfSession(eui, s)] = s })
	return found, err
}

// describe gives the sessions that have a row, each with its meter, in the order
// of refs. It returns those that are freed.
func (g Registry) describe(ctx context.Context, refs []*commandpb.SessionRef, each func(eui uint64, session *api.SessionInfo)) ([]*commandpb.SessionRef, error) {
	return g.describeWithBequests(ctx, refs, func(eui uint64, session *api.SessionInfo, _ bequest) { each(eui, session) })
}

// bequest is what a session leaves to its meter's next.
type bequest struct {
	trace []byte
	// resumed says that the meter has had a reading since it was erased.
	resumed bool
}

func (g Registry) describeWithBequests(ctx context.Context, refs []*commandpb.SessionRef, each func(eui uint64, session *api.SessionInfo, left bequest)) ([]*commandpb.SessionRef, error) {
	results, err := g.inSessionShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Describe{Describe: refs}, UnixMs: g.NowMs}
	})
	if err != nil {
		return nil, err
	}
	resumed := map[uint64]bool{}
	for _, result := range results {
		for _, eui := range result.GetResumed() {
			resumed[eui] = true
		}
	}
	for _, ref := range refs {
		number := g.shardOf(ref.DevAddr)
		if rest := results[number].Sessions; len(rest) > 0 && rest[0].DevAddr == ref.DevAddr && record.ShortID(rest[0].Session) == ref.ShortId {
			rest[0].Shard, results[number].Sessions = uint32(number), rest[1:]
			var trace []byte
			if traces := results[number].Traces; len(traces) == len(rest) {
				trace, results[number].Traces = traces[0], traces[1:]
			}
			each(ref.DevEui, rest[0], bequest{trace, resumed[ref.DevEui]})
		}
	}
	return allRefs(results), nil
}

func checkCount(meters int) error {
	if meters > api.MaxMetersPerCall {
		return status.Errorf(codes.InvalidArgument, "%d meters are over the limit of %d a call", meters, api.MaxMetersPerCall)
	}
	return nil
}

// withProgress adds to the error of a call that will be repeated the changes that its repeat will find made, and not count.
func withProgress(err error, done protoadapt.MessageV1) error {
	if code := status.Code(err); code != codes.Aborted && code != codes.Unavailable {
		return err
	}
	detailed, failure := status.Convert(err).WithDetails(done)
	return cmp.Or(failure, detailed.Err())
}

// Forget takes those of some removed meters' sessions that are freed off their lists.
func (g Registry) Forget(ctx context.Context, struck []*commandpb.SessionRef) error {
	freed, err := g.describe(ctx, struck, func(uint64, *api.SessionInfo) {})
	if err != nil {
		return err
	}
	_, err = g.inHomeShards(ctx, freed, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Forget{Forget: refs}}
	})
	return err
}

// GetMeter describes a meter's sessions, but for those that ended over shard.KeepEnded ago.
func (g Registry) GetMeter(ctx context.Context, r *api.GetMeterRequest) (*api.MeterInfo, error) {
	home, err := g.Shards.Execute(ctx, g.homeOf(r.DevEui), &commandpb.Command{Op: &commandpb.Command_List{List: &commandpb.Meters{DevEuis: []uint64{r.DevEui}}}})
	if err != nil {
		return nil, err
	}
	if len(home.Refs) == 0 {
		return nil, status.Errorf(codes.NotFound, "meter %s has never been registered, or was removed over three days ago", frame.EUI64(r.DevEui))
	}
	info := &api.MeterInfo{DevEui: r.DevEui}
	newest := home.Refs[len(home.Refs)-1]
	_, err = g.describe(ctx, home.Refs, func(_ uint64, session *api.SessionInfo) {
		if newest.Pending && newest.ShortId == record.ShortID(session.Session) && session.State == api.SessionState_SESSION_STATE_CURRENT {
			session.State = api.SessionState_SESSION_STATE_PENDING
		}
		if !isLive(session) {
			session.AppSKeyFingerprint, session.Silence = nil, nil
		}
		if lacksFingerprint(session) {
			session.AppSKeyFingerprint = nil
		}
		session.Trouble, session.Arrears = nil, nil
		// A session that was removed and added again is listed twice.
		info.Sessions = append(slices.DeleteFunc(info.Sessions, func(old *api.SessionInfo) bool { return old.Session == session.Session }), session)
	})
	return info, err
}
