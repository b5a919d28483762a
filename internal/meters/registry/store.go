package registry

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// storing is what the shards of their addresses say of some sessions.
type storing struct {
	refused    map[name]bool // true if it is outdated, and false if it has a twin or no room
	mended     map[name]bool // replaced ones that were given other settings, or their AppSKey
	suspended  map[name]bool // of the same meters, and still so
	contested  map[name]bool // see formers
	conflicts  []*api.KeyConflict
	appKeys    []*commandpb.AppKeyChange
	oldKeys    []uint64 // the meters whose earlier frames wait for a word on their AppSKey
	closed     []uint64 // the meters whose handovers could not be reopened
	unlist     []*commandpb.SessionRef
	crowdedOut []*commandpb.SessionRef // those whose addresses are full
	// expectedUntil is for the references of the sessions that these replace.
	expectedUntil map[name]int64
	// bequeathed is too, and has the trouble that each has handed on.
	bequeathed map[name]*api.MeterTrouble
	inArrears  map[uint64]bool // by meter
	// formats are for the sessions that these replace, once they are marked as such.
	formats []*commandpb.SettingsChange
}

func (s storing) leftOut(ref *commandpb.SessionRef) bool {
	_, refused := s.refused[nameOf(ref)]
	return refused
}

// kin is what the cluster has of those of a call's meters that have more than one session.
type kin struct {
	rows     map[name]*api.SessionInfo
	bequests map[name]bequest // of the other sessions
	freed    []*commandpb.SessionRef
	// settings has a key for each such meter. They are those of its last confirmed session, or else of a pending one.
	settings map[uint64]*api.SessionInfo
	// offered has the pending session of each meter that has a confirmed one too.
	offered map[uint64]*commandpb.SessionRef
	// pending has those, and the pending ones that they have replaced.
	pending map[name]bool
	// later has the sessions that are not their meter's first import, at least those that come with a counter.
	later map[name]bool
	// returns has those of the call's sessions that may come back from their tombstones.
	returns map[name]bool
}

func (g Registry) kinOf(ctx context.Context, meters []*api.Meter, listed enrolment, takenUp map[name]bool) (kin, error) {
	k := kin{rows: map[name]*api.SessionInfo{}, settings: map[uint64]*api.SessionInfo{}, offered: map[uint64]*commandpb.SessionRef{}, pending: map[name]bool{}}
	others := slices.Concat(listed.earlier, listed.beside)
	for _, ref := range slices.Concat(others, listed.overtaken) {
		k.settings[ref.DevEui] = nil
	}
	asked := slices.Clone(listed.beside)
	for i, m := range meters {
		if m.NextFcnt > 0 && !listed.alone[i] {
			asked = append(asked, listed.refs[i])
		}
	}
	rolls, err := g.listings(ctx, euisOf(asked))
	if err != nil {
		return k, err
	}
	_, accompanied := listed.byAlone()
	k.later = laterSessions(accompanied, rolls)
	withBoth := euisOf(listed.beside)
	for _, ref := range rolls {
		if _, both := slices.BinarySearch(withBoth, ref.DevEui); both && ref.Pending {
			k.pending[nameOf(ref)], k.offered[ref.DevEui] = true, ref
		}
	}
	called := slices.DeleteFunc(slices.Clone(listed.refs), func(ref *commandpb.SessionRef) bool { return !k.has(ref.DevEui) && !k.later[nameOf(ref)] })
	freed, err := g.describe(ctx, called, func(eui uint64, s *api.SessionInfo) { k.rows[nameOfSession(eui, s)] = s })
	if err != nil {
		return k, err
	}
	confirmed := map[uint64]bool{}
	k.bequests = make(map[name]bequest, len(others))
	k.freed, err = g.describeWithBequests(ctx, others, func(eui uint64, s *api.SessionInfo, left bequest) {
		own := nameOfSession(eui, s)
		if k.rows[own], k.bequests[own] = s, left; !k.pending[own] || !confirmed[eui] {
			k.settings[eui], confirmed[eui] = s, !k.pending[own]
		}
	})
	for _, ref := range listed.refs {
		if offered := k.offered[ref.DevEui]; offered != nil && k.rows[nameOf(offered)] != nil {
			k.later[nameOf(ref)] = true
		}
	}
	k.returns = k.returning(listed, freed, takenUp)
	k.freed = slices.DeleteFunc(k.freed, func(ref *commandpb.SessionRef) bool { return k.returns[nameOf(ref)] }) // they stay listed
	return k, err
}

