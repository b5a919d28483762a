package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/internal/control"
)

// A home shard takes any session that it does not know for the meter's newest. That is wrong if a
// stale export names one whose join was missed. Only the meter's readings can show it.

// reinstate makes a replaced session current again, if the caller names no other for
// its meter, it is still heard, and the current one was last heard on an earlier day, or never.
func (g Registry) reinstate(ctx context.Context, listed *enrolment) error {
	rows, err := g.described(ctx, listed.overtaken)
	if err != nil {
		return err
	}
	heard := slices.DeleteFunc(slices.Clone(listed.overtaken), func(ref *control.SessionRef) bool { return ref.Pending || !rows[nameOf(ref)].GetStillHeard() })
	if len(heard) == 0 {
		return nil
	}
	known, err := g.confirmedSessions(ctx, euisOf(heard))
	if err != nil {
		return err
	}
	chosen := map[uint64]name{}
	for _, ref := range heard {
		if rows[nameOf(ref)].LastDay > known.current(ref.DevEui).GetLastDay() {
			chosen[ref.DevEui] = nameOf(ref)
		}
	}
	isChosen := func(ref *control.SessionRef) bool { return chosen[ref.DevEui] == nameOf(ref) }
	for _, ref := range listed.refs {
		if !ref.Pending && !isChosen(ref) {
			delete(chosen, ref.DevEui)
		}
	}
	if len(chosen) == 0 {
		return nil
	}
	// Off the list, it is new to its home, also for the repeat of a call that fails here.
	if err := g.unlist(ctx, slices.DeleteFunc(heard, func(ref *control.SessionRef) bool { return !isChosen(ref) })); err != nil {
		return err
	}
	again, err := g.enrol(ctx, listed.refs)
	if err != nil {
		return err
	}
	for i, ref := range listed.refs {
		if !isChosen(ref) {
			again.standings[i] = listed.standings[i]
		}
	}
	*listed = again
	return nil
}
