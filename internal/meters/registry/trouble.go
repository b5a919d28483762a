package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// handOverTroubles tells each new session how well the one that it replaces was served, so that a join hides no badly served meter.
// It returns those troubles by the replaced sessions. Where several are replaced at once, PassTroubles adds the others' later.
func (k kin) handOverTroubles(sessions []completed, listed enrolment) (bequeathed map[name]*api.MeterTrouble) {
	isCurrent := func(s *api.SessionInfo) bool { return s.GetState() == api.SessionState_SESSION_STATE_CURRENT }
	from := map[uint64]name{}
	for _, ref := range listed.earlier {
		if s := k.rows[nameOf(ref)]; isCurrent(s) && s.Trouble.GetCounters() > k.rows[from[ref.DevEui]].GetTrouble().GetCounters() {
			from[ref.DevEui] = nameOf(ref)
		}
	}
	bequeathed = map[name]*api.MeterTrouble{}
	for i, c := range sessions {
		earlier, has := from[c.DevEui]
		if !has || c.Pending {
			continue
		}
		// One that comes back would get its own losses again, from its successor.
		if own := nameOf(record.RefOf(c.Meter)); k.rows[own] == nil || isCurrent(k.rows[own]) && own != earlier {
			sessions[i].trouble, bequeathed[earlier] = k.rows[earlier].Trouble, k.rows[earlier].Trouble
		}
	}
	return bequeathed
}

// PassTroubles is for replaced sessions whose trouble has changed. Each session of their meters gets that of the
// one before it. If it has been replaced itself, its shard then asks for the same, so a change reaches the current one.
func (g Registry) PassTroubles(ctx context.Context, outdated []*commandpb.SessionRef) error {
	rolls, err := g.listings(ctx, euisOf(outdated))
	if err != nil {
		return err
	}
	// These are read first, so that one which changes again stays outdated. One that is not listed has no successor to tell.
	were, err := g.described(ctx, outdated)
	if err != nil {
		return err
	}
	var heirs []*commandpb.SessionRef
	before := map[uint64]*api.SessionInfo{}
	if _, err = g.describe(ctx, lastListings(rolls), func(eui uint64, s *api.SessionInfo) {
		if was := before[eui]; isLive(was) && isLive(s) {
			heir := refToSession(eui, s)
			heir.Trouble, heirs = was.Trouble, append(heirs, heir)
		}
		before[eui] = s
	}); err != nil {
		return err
	}
	if _, err = g.inSessionShards(ctx, heirs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_InheritTrouble{InheritTrouble: refs}}
	}); err != nil {
		return err
	}
	for _, ref := range outdated {
		ref.Trouble = were[nameOf(ref)].GetTrouble()
	}
	_, err = g.inSessionShards(ctx, outdated, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_TroublePassed{TroublePassed: refs}}
	})
	return err
}

// lastListings leaves out pending sessions, and the first listing of one that was removed and added again.
func lastListings(rolls []*commandpb.SessionRef) []*commandpb.SessionRef {
	last := make(map[name]*commandpb.SessionRef, len(rolls))
	for _, ref := range rolls {
		last[nameOf(ref)] = ref
	}
	return slices.DeleteFunc(rolls, func(ref *commandpb.SessionRef) bool { return ref.Pending || last[nameOf(ref)] != ref })
}
