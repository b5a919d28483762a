package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A put that names one of a meter's former sessions is either stale, or mends a stale one, and nothing in it says which.
// So such a session gets no place for that alone, and loses no frame either:
//
//   - A replaced one has its waiting frames delivered. It stays accepted for as long as no reading speaks against it.
//   - A removed one displaces nothing, and does not become pending beside another, since its keys may have leaked.
//   - A disabled one is no such session. Its meter's return would have woken it, so beside a live one it shows that a loss has undone that.
//   - One that was pending when its meter was removed may take over from the session beside which it was, and from no other. That
//     session's return has undone the removal.

// formers is what a call has learnt of those of its sessions that would displace another, or have been displaced.
type formers struct {
	// contested sessions are replaced, and are to outlast their graces. takenUp ones were pending beside the one that they replace.
	contested, takenUp map[name]bool
	// told is what their shards have said.
	told map[name]*commandpb.Former
}

func (g Registry) judgeFormers(ctx context.Context, listed *enrolment) (formers, error) {
	f := formers{contested: map[name]bool{}, takenUp: map[name]bool{}, told: map[name]*commandpb.Former{}}
	withOthers, confirmed := euisOf(slices.Concat(listed.earlier, listed.overtaken)), map[uint64][]name{}
	withBoth := euisOf(listed.beside)
	asked := slices.DeleteFunc(slices.Clone(listed.refs), func(ref *commandpb.SessionRef) bool {
		if isOneOf(withOthers, ref) && !ref.Pending && !slices.Contains(confirmed[ref.DevEui], nameOf(ref)) {
			confirmed[ref.DevEui] = append(confirmed[ref.DevEui], nameOf(ref))
		}
		return !isOneOf(withOthers, ref) && (!ref.Pending || !isOneOf(withBoth, ref))
	})
	results, err := g.inSessionShards(ctx, asked, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_DescribeFormer{DescribeFormer: refs}}
	})
	if err != nil {
		return f, err
	}
	overtaken := namesOf(listed.overtaken)
	var all []*commandpb.Former
	var euis []uint64
	for _, result := range results {
		for _, one := range result.GetFormer() {
			f.told[nameOf(one.Ref)] = one
			if isOneOf(withOthers, one.Ref) && (one.Cold || one.Thawed || one.Ref.Beside != 0 || overtaken[nameOf(one.Ref)]) {
				all, euis = append(all, one), append(euis, one.Ref.DevEui)
			}
		}
	}
	slices.Sort(euis)
	known, err := g.confirmedSessions(ctx, euis)
	if err != nil {
		return f, err
	}
	var promoted, demoted, reprieved []*commandpb.SessionRef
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
	_, err = g.inSessionShards(ctx, reprieved, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Reprieve{Reprieve: refs}}
	})
	return f, err
}

func isOneOf(sortedEUIs []uint64, ref *commandpb.SessionRef) bool {
	_, found := slices.BinarySearch(sortedEUIs, ref.DevEui)
	return found
}

func namesOf(refs []*commandpb.SessionRef) map[name]bool {
	names := make(map[name]bool, len(refs))
	for _, ref := range refs {
		names[nameOf(ref)] = true
	}
	return names
}

// stale returns those of a call's sessions that have ended, and must not come back. A tombstone refuses some more.
func (f formers) stale(listed enrolment, k kin) (stale []*commandpb.SessionRef) {
	if len(listed.earlier)+len(listed.beside) == 0 {
		return nil
	}
	displaced, refused := liveByMeter(listed.earlier, k.rows), map[uint64]bool{}
	// One that is listed as replaced stays so, unless it was removed. An erased one looks as if its grace had ended.
	returns := func(i int) bool {
		own := nameOf(listed.refs[i])
		row := k.rows[own]
		return row != nil && !isLive(row) && !f.takenUp[own] && (wasRemoved(row) || f.told[own].GetEnded() && listed.standings[i] != commandpb.Standing_STANDING_SUPERSEDED)
	}
	for i, ref := range listed.refs {
		if !ref.Pending && returns(i) && !f.told[nameOf(ref)].GetDormant() && slices.ContainsFunc(displaced[ref.DevEui], func(n name) bool { return !k.pending[n] }) {
			stale, refused[ref.DevEui] = append(stale, ref), true
		} else if listed.standings[i] == commandpb.Standing_STANDING_SUPERSEDED { // the first try of this call has stored it, and failed before the next
			displaced[ref.DevEui] = slices.DeleteFunc(displaced[ref.DevEui], func(n name) bool { return n == nameOf(ref) })
		}
	}
	// Once a session is pending, its frames are accepted, and any put can make it current.
	named, rivals := namesOf(listed.refs), liveByMeter(slices.Concat(listed.earlier, listed.beside), k.rows)
	for i, ref := range listed.refs {
		isLater := func(rival name) bool {
			return k.rows[rival].State == api.SessionState_SESSION_STATE_CURRENT && !named[rival] && rival.shortID != f.told[nameOf(ref)].GetRef().GetBeside()
		}
		if ref.Pending && (returns(i) || k.returns[nameOf(ref)]) && (refused[ref.DevEui] || slices.ContainsFunc(rivals[ref.DevEui], isLater)) {
			stale = append(stale, ref)
		}
	}
	return stale
}

func liveByMeter(refs []*commandpb.SessionRef, rows map[name]*api.SessionInfo) map[uint64][]name {
	live := map[uint64][]name{}
	for _, ref := range refs {
		if isLive(rows[nameOf(ref)]) {
			live[ref.DevEui] = append(live[ref.DevEui], nameOf(ref))
		}
	}
	return live
}