// laterSessions returns a call's sessions but for each new meter's first. A meter is new if its home lists
// only sessions of this call, and so none of a removal. That stays true for the repeat of a call that failed halfway.
func laterSessions(called, rolls []*commandpb.SessionRef) map[name]bool {
	inCall := make(map[name]bool, len(called))
	for _, ref := range called {
		inCall[nameOf(ref)] = true
	}
	oldest, known := make(map[uint64]name, len(rolls)), map[uint64]bool{}
	for _, ref := range slices.Backward(rolls) {
		if oldest[ref.DevEui] = nameOf(ref); !inCall[nameOf(ref)] {
			known[ref.DevEui] = true
		}
	}
	later := map[name]bool{}
	for _, ref := range called {
		if first, listed := oldest[ref.DevEui]; listed && (known[ref.DevEui] || first != nameOf(ref)) {
			later[nameOf(ref)] = true
		}
	}
	return later
}

func (k kin) has(eui uint64) bool {
	_, has := k.settings[eui]
	return has
}

func isLive(s *api.SessionInfo) bool {
	return s != nil && s.State != api.SessionState_SESSION_STATE_ENDED
}

// wasRemoved is false for a session that ended with its grace, since only a removal remembers the fingerprint.
func wasRemoved(s *api.SessionInfo) bool { return !isLive(s) && len(s.AppSKeyFingerprint) > 0 }

// store puts sessions in their shards.
func (g Registry) store(ctx context.Context, meters []*api.Meter, listed enrolment, known knownMeters, former formers) (storing, error) {
	k, err := g.kinOf(ctx, meters, listed, former.takenUp)
	if err != nil {
		return storing{}, err
	}
	s := storing{refused: map[name]bool{}, mended: map[name]bool{}, suspended: map[name]bool{}, contested: former.contested, unlist: k.freed}
	for _, ref := range former.stale(listed, k) {
		s.refused[nameOf(ref)], s.unlist = true, append(s.unlist, ref)
	}
	for own, row := range k.rows {
		if row.Suspended {
			s.suspended[own] = true
		}
	}
	sessions, changes := s.plan(meters, listed, k)
	s.formats = k.formatsForUnheard(listed)
	s.expectedUntil = k.handOverSilences(sessions, listed, known)
	s.inArrears, s.bequeathed = k.announceArrears(sessions, known), k.handOverTroubles(sessions, listed)
	k.handOverTraces(sessions, listed)
	k.noteResumed(sessions)
	// These go first, since the repeat of a call that has stored its sessions finds nothing changed.
	if err := g.configure(ctx, changes); err != nil {
		return storing{}, err
	}
	for _, some := range k.firstImportsAhead(sessions) {
		results, err := fanout.Scatter(ctx, g.Shards, some, func(m completed) int { return g.shardOf(m.DevAddr) }, g.putCommand)
		for _, result := range results {
			s.note(result)
		}
		if err == nil {
			err = dateHandovers(ctx, g.Shards, results)
		}
		if err != nil {
			return s, err
		}
	}
	return s, nil
}

func (g Registry) configure(ctx context.Context, changes []*commandpb.SettingsChange) error {
	_, err := fanout.Scatter(ctx, g.Shards, changes, func(c *commandpb.SettingsChange) int { return g.shardOf(c.Ref.DevAddr) }, func(changes []*commandpb.SettingsChange) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Configure{Configure: &commandpb.Configure{Changes: changes}}}
	})
	return err
}

// firstImportsAhead holds back the other sessions of each meter whose first one closes counters, until that is stored.
// So a meter that has a row for its pending session, and none for its oldest, was known before, and is not left from a call that failed halfway.
func (k kin) firstImportsAhead(sessions []completed) [][]completed {
	var rest []completed
	closes := map[uint64]bool{}
	ahead := slices.DeleteFunc(sessions, func(c completed) bool {
		if closes[c.DevEui] {
			rest = append(rest, c)
			return true
		}
		if c.NextFcnt > 0 && k.has(c.DevEui) {
			own := nameOf(record.RefOf(c.Meter))
			closes[c.DevEui] = !k.later[own] && k.rows[own] == nil
		}
		return false
	})
	return [][]completed{ahead, rest}
}

