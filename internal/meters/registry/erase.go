package registry

import (
	"cmp"
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Erasing has what only the caller of EraseMeters knows. Its functions may be nil.
type Erasing struct {
	// SparesLater is as in commandpb.Erase.
	SparesLater bool
	// OnWithheld is given what a restore would need, as the shards have applied it. Its time is 0 if none of them says.
	OnWithheld func(*backuppb.ErasureRecord)
	// BeforeIDsGo follows that if any of the meters has an external id. If it fails they keep theirs, by which the call can be repeated.
	// It must call goesOn every GoesOnEvery while it waits, or a busy shard may forget what the call's ticket is compared with.
	BeforeIDsGo func(goesOn func(context.Context)) error
}

// GoesOnEvery is for Erasing.BeforeIDsGo.
const GoesOnEvery = shortestGeneration / 4

// EraseMeters removes some meters, and then has every shard withhold their records. Any shard may
// have some: those of sessions that are no longer listed, and copies whose addresses were damaged.
func (g Registry) EraseMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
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
func (g Registry) reserve(ctx context.Context, euis []uint64, atMs int64) ([]*commandpb.Result, error) {
	// A listing cannot be undone, and only some shards know that a call is out of date.
	epoch, err := checkErasure(ctx, g.Shards, &commandpb.Erase{DevEuis: euis, SparesLater: g.Erasing.SparesLater})
	if err != nil {
		return nil, err
	}
	return g.eraseInEach(ctx, euis, nil, epoch, atMs)
}

// mostOnceListed is how many of a meter's ended sessions release 0.4 left listed. A shard may still have the others' rows.
const mostOnceListed = 4

// allSessions is listings, with those that are not listed. Only for a meter with so many do the shards search their rows.
func (g Registry) allSessions(ctx context.Context, euis []uint64) ([]*commandpb.SessionRef, error) {
	listed, err := g.listings(ctx, euis)
	known, counts, search := map[name]bool{}, map[uint64]int{}, &commandpb.Erase{OnlyCheck: true}
	for _, ref := range listed {
		known[nameOf(ref)] = true
		if counts[ref.DevEui]++; counts[ref.DevEui] == mostOnceListed {
			search.FindEnded = append(search.FindEnded, ref.DevEui)
		}
	}
	if err != nil || search.FindEnded == nil {
		return listed, err
	}
	found, err := g.Shards.InEach(ctx, func(int) *commandpb.Command { return erasing(search) })
	return append(listed, slices.DeleteFunc(allRefs(found), func(ref *commandpb.SessionRef) bool { return known[nameOf(ref)] })...), err
}

func (g Registry) withhold(ctx context.Context, euis []uint64, reserved []*commandpb.Result, atMs int64) error {
	listed, err := g.allSessions(ctx, euis)
	if err != nil {
		return err
	}
	epoch := latestEpoch(reserved)
	results, err := g.eraseInEach(ctx, euis, listed, epoch, atMs)
	if err != nil || g.Erasing.OnWithheld == nil {
		return err
	}
	record := &backuppb.ErasureRecord{DevEuis: euis, Epoch: epoch, SparesLater: g.Erasing.SparesLater}
	record.Addresses, record.Keys = g.ownedIn(results)
	for _, result := range results {
		record.UnixMs = max(record.UnixMs, result.GetErasedUnixMs())
	}
	record.UnixMs = cmp.Or(atMs, record.UnixMs)
	g.Erasing.OnWithheld(record)
	return nil
}

// ownedIn returns what the shards have said of their own addresses. A child also lists those of its sibling, and knows nothing of them.
func (g Registry) ownedIn(results []*commandpb.Result) (addrs []*commandpb.SessionRef, keys []*commandpb.ErasedKey) {
	for number, result := range results {
		addrs = append(addrs, slices.DeleteFunc(slices.Clone(result.GetRefs()), func(ref *commandpb.SessionRef) bool { return g.shardOf(ref.DevAddr) != number })...)
		if !g.Shards.Map.Sealed(number) {
			keys = append(keys, result.GetErasedKeys()...)
		}
	}
	return addrs, keys
}

func erasing(e *commandpb.Erase) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Erase{Erase: e}}
}

