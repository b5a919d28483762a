package shard

import (
	"bytes"
	"slices"

	"fernmoor.example/reweave/api"
)

// Twins are sessions of different meters with one address and network key. A
// frame cannot say which of them sent it, so they have one set of counters: put
// refuses the twin of a live session, and takes over the counters of an ended one.
// The first level did neither, so its data may hold live twins. They deliver nothing.

// usable reports whether a session may deliver.
func (s session) usable() bool { return !s.is(flagEnded|flagTwin) && !s.suspended() }

// twinsOf returns the rows of a meter's twins.
func (s *State) twinsOf(eui uint64, addr uint32, nwkSKey []byte) (live, ended []row) {
	for r := range s.sessions.find(uint64(addr)) {
		switch m := session(s.sessions.at(r)); {
		case m.eui() == eui:
		case !m.is(flagEnded):
			if bytes.Equal(m.nwkSKey(), nwkSKey) {
				live = append(live, r)
			}
		case m.id() == SessionID(&api.Meter{DevEui: m.eui(), DevAddr: addr, NwkSKey: nwkSKey}):
			ended = append(ended, r)
		}
	}
	slices.Sort(live)
	return live, ended
}

func (s *State) twinsOfRow(r row) (live, ended []row) {
	m := session(s.sessions.at(r))
	return s.twinsOf(m.eui(), uint32(m.addr()), m.nwkSKey())
}

// noteTwins brings flagTwin up to date for a live session and its twins, and returns the ended ones.
func (s *State) noteTwins(r row) (ended []row) {
	live, ended := s.twinsOfRow(r)
	s.markTwin(r, len(live) > 0)
	for _, twin := range live {
		s.markTwin(twin, true)
	}
	return ended
}

func (s *State) markTwin(r row, twin bool) {
	if session(s.sessions.at(r)).is(flagTwin) != twin {
		s.sessions.edit(r)[flagsAt] ^= flagTwin
	}
	if twin {
		s.twins[r] = true
	} else {
		delete(s.twins, r)
	}
}

// findTwins looks for twins in tables of the first level. Once the shard is
// raised, live sessions also take over the counters of their ended twins.
func (s *State) findTwins() {
	for r := range row(s.sessions.rows) {
		if session(s.sessions.at(r)).is(flagEnded) {
			continue
		}
		ended := s.noteTwins(r)
		if s.modern() {
			s.takeOver(r, ended)
		}
	}
}

// leaveTwins hands the counters of a session that has just ended to its twins.
func (s *State) leaveTwins(r row, twins []row) {
	delete(s.twins, r)
	for _, twin := range twins {
		s.noteTwins(twin)
		if s.modern() {
			s.takeOver(twin, []row{r})
			s.kept.sessionChanged(session(s.sessions.at(twin)).addr())
		}
	}
}

// takeOver closes in a session every counter that others have closed.
func (s *State) takeOver(r row, others []row) {
	for _, other := range others {
		s.closeAs(r, slices.Clone(s.sessions.at(other)))
		if s.final() {
			s.handOnArrears(other, r)
		}
	}
}

// closeAs closes every counter that is closed in another row, which it changes.
func (s *State) closeAs(r row, other session) {
	m := session(s.sessions.edit(r))
	next := max(m.next(), other.next())
	m.advance(next)
	other.advance(next)
	m[trackedAt] = min(m[trackedAt], other[trackedAt])
	m[flagsAt] |= other[flagsAt] & flagLastUsed
	for i := 24; i < 40; i++ {
		m[i] |= other[i]
	}
	s.gaps.drop(r)
	m.account(0, 0)
	clear(s.digests.edit(r))
}

func conflict(eui uint64, twin session) *api.KeyConflict {
	return &api.KeyConflict{DevEui: eui, DevAddr: uint32(twin.addr()), OtherDevEui: twin.eui()}
}

// exampleOfTwins returns one pair of live twins, or nil.
func (s *State) exampleOfTwins() *api.KeyConflict {
	if len(s.twins) == 0 {
		return nil
	}
	first := row(maxRows)
	for r := range s.twins {
		first = min(first, r)
	}
	live, _ := s.twinsOfRow(first)
	return conflict(session(s.sessions.at(first)).eui(), s.sessions.at(live[0]))
}
