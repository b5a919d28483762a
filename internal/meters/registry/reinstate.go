package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// A home shard takes any session that it does not know for the meter's newest. That is wrong if a
// stale export names one whose join was missed. Only the meter's readings can show it, or a caller that knows the sessions' order.

// reinstate makes a replaced session current again, if the caller names no other for its meter. Either the caller knows it to
// be later than the current one, or it is still heard, and the current one was last heard on an earlier day, or never.
func (g Registry) reinstate(ctx context.Context, meters []*api.Meter, listed *enrolment) error {
	rows, err := g.described(ctx, listed.overtaken)
	if err != nil {
		return err
	}
	laterThan := map[name][]uint64{}
	for _, m := range meters {
		if len(m.LaterThan) > 0 {
			laterThan[nameOf(record.RefOf(m))] = m.LaterThan
		}
	}
	claimants := slices.DeleteFunc(slices.Clone(listed.overtaken), func(ref *commandpb.SessionRef) bool {
		row := rows[nameOf(ref)]
		return ref.Pending || !row.GetStillHeard() && (!isLive(row) || laterThan[nameOf(ref)] == nil)
	})
	if len(claimants) == 0 {
		return nil
	}
	known, err := g.confirmedSessions(ctx, euisOf(claimants))
	if err != nil {
		return err
	}
	chosen := map[uint64]name{}
	for _, ref := range claimants {
		row, current := rows[nameOf(ref)], known.current(ref.DevEui)
		if row.StillHeard && row.LastDay > current.GetLastDay() || current != nil && slices.Contains(laterThan[nameOf(ref)], current.Session) {
			chosen[ref.DevEui] = nameOf(ref)
		}
	}
	isChosen := func(ref *commandpb.SessionRef) bool { return chosen[ref.DevEui] == nameOf(ref) }
	for _, ref := range listed.refs {
		if !ref.Pending && !isChosen(ref) {
			delete(chosen, ref.DevEui)
		}
	}
	return g.enrolAfresh(ctx, listed, slices.DeleteFunc(claimants, func(ref *commandpb.SessionRef) bool { return !isChosen(ref) }), nil)
}

// offerAgain makes a replaced session pending again, if the caller has it so beside the meter's current one, and no other is pending.
// A disabled meter that returns without its pending session leaves that listed as replaced, although the meter may yet use it.
func (g Registry) offerAgain(ctx context.Context, listed *enrolment) error {
	withBoth := euisOf(listed.beside)
	offers := slices.DeleteFunc(slices.Clone(listed.overtaken), func(ref *commandpb.SessionRef) bool {
		_, hasAnother := slices.BinarySearch(withBoth, ref.DevEui)
		return !ref.Pending || hasAnother
	})
	if len(offers) == 0 {
		return nil
	}
	known, err := g.confirmedSessions(ctx, euisOf(offers))
	if err != nil {
		return err
	}
	upToDate := map[uint64]bool{}
	for i, ref := range listed.refs {
		if s := known.current(ref.DevEui); !ref.Pending && s != nil {
			upToDate[ref.DevEui] = listed.standings[i] == commandpb.Standing_STANDING_KNOWN && nameOfSession(ref.DevEui, s) == nameOf(ref)
		}
	}
	return g.enrolAfresh(ctx, listed, slices.DeleteFunc(offers, func(ref *commandpb.SessionRef) bool { return !upToDate[ref.DevEui] }), nil)
}

// enrolAfresh lists some of a call's sessions as if they were new, and others as their meters' oldest.
func (g Registry) enrolAfresh(ctx context.Context, listed *enrolment, newest, oldest []*commandpb.SessionRef) error {
	refs := slices.Concat(newest, oldest)
	if len(refs) == 0 {
		return nil
	}
	// Off the list, each is new to its home, also for the repeat of a call that fails here.
	if err := g.unlist(ctx, refs); err != nil {
		return err
	}
	if _, err := g.inHomeShards(ctx, oldest, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Regain{Regain: &commandpb.Regain{Refs: refs.Refs}}}
	}); err != nil {
		return err
	}
	if err := g.relist(ctx, oldest); err != nil {
		return err
	}
	again, err := g.enrol(ctx, listed.refs)
	if err != nil {
		return err
	}
	fresh := map[name]bool{}
	for _, ref := range refs {
		fresh[nameOf(ref)] = true
	}
	for i, ref := range listed.refs {
		if !fresh[nameOf(ref)] {
			again.standings[i] = listed.standings[i]
		}
	}
	*listed = again
	return nil
}
