package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A stray is a session that is current in its own shard, while its home has another for current. A census lists
// those, after a loss, and cannot say whether they came before that one or after it. The home's is taken for the later.
// If that is wrong, the stray goes on delivering while it is heard, and otherwise goes cold, which loses nothing.

// supersedeStrays has those of some struck sessions count as replaced that are strays beside one of some successors.
func (g Registry) supersedeStrays(ctx context.Context, struck, successors, rolls []*commandpb.SessionRef) error {
	rows, err := g.described(ctx, struck)
	strays := slices.DeleteFunc(slices.Clone(struck), func(ref *commandpb.SessionRef) bool {
		return ref.Pending || rows[nameOf(ref)].GetState() != api.SessionState_SESSION_STATE_CURRENT
	})
	if err != nil || len(strays) == 0 {
		return err
	}
	newest := newestIn(rolls)
	known, err := g.byMeter(ctx, slices.DeleteFunc(slices.Clone(successors), func(ref *commandpb.SessionRef) bool {
		return ref.Pending || newest[place{ref.DevEui, false}] != nameOf(ref)
	}))
	if err != nil {
		return err
	}
	strays = slices.DeleteFunc(strays, func(ref *commandpb.SessionRef) bool {
		own, next := rows[nameOf(ref)], known.current(ref.DevEui)
		return next.GetState() != api.SessionState_SESSION_STATE_CURRENT || next.Session == own.Session
	})
	if _, err = g.inSessionShards(ctx, strays, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: refs}}
	}); err != nil {
		return err
	}
	return g.relist(ctx, strays)
}