// plan returns the sessions to put, and the changes of their meters' settings that pending and replaced sessions must follow.
func (s *storing) plan(meters []*api.Meter, listed enrolment, k kin) (sessions []completed, changes []*commandpb.SettingsChange) {
	sessions = make([]completed, 0, len(meters))
	replaced := k.replaced(listed)
	for i, m := range meters {
		own := nameOf(listed.refs[i])
		if s.refused[own] {
			continue
		}
		row, was := k.rows[own], k.settings[m.DevEui]
		if isLive(row) {
			was = row
		}
		c := complete(m, was)
		c.replaces = k.has(m.DevEui) && !k.returns[own]
		switch offered := k.offered[m.DevEui]; {
		case listed.standings[i] == commandpb.Standing_STANDING_SUPERSEDED && row != nil && !wasRemoved(row):
			// One with no row, or a removal's, was listed by a call that then failed, and is still owed its grace.
			if !mends(m, row) {
				continue
			}
			s.mended[own], c.mends = true, true
		case k.has(m.DevEui) && (!m.Pending || was == nil):
			k.settings[m.DevEui] = settingsOf(m) // for its next session in this call
			if !isLive(row) {                    // new firmware may have come with the join, and the other sessions' backlogs need their own formats
				break
			}
			for _, ref := range replaced[m.DevEui] {
				changes = appendCorrection(changes, ref, changeToFollow(k.rows[nameOf(ref)], was, m))
			}
			if offered != nil {
				if change := changeToFollow(k.rows[nameOf(offered)], was, m); change != nil {
					change.Ref, changes = offered, append(changes, change)
				}
			}
		}
		if k.later[own] && row == nil && m.NextFcnt > 0 {
			sessions = append(sessions, c.fromZero())
		}
		sessions = append(sessions, c)
		delete(s.suspended, own)
	}
	return sessions, changes
}

// replaced returns, by meter, the sessions that were replaced before a call, and are still live.
func (k kin) replaced(listed enrolment) map[uint64][]*commandpb.SessionRef {
	refs := map[uint64][]*commandpb.SessionRef{}
	for _, ref := range listed.earlier {
		if row := k.rows[nameOf(ref)]; row.GetState() == api.SessionState_SESSION_STATE_SUPERSEDED {
			refs[ref.DevEui] = append(refs[ref.DevEui], refToSession(ref.DevEui, row))
		}
	}
	return refs
}

// formatsForUnheard follows plan. It gives each meter's formats to its earlier sessions that have had no reading, since a wrong list may be why.
func (k kin) formatsForUnheard(listed enrolment) (changes []*commandpb.SettingsChange) {
	for _, ref := range listed.earlier {
		if row := k.rows[nameOf(ref)]; isLive(row) && row.LastDay == 0 {
			if c := changeFrom(row, complete(&api.Meter{}, k.settings[ref.DevEui]).Meter); c.GetHeader() || c.GetLength() {
				changes = append(changes, &commandpb.SettingsChange{Ref: refToSession(ref.DevEui, row), Beside: c.Settings})
			}
		}
	}
	return changes
}

// mends reports whether a completed meter has anything new for its session, which a later one has replaced. Only
// then is that put again, and marked again, since this begins its grace afresh.
func mends(m *api.Meter, row *api.SessionInfo) bool {
	switch {
	case !isLive(row):
		return false
	case !hasAppKey(row, m), !m.KeepAppSKey && row.NoAppSKey != (*frame.Key)(m.AppSKey).IsWithheld():
		return !m.KeysChangeTogether
	}
	lowers := row.LastDay == 0 && m.NextFcnt > 0 && !m.InUse && row.NextFcnt-min(row.NextFcnt, m.NextFcnt) > record.WindowBits
	return row.Suspended || m.AppSKeySince != nil || lowers || changeFrom(row, m) != nil
}

// fromZero returns a known meter's new session as it began. Put before the session itself, it leaves open the counters
// that the network server has seen, whose frames may still be on their way from a station.
func (c completed) fromZero() completed {
	c.Meter = proto.CloneOf(c.Meter)
	c.NextFcnt, c.Reopen = 0, false // or all below its counter would be said to stay closed
	return c
}

func (s *storing) note(result *commandpb.Result) {
	twice := func(a, b *api.KeyConflict) bool { return proto.Equal(a, b) } // as after fromZero
	s.conflicts = append(s.conflicts, slices.CompactFunc(slices.Clone(result.GetConflicts()), twice)...)
	s.unlist = slices.Concat(s.unlist, result.GetRefs(), result.GetOutdated())
	s.appKeys = append(s.appKeys, result.GetAppKeyChanges()...)
	s.oldKeys = append(s.oldKeys, result.GetOldKeyDevEuis()...)
	s.closed = append(s.closed, result.GetStillClosedDevEuis()...)
	twins := map[name]bool{}
	for _, c := range result.GetConflicts() {
		twins[name{eui: c.DevEui, addr: c.DevAddr}] = true
	}
	for _, ref := range result.GetRefs() {
		if s.refused[nameOf(ref)] = false; !twins[name{eui: ref.DevEui, addr: ref.DevAddr}] {
			s.crowdedOut = append(s.crowdedOut, ref)
		}
	}
	for _, ref := range result.GetOutdated() {
		s.refused[nameOf(ref)] = true
	}
}
