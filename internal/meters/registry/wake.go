package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// wake gives their grace to the sessions that a call's meters had when they were disabled. Only their
// shards know which those are, so it names all that the homes list and the call has not met.
// It names a suspended pending one too, which the call does not replace, but may explain.
func (g Registry) wake(ctx context.Context, meters []*api.Meter, listed enrolment, rolls []*commandpb.SessionRef, stored storing) error {
	if len(rolls) == len(euisOf(rolls)) { // no meter has a second session
		return nil
	}
	met := make(map[name]bool, len(listed.refs))
	for _, ref := range slices.Concat(listed.refs, listed.earlier, listed.beside) {
		met[nameOf(ref)] = true
	}
	former := map[uint64][]*commandpb.SessionRef{}
	for _, ref := range rolls {
		if !met[nameOf(ref)] || ref.Pending && stored.suspended[nameOf(ref)] {
			former[ref.DevEui] = append(former[ref.DevEui], ref)
		}
	}
	var refs []*commandpb.SessionRef
	for _, m := range meters {
		if len(former[m.DevEui]) == 0 || m.Pending || !met[nameOf(record.RefOf(m))] {
			continue
		}
		for _, ref := range former[m.DevEui] {
			ref.ExpectedUntilUnixMs = stored.expectedUntil[nameOf(ref)]
			ref.AppSKeyFingerprint, refs = fingerprintOf(m), append(refs, ref)
		}
		delete(former, m.DevEui)
	}
	if err := g.supersedeStrays(ctx, refs, listed.refs, rolls); err != nil {
		return err
	}
	results, err := g.inSessionShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Wake{Wake: refs}}
	})
	if err == nil {
		err = g.relist(ctx, allRefs(results))
	}
	return err
}

// relist has some struck sessions listed as replaced.
func (g Registry) relist(ctx context.Context, refs []*commandpb.SessionRef) error {
	_, err := g.inHomeShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Relist{Relist: refs}}
	})
	return err
}
