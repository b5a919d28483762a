package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// noteReimports tells the shards of a cluster that is shut which sessions a put has stored, so that it opens only once none has stale keys.
// A meter's current session answers for a pending one that the call leaves out, since its server may have dropped that offer long ago.
func (g Registry) noteReimports(ctx context.Context, stored enrolment, rolls []*commandpb.SessionRef) error {
	if g.Recovery == 0 {
		return nil
	}
	current := map[uint64]bool{}
	for i, ref := range stored.refs {
		if !ref.Pending && stored.standings[i] != commandpb.Standing_STANDING_SUPERSEDED {
			current[ref.DevEui] = true
		}
	}
	offers := slices.DeleteFunc(slices.Clone(rolls), func(ref *commandpb.SessionRef) bool { return !ref.Pending || !current[ref.DevEui] })
	_, err := g.inSessionShards(ctx, slices.Concat(stored.refs, offers), func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_NoteReimports{NoteReimports: &commandpb.Reimports{Recovery: g.Recovery, Refs: refs.Refs}}}
	})
	return err
}
