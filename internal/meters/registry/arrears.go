package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// A session whose interval changes counts its overdue readings for good, and keeps a note of them. Its meter may have joined
// again by then, so the notes go to its successor. That happens only once the session has been marked as replaced,
// because from then on it clears no more than its own counters account for, and the two cannot clear the same readings.

func arrearsOf(s *api.SessionInfo) *api.Arrears {
	return &api.Arrears{SinceUnixMs: s.Silence.SinceUnixMs, IntervalS: s.IntervalS, LastStation: s.Silence.LastStation, Type: s.Type}
}

func refToSession(eui uint64, s *api.SessionInfo) *commandpb.SessionRef {
	return &commandpb.SessionRef{DevEui: eui, DevAddr: s.DevAddr, ShortId: record.ShortID(s.Session)}
}

// announceArrears tells sessions that they may be given some, and returns their meters.
func (k kin) announceArrears(sessions []completed, known knownMeters) (inArrears map[uint64]bool) {
	others := knownMeters{}
	for own, s := range k.rows {
		others[own.eui] = append(others[own.eui], s)
	}
	inArrears = map[uint64]bool{}
	for i, c := range sessions {
		mayHave := func(s *api.SessionInfo) bool {
			return (len(s.Arrears) > 0 || s.IntervalS > 0 && s.IntervalS != c.GetIntervalS()) && s.Session != record.SessionID(c.Meter)
		}
		if inArrears[c.DevEui] || slices.ContainsFunc(others[c.DevEui], mayHave) || slices.ContainsFunc(known[c.DevEui], mayHave) {
			if inArrears[c.DevEui] = true; c.arrears == nil {
				sessions[i].arrears = &api.Arrears{MayFollow: true}
			}
		}
	}
	return inArrears
}

// passArrears takes all listings of some meters, and gives each current session the notes of those before it.
func (g Registry) passArrears(ctx context.Context, rolls []*commandpb.SessionRef, meters map[uint64]bool) error {
	if len(meters) == 0 {
		return nil
	}
	confirmed := slices.DeleteFunc(slices.Clone(rolls), func(ref *commandpb.SessionRef) bool { return !meters[ref.DevEui] || ref.Pending })
	known, err := g.byMeter(ctx, confirmed)
	if err != nil {
		return err
	}
	var changes []*commandpb.SettingsChange
	for _, eui := range euisOf(confirmed) {
		if all := known[eui]; len(all) > 1 && all[len(all)-1].State == api.SessionState_SESSION_STATE_CURRENT {
			changes = appendGifts(changes, eui, all[len(all)-1], unjudged(all[:len(all)-1]))
		}
	}
	return g.configure(ctx, changes)
}

// unjudged merges the notes of some sessions, oldest first. A session that has been given a note may have judged a part of it since.
func unjudged(sessions []*api.SessionInfo) (notes []*api.Arrears) {
	for _, s := range sessions {
		notes = slices.DeleteFunc(notes, func(a *api.Arrears) bool { return slices.ContainsFunc(s.Arrears, a.Overlaps) })
		notes = append(notes, s.Arrears...)
	}
	return slices.DeleteFunc(notes, func(a *api.Arrears) bool { return a.GetCount() == 0 })
}

func appendGifts(changes []*commandpb.SettingsChange, eui uint64, heir *api.SessionInfo, notes []*api.Arrears) []*commandpb.SettingsChange {
	for _, a := range notes {
		ref := refToSession(eui, heir)
		ref.Arrears, changes = a, append(changes, &commandpb.SettingsChange{Ref: ref})
	}
	return changes
}

// giveArrears is for all sessions of some meters, oldest first, which are about to end. If a meter has moved on to its pending
// session, no promotion will now divide the current one's silence. So the pending one is told what that counts as it ends.
func (g Registry) giveArrears(ctx context.Context, ending []*commandpb.SessionRef) error {
	count := make(map[uint64]int, len(ending))
	for _, ref := range ending {
		count[ref.DevEui]++
	}
	several := slices.DeleteFunc(slices.Clone(ending), func(ref *commandpb.SessionRef) bool { return count[ref.DevEui] == 1 })
	if err := g.flushHearings(ctx, several); err != nil {
		return err
	}
	current := map[uint64]*api.SessionInfo{}
	var changes []*commandpb.SettingsChange
	_, err := g.describe(ctx, several, func(eui uint64, s *api.SessionInfo) {
		if s.State != api.SessionState_SESSION_STATE_CURRENT {
			return
		}
		if was := current[eui]; was != nil && was.Session != s.Session && s.LastDay > 0 {
			notes := unjudged([]*api.SessionInfo{was})
			if was.Silence.GetHeritable() && (s.Silence == nil || s.Silence.SinceUnixMs > was.Silence.SinceUnixMs) {
				notes = append(notes, arrearsOf(was))
			}
			changes = appendGifts(changes, eui, s, notes)
		}
		current[eui] = s
	})
	if err != nil {
		return err
	}
	return g.configure(ctx, changes)
}
