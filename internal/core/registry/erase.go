package registry

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/sessions"
)

// EraseMeters removes some meters, and then has every shard withhold their records. Any shard may
// have some: those of sessions that are no longer listed, and copies whose addresses were damaged.
func (g Registry) EraseMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if err := g.requireLevel(ctx, levels.Third, "a meter can be erased only once the upgrade is final: see 'reweave cluster finalize'"); err != nil {
		return nil, err
	}
	if err := checkCount(len(r.DevEuis)); err != nil {
		return nil, err
	}
	euis := slices.Compact(slices.Sorted(slices.Values(r.DevEuis)))
	reserved, err := g.reserve(ctx, euis, r.AtUnixMs)
	if err != nil {
		return nil, err
	}
	removed, err := g.RemoveMeters(ctx, &api.RemoveMetersRequest{DevEuis: euis})
	if err != nil {
		return nil, err
	}
	if err = g.withhold(ctx, euis, reserved, r.AtUnixMs); err == nil {
		err = g.eraseExternalIDs(ctx, euis)
	}
	return removed, withProgress(err, removed)
}

// reserve lists the erasures before any meter is removed, so that a call for which the shards have no room removes none, and no twin gets their kept frames.
// Below the fourth level that would take their room twice. The results have the addresses that the shards know by themselves, as those of cold sessions.
func (g Registry) reserve(ctx context.Context, euis []uint64, atMs int64) ([]*control.Result, error) {
	if reached, err := g.has(ctx, levels.WholeErasures); err != nil || !reached {
		return nil, err
	}
	// A listing cannot be undone, and only some shards know that a call is out of date.
	epoch, err := checkErasure(ctx, g.Shards, euis)
	if err != nil {
		return nil, err
	}
	return g.eraseInEach(ctx, euis, nil, epoch, atMs)
}

// allSessions is listings, with the ended sessions that were unlisted at the third level. That left a meter
// its last few, so only for one with as many do the shards search their rows.
func (g Registry) allSessions(ctx context.Context, euis []uint64) ([]*control.SessionRef, error) {
	listed, err := g.listings(ctx, euis)
	known, counts, search := map[name]bool{}, map[uint64]int{}, &control.Erase{OnlyCheck: true}
	for _, ref := range listed {
		known[nameOf(ref)] = true
		if counts[ref.DevEui]++; counts[ref.DevEui] == sessions.LegacyMostStruck {
			search.FindEnded = append(search.FindEnded, ref.DevEui)
		}
	}
	if err != nil || search.FindEnded == nil {
		return listed, err
	}
	if reached, err := g.has(ctx, levels.WholeErasures); err != nil || !reached {
		return listed, err
	}
	found, err := g.Shards.InEach(ctx, func(int) *control.Command { return &control.Command{Op: &control.Command_Erase{Erase: search}} })
	return append(listed, slices.DeleteFunc(allRefs(found), func(ref *control.SessionRef) bool { return known[nameOf(ref)] })...), err
}

func (g Registry) withhold(ctx context.Context, euis []uint64, reserved []*control.Result, atMs int64) error {
	listed, err := g.allSessions(ctx, euis)
	if err != nil {
		return err
	}
	byShard := map[int][]*control.SessionRef{}
	for i, ref := range slices.Concat(listed, allRefs(reserved)) {
		for _, number := range g.Shards.Map.Lineage(g.shardOf(ref.DevAddr)) {
			if i < len(listed) || g.Shards.Map.Sealed(number) {
				byShard[number] = append(byShard[number], ref)
			}
		}
	}
	epoch, err := latestEpoch(reserved)
	if err != nil {
		return err
	}
	results, err := g.eraseInEach(ctx, euis, byShard, epoch, atMs)
	if err == nil && g.OnErased != nil {
		g.OnErased(allRefs(results), epoch)
	}
	return err
}

func (g Registry) eraseInEach(ctx context.Context, euis []uint64, byShard map[int][]*control.SessionRef, epoch uint32, atMs int64) ([]*control.Result, error) {
	return g.Shards.InEach(ctx, func(number int) *control.Command {
		return &control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: euis, Sessions: byShard[number], AtUnixMs: atMs, Epoch: epoch}}}
	})
}

// dateHandovers ends the epoch in every shard, if any of some results tells of a handover of keys. Any shard may get the new
// holder's damaged reports, and the former meter's erasure must spare them. It asks only now, so that no earlier report is of a later epoch.
func dateHandovers(ctx context.Context, shards control.Shards, results []*control.Result) error {
	if !slices.ContainsFunc(results, func(r *control.Result) bool { return r.GetEpoch() != 0 }) {
		return nil
	}
	epoch, err := checkErasure(ctx, shards, nil)
	if err != nil {
		return err
	}
	_, err = shards.Everywhere(ctx, &control.Command{Op: &control.Command_BeginEpoch{BeginEpoch: epoch + 1}})
	return err
}

// checkErasure returns the latestEpoch, if every shard would list some meters' erasure.
func checkErasure(ctx context.Context, shards control.Shards, euis []uint64) (epoch uint32, _ error) {
	checked, err := shards.Everywhere(ctx, &control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: euis, OnlyCheck: true}}})
	if err != nil {
		return 0, err
	}
	return latestEpoch(checked)
}

// latestEpoch returns the record.Epoch that an erasure must end, to cover all that the shards had when they gave some results.
// If only some have one, the call must wait: the others would list it as older than the copies which those have numbered.
func latestEpoch(results []*control.Result) (latest uint32, _ error) {
	for _, result := range results {
		latest = max(latest, result.GetEpoch())
	}
	// A split's pending child gives no result.
	if behind := slices.IndexFunc(results, func(r *control.Result) bool { return r != nil && r.Epoch == 0 }); behind >= 0 && latest > 0 {
		return 0, status.Errorf(codes.Unavailable, "shard %d has yet to hear that the upgrade is final: try again", behind)
	}
	return latest, nil
}
