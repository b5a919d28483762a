package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Nearly all of an import's sessions are alone: each is the only one that its meter's home lists. Such a session has
// nothing to inherit or replace, so the steps that compare a meter's sessions leave it out. Another call may still list a
// second one meanwhile, which is why its home is asked once more after it has been stored.

// noteAlone takes what the homes have said of each session. A later one of the same call may have joined it.
func (e *enrolment) noteAlone(alone []bool) {
	e.alone = alone
	if slices.Contains(alone, true) && slices.Contains(alone, false) {
		_, others := e.byAlone()
		withOthers := euisOf(others)
		for i, ref := range e.refs {
			alone[i] = alone[i] && !isOneOf(withOthers, ref)
		}
	}
}

func (e enrolment) byAlone() (alone, others []*commandpb.SessionRef) {
	if !slices.Contains(e.alone, false) {
		return e.refs, nil
	}
	for i, ref := range e.refs {
		if e.alone[i] {
			alone = append(alone, ref)
		} else {
			others = append(others, ref)
		}
	}
	return alone, others
}

// leaveOutAlone returns an enrolment without the stored sessions that are still alone.
func (g Registry) leaveOutAlone(ctx context.Context, listed enrolment) (enrolment, error) {
	alone, _ := listed.byAlone()
	homes, err := g.inHomeShards(ctx, alone, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_CheckAlone{CheckAlone: refs}}
	})
	var joined []uint64
	for _, home := range homes {
		joined = append(joined, home.GetNotAlone()...)
	}
	slices.Sort(joined)
	rest := listed
	rest.refs, rest.standings, rest.alone = nil, nil, nil
	for i, ref := range listed.refs {
		if !listed.alone[i] || isOneOf(joined, ref) {
			rest.refs, rest.standings, rest.alone = append(rest.refs, ref), append(rest.standings, listed.standings[i]), append(rest.alone, false)
		}
	}
	return rest, err
}