// eraseInEach takes the sealed shards last, since only their descendants know whether keys have passed on.
func (g Registry) eraseInEach(ctx context.Context, euis []uint64, listed []*commandpb.SessionRef, epoch uint32, atMs int64) ([]*commandpb.Result, error) {
	erasures, sealed := map[int]*commandpb.Erase{}, g.Shards.Map.Sealed
	for _, number := range g.Shards.Map.All() {
		erasures[number] = &commandpb.Erase{DevEuis: euis, AtUnixMs: atMs, Epoch: epoch, SparesLater: g.Erasing.SparesLater}
	}
	run := func(wantSealed bool) ([]*commandpb.Result, error) {
		numbers := slices.DeleteFunc(slices.Clone(g.Shards.Map.All()), func(number int) bool { return sealed(number) != wantSealed })
		return g.Shards.Among(ctx, numbers, func(number int) *commandpb.Command { return erasing(erasures[number]) })
	}
	for _, ref := range listed {
		e := erasures[g.shardOf(ref.DevAddr)]
		e.Sessions = append(e.Sessions, ref)
	}
	results, err := run(false)
	if err != nil {
		return nil, err
	}
	ancestors := func(addr uint32, tell func(*commandpb.Erase)) {
		for _, number := range g.Shards.Map.Lineage(g.shardOf(addr)) {
			if sealed(number) {
				tell(erasures[number])
			}
		}
	}
	addrs, keys := g.ownedIn(results)
	for _, ref := range addrs {
		ancestors(ref.DevAddr, func(e *commandpb.Erase) { e.Sessions = append(e.Sessions, ref) })
	}
	for _, key := range keys {
		ancestors(key.DevAddr, func(e *commandpb.Erase) { e.Keys = append(e.Keys, key) })
	}
	later, err := run(true)
	for number, result := range later {
		results[number] = cmp.Or(result, results[number])
	}
	return results, err
}

// noteResumed lets a meter's new session spare the frames whose times are guesses, if an earlier one has had a reading since its erasure.
func (k kin) noteResumed(sessions []completed) {
	resumed := map[uint64]bool{}
	for own, left := range k.bequests {
		if left.resumed {
			resumed[own.eui] = true
		}
	}
	for i := range sessions {
		sessions[i].resumed = resumed[sessions[i].DevEui]
	}
}

// dateHandovers ends the epoch in every shard, if any of some results tells of a handover of keys. Any shard may get the new
// holder's damaged reports, and the former meter's erasure must spare them. It asks only now, so that no earlier report is of a later epoch.
func dateHandovers(ctx context.Context, shards fanout.Shards, results []*commandpb.Result) error {
	if !slices.ContainsFunc(results, func(r *commandpb.Result) bool { return r.GetEpoch() != 0 }) {
		return nil
	}
	epoch, err := checkErasure(ctx, shards, &commandpb.Erase{})
	if err != nil {
		return err
	}
	_, err = shards.Everywhere(ctx, &commandpb.Command{Op: &commandpb.Command_BeginEpoch{BeginEpoch: epoch + 1}})
	return err
}

// checkErasure returns the latestEpoch, if every shard would list some meters' erasure.
func checkErasure(ctx context.Context, shards fanout.Shards, e *commandpb.Erase) (epoch uint32, _ error) {
	e.OnlyCheck = true
	checked, err := shards.Everywhere(ctx, erasing(e))
	if err != nil {
		return 0, err
	}
	return latestEpoch(checked), nil
}

// latestEpoch returns the record.Epoch that an erasure must end, to cover all that the shards had when they gave some results.
func latestEpoch(results []*commandpb.Result) (latest uint32) {
	for _, result := range results {
		latest = max(latest, result.GetEpoch())
	}
	return latest
}
