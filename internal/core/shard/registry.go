package shard

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/repair"
)

// Grace is how long a session is accepted after a newer one replaces it, for
// the frames that stations still hold.
const Grace = 24 * time.Hour

// expiry is a superseded session's end, on the shard's clock.
type expiry struct {
	session row
	at      time.Duration
}

const maxSessions = 1<<24 - 1

var errFull = failure(codes.ResourceExhausted, "a shard holds at most 16,777,215 sessions, and this one is full")

// lookUp returns the session that matches a reference.
func (s *State) lookUp(ref *control.SessionRef) (row, bool) {
	for r := range s.sessions.find(uint64(ref.DevAddr)) {
		if m := session(s.sessions.at(r)); m.eui() == ref.DevEui && ShortID(m.id()) == ref.ShortId {
			return r, true
		}
	}
	return 0, false
}

func (s *State) supersede(refs []*control.SessionRef) *control.Result {
	for _, ref := range refs {
		if r, ok := s.lookUp(ref); ok && !session(s.sessions.at(r)).is(flagEnded|flagSuperseded) {
			s.sessions.edit(r)[flagsAt] |= flagSuperseded
			s.expiries = append(s.expiries, expiry{r, s.clock + Grace})
			if m := session(s.sessions.edit(r)); m.resume() {
				s.kept.sessionChanged(m.addr())
			}
		}
	}
	return &control.Result{}
}

func (s *State) end(refs []*control.SessionRef) *control.Result {
	early := map[row]bool{}
	for _, ref := range refs {
		if r, ok := s.lookUp(ref); ok {
			if session(s.sessions.at(r)).is(flagSuperseded) {
				early[r] = true
			}
			s.endSession(r)
		}
	}
	if len(early) > 0 { // if added again, they must not meet their old expiry
		s.expiries = slices.DeleteFunc(slices.Clone(s.expiries), func(e expiry) bool { return early[e.session] })
	}
	return &control.Result{}
}

func (s *State) endSession(r row) {
	if session(s.sessions.at(r)).is(flagEnded) {
		return
	}
	var twins []row
	m := session(s.sessions.edit(r))
	if m.is(flagTwin) {
		twins, _ = s.twinsOfRow(r)
	}
	if s.modern() {
		m.endAt(s.clock)
	} else {
		m.end()
	}
	s.leaveTwins(r, twins)
	s.traces.forget(r)
	s.garbled.Forget(m.id())
	s.prefixes[m.addr().Prefix()]--
	s.totals.sessions--
}

func (s *State) endExpired() {
	for len(s.expiries) > 0 && s.expiries[0].at <= s.clock {
		s.endSession(s.expiries[0].session)
		s.expiries = s.expiries[1:]
	}
	if len(s.expiries) == 0 {
		s.expiries = nil // or a whole fleet's would stay in memory
	}
}

func (s *State) describe(refs []*control.SessionRef) *control.Result {
	result := &control.Result{}
	for _, ref := range refs {
		r, ok := s.lookUp(ref)
		if !ok {
			if s.tombstones.has(ref) || s.exhumed.has(ref) {
				result.Refs = append(result.Refs, ref)
			}
			continue
		}
		m := session(s.sessions.at(r))
		info := s.info(m)
		if !m.is(flagEnded) {
			fingerprint := new(m.keys(m.usual()).AppSKey).Fingerprint()
			info.AppSKeyFingerprint = fingerprint[:]
		}
		result.Sessions = append(result.Sessions, info)
	}
	return result
}

func (s *State) info(m session) *api.SessionInfo {
	header := m.keys(m.usual()).Usual
	info := &api.SessionInfo{
		Session: m.id(), DevAddr: uint32(m.addr()), NextFcnt: m.next(),
		State: api.SessionState_SESSION_STATE_CURRENT, CounterReset: m.is(flagReset), Suspended: m.suspended(),
		Fport: uint32(header.Port), Confirmed: header.Confirmed, Adr: header.ADR,
	}
	s.kindOf(m).describe(info)
	m.describeProfile(info)
	if m.is(flagEnded) {
		info.State = api.SessionState_SESSION_STATE_ENDED
	} else if m.is(flagSuperseded) {
		info.State = api.SessionState_SESSION_STATE_SUPERSEDED
	}
	return info
}

func apiProfile(p frame.Profile) api.Profile { return api.Profile_PROFILE_PLAIN + api.Profile(p) }

// Prefixes returns how many live sessions have each address prefix.
func (s *State) Prefixes() repair.Prefixes { return s.prefixes }

// survey works out what follows from a session table that has just been loaded.
func (s *State) survey() {
	s.accounts.survey()
	for r := range row(s.sessions.rows) {
		m := session(s.sessions.at(r))
		if !m.live() {
			continue
		}
		s.prefixes[m.addr().Prefix()]++
		if m.is(flagTwin) {
			s.twins[r] = true
		}
	}
	if !s.modern() {
		s.findTwins()
	}
}
