package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// RefOf returns the reference to a meter's session.
func RefOf(m *api.Meter) *control.SessionRef {
	return &control.SessionRef{DevEui: m.DevEui, DevAddr: m.DevAddr, ShortId: ShortID(SessionID(m))}
}

// keeps says which of a live session's settings a put leaves as they are.
type keeps struct{ header, deviceType, length bool }

func flagged(flags []bool, i int) bool { return i < len(flags) && flags[i] }

func (s *State) put(put *control.Put) *control.Result {
	if s.sessions.used()+len(put.Meters) > maxSessions {
		return errFull
	}
	result := &control.Result{}
	for i, m := range put.Meters {
		s.warmed += warmAhead(s.sessions, put.Meters, i, func(m *api.Meter) uint64 { return uint64(m.DevAddr) })
		id := SessionID(m)
		r, stored := s.rowOf(m, id)
		live := stored && !session(s.sessions.at(r)).is(flagEnded)
		liveTwins, endedTwins := s.twinsOf(m.DevEui, m.DevAddr, m.NwkSKey)
		recent, grave := s.tombstones.of(m)
		old, _ := s.exhumed.of(m) // which stays in the archive, even if the session has had a row since
		buried := recent != nil || old != nil
		switch {
		case s.modern() && len(liveTwins) > 0:
			result.Conflicts = append(result.Conflicts, conflict(m.DevEui, s.sessions.at(liveTwins[0])))
			if !live {
				result.Refs = append(result.Refs, RefOf(m))
			}
			continue
		case flagged(put.Replaces, i) && (recent.isOf(id) || old.isOf(id) && !stored):
			result.Outdated = append(result.Outdated, RefOf(m))
			continue
		}

		keep := keeps{live && flagged(put.KeepSettings, i), live && flagged(put.KeepType, i), live && flagged(put.KeepLength, i)}
		var was kind
		if live {
			was = *s.kindOf(s.sessions.at(r))
		}
		number, ok := s.numberKind(was.with(m, keep))
		if !ok {
			return errTooManyKinds
		}
		inherits := s.modern() && (buried || len(endedTwins) > 0)
		if !stored {
			r = s.addRow(m, id)
		}
		if !stored && inherits { // so that it goes on from their counter, as the same meter would
			le.PutUint32(s.sessions.edit(r)[4:], 0)
		}
		if !live && s.modern() {
			s.takeOver(r, endedTwins)
		}
		if old != nil && !live && !s.hasClosed(r, old) { // a live one has had these counters since its twin ended
			s.closeAs(r, old.asSession())
		}
		if recent != nil && !live {
			s.closeAs(r, recent.asSession())
			s.tombstones.remove(grave)
		}
		if live {
			result.AppKeyChanges = s.appendAppKeyChange(result.AppKeyChanges, r, m)
		}
		s.start(r, m, number, keep.header)
		if !stored && !inherits {
			s.owe(r)
		}
		if len(liveTwins) > 0 {
			s.noteTwins(r)
		}
	}
	return result
}

func (s *State) rowOf(m *api.Meter, id uint64) (row, bool) {
	for r := range s.sessions.find(uint64(m.DevAddr)) {
		if known := session(s.sessions.at(r)); known.id() == id && known.eui() == m.DevEui {
			return r, true
		}
	}
	return 0, false
}

// addRow adds a session that has ended, until start revives it.
func (s *State) addRow(m *api.Meter, id uint64) row {
	var fresh [sessionBytes]byte
	session(fresh[:]).init(m, id)
	session(fresh[:]).end()
	r := s.sessions.add(fresh[:])
	if s.modern() {
		s.digests.follow(s.sessions)
	}
	if s.modern() && m.Profile != api.Profile_PROFILE_PLAIN {
		s.traces.makeRoom(r, byte(s.format.ReadingLen()))
	}
	return r
}

// start makes a session live and current, with a meter's keys, counter and settings.
func (s *State) start(r row, m *api.Meter, kind uint16, keepHeader bool) {
	target := session(s.sessions.edit(r))
	was := [sessionBytes]byte(target)
	target.resume()
	if !keepHeader {
		target.configure(m)
	}
	if target.is(flagEnded) {
		target[flagsAt] &^= flagEnded
		if s.modern() {
			target.hear(s.clock)
		}
		s.totals.sessions++
		s.prefixes[target.addr().Prefix()]++
	}
	if s.modern() {
		le.PutUint16(target[kindAt:], kind)
		target.noteCounterUnknown(m.CounterUnknown)
		if target.is(flagSuperseded) { // by a session that was listed for a moment, and then refused
			target[flagsAt] &^= flagSuperseded
			s.expiries = slices.DeleteFunc(s.expiries, func(e expiry) bool { return e.session == r })
		}
	}
	s.countPassed(r, m.NextFcnt)
	s.slideWindow(r, m.NextFcnt)
	target.rekey(m)
	if s.modern() && was != [sessionBytes]byte(target) {
		s.kept.sessionChanged(target.addr())
	}
}
