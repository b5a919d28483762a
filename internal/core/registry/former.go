package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// A put that names one of a meter's former sessions is either stale, or mends a stale one, and nothing in it says which.
// So such a session gets no place for that alone, and loses no frame either:
//
//   - A replaced one has its waiting frames delivered. It stays accepted for as long as no reading speaks against it.
//   - A removed one displaces nothing, since its keys may have leaked.
//   - One that was pending when its meter was removed may take over from the session beside which it was, and from no other. That
//     session's return has undone the removal.

// formers is what a call has learnt of those of its sessions that would displace another, or have been displaced.
type formers struct {
	// contested sessions are replaced, and are to outlast their graces. takenUp ones were pending beside the one that they replace.
	contested, takenUp map[name]bool
	// judged is false below the fifth level.
	judged bool
}

func (g Registry) judgeFormers(ctx context.Context, listed *enrolment) (formers, error) {
	f := formers{contested: map[name]bool{}, takenUp: map[name]bool{}}
	withOthers, confirmed := euisOf(slices.Concat(listed.earlier, listed.overtaken)), map[uint64][]name{}
	asked := slices.DeleteFunc(slices.Clone(listed.refs), func(ref *control.SessionRef) bool {
		_, has := slices.BinarySearch(withOthers, ref.DevEui)
		if has && !ref.Pending && !slices.Contains(confirmed[ref.DevEui], nameOf(ref)) {
			confirmed[ref.DevEui] = append(confirmed[ref.DevEui], nameOf(ref))
		}
		return !has
	})
	results, err := g.inSessionShards(ctx, asked, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_DescribeFormer{DescribeFormer: refs}}
	})
	if err != nil {
		return f, unlessUnimplemented(err)
	}
	f.judged = true
	overtaken := namesOf(listed.overtaken)
	var all []*control.Former
	var euis []uint64
	for _, result := range results {
		for _, one := range result.GetFormer() {
			if one.Cold || one.Thawed || one.Ref.Beside != 0 || overtaken[nameOf(one.Ref)] {
				all, euis = append(all, one), append(euis, one.Ref.DevEui)
			}
		}
	}
	slices.Sort(euis)
	known, err := g.confirmedSessions(ctx, euis)
	if err != nil {
		return f, err
	}
	var promoted, demoted, reprieved []*control.SessionRef
	for _, one := range all {
		ref, own, current := one.Ref, nameOf(one.Ref), known.current(one.Ref.DevEui)
		alone := slices.Equal(confirmed[ref.DevEui], []name{own})
		switch {
		case current == nil || nameOfSession(ref.DevEui, current) == own:
			continue
		case alone && ref.Beside == nameOfSession(ref.DevEui, current).shortID:
			if f.takenUp[own] = true; overtaken[own] {
				promoted = append(promoted, ref)
			}
			continue
		}
		ref.Contested = alone && (current.LastDay == 0 || one.LastDay > current.LastDay)
		if f.contested[own] = ref.Contested; one.Thawed || one.Cold && ref.Contested {
			if reprieved = append(reprieved, ref); !overtaken[own] { // its home had forgotten it
				demoted = append(demoted, ref)
			}
		}
	}
	if err := g.enrolAfresh(ctx, listed, promoted, demoted); err != nil {
		return f, err
	}
	_, err = g.inSessionShards(ctx, reprieved, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_Reprieve{Reprieve: refs}}
	})
	return f, err
}

func namesOf(refs []*control.SessionRef) map[name]bool {
	names := make(map[name]bool, len(refs))
	for _, ref := range refs {
		names[nameOf(ref)] = true
	}
	return names
}

// removedAndStale returns those of a call's sessions that were removed so lately that they have no tombstone
// to refuse them, and would displace a live one. Their rows' pending sessions are as stale.
func (f formers) removedAndStale(listed enrolment, rows map[name]*api.SessionInfo) (stale []*control.SessionRef) {
	if !f.judged || len(listed.earlier) == 0 {
		return nil
	}
	displaced, refused := map[uint64][]name{}, map[uint64]bool{}
	for _, ref := range listed.earlier {
		if rows[nameOf(ref)].GetState() == api.SessionState_SESSION_STATE_CURRENT {
			displaced[ref.DevEui] = append(displaced[ref.DevEui], nameOf(ref))
		}
	}
	removed := func(ref *control.SessionRef) bool {
		return rows[nameOf(ref)] != nil && wasRemoved(rows[nameOf(ref)]) && !f.takenUp[nameOf(ref)]
	}
	for i, ref := range listed.refs {
		if !ref.Pending && removed(ref) && len(displaced[ref.DevEui]) > 0 {
			stale, refused[ref.DevEui] = append(stale, ref), true
		} else if listed.standings[i] == control.Standing_STANDING_SUPERSEDED { // the first try of this call has stored it, and failed before the next
			displaced[ref.DevEui] = slices.DeleteFunc(displaced[ref.DevEui], func(n name) bool { return n == nameOf(ref) })
		}
	}
	for _, ref := range listed.refs {
		if ref.Pending && removed(ref) && refused[ref.DevEui] {
			stale = append(stale, ref)
		}
	}
	return stale
}
