package shard

import (
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// AnyHearingUnpassed reports whether UnpassedHearings has any.
func AnyHearingUnpassed(s *State) bool { return s.accounts.Schedule.Hearings().AnyUnpassed() }

// UnpassedHearings returns some of the sessions that have been heard, and have yet to tell their meters' current ones.
func UnpassedHearings(s *State) (refs []*commandpb.SessionRef) {
	const atOnce = 4096
	hearings := s.accounts.Schedule.Hearings()
	rows := hearings.Unpassed()
	for _, r := range rows[:min(len(rows), atOnce)] {
		ref := refTo(s.sessions.At(r))
		ref.Hearings, refs = hearings.Of(r), append(refs, ref)
	}
	return refs
}

func hear(l *lifecycle, refs []*commandpb.SessionRef) *commandpb.Result {
	schedule := &l.accounts.Schedule
	for _, ref := range refs {
		if r, ok := l.sessions.LookUp(ref); ok && l.nowMs > 0 {
			if early := ref.EarlySilence; early != nil {
				schedule.InheritEarly(r, early.SinceUnixMs, l.nowMs, early.LastStation)
			}
			for _, h := range ref.Hearings {
				schedule.Hearings().Hear(r, h, l.nowMs)
			}
		}
	}
	return &commandpb.Result{}
}

func hearingsPassed(l *lifecycle, refs []*commandpb.SessionRef) *commandpb.Result {
	for _, ref := range refs {
		if r, ok := l.sessions.LookUp(ref); ok {
			l.accounts.Schedule.Hearings().Passed(r, ref.Hearings, ref.Told, l.nowMs)
		}
	}
	return &commandpb.Result{}
}
