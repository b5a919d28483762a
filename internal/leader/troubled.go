package leader

import (
	"maps"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

// mostTroubled meters are remembered for each reason, so that one kind of trouble cannot hide another.
// A further meter gets its place with its next frame after an earlier one has been mended.
const mostTroubled = 2 * api.TroubledListed

// troubled remembers the meters whose frames give no readings, so that a status can name them.
// It finds out that one is mended only when it is asked for them, which costs a delivery nothing.
type troubled struct {
	clock      func() time.Duration
	standingOf func(addr frame.NwkAddr, eui uint64, since time.Duration) standing
	meters     map[api.Reason]map[uint64]*trouble
	farMatches verify.Seen // see NoteMIC
}

type trouble struct {
	reason   api.Reason
	addr     frame.NwkAddr
	fcnt     uint32 // of the last frame
	frames   uint64
	heardMs  int64
	noted    time.Duration
	standing standing
}

// standing has a meter's live sessions at one address, by their IDs.
type standing struct {
	sessions map[uint64]progress
	erased   bool
}

type progress struct {
	next     uint32
	replaced bool
	// oldKey is the zero value unless some of its frames may wait for a word on that. Later readings then show nothing.
	oldKey sessions.FormerKey
}

func (v View) standingOf(addr frame.NwkAddr, eui uint64, since time.Duration) standing {
	s := standing{map[uint64]progress{}, v.ErasedSince(eui, since)}
	for r := range v.Sessions.FindNwkAddr(addr) {
		if m := v.Sessions.At(r); m.EUI() == eui && m.Live() {
			oldKey, _ := v.Sessions.UndecidedKey(r)
			s.sessions[m.ID()] = progress{m.Next(), m.Is(record.Superseded), oldKey}
		}
	}
	return s
}

func newTroubled(clock func() time.Duration, standingOf func(frame.NwkAddr, uint64, time.Duration) standing) troubled {
	return troubled{clock: clock, standingOf: standingOf, meters: map[api.Reason]map[uint64]*trouble{}}
}

// note counts a frame that was heard at some time, and gave no reading. Its finding has the meter, the counter and the reason.
func (t *troubled) note(addr frame.NwkAddr, f *record.Finding, heardMs int64) {
	if t.meters[f.Reason] == nil {
		t.meters[f.Reason] = map[uint64]*trouble{}
	}
	meters := t.meters[f.Reason]
	m := meters[f.EUI]
	switch {
	case m == nil && len(meters) >= mostTroubled:
		return
	case m == nil || t.isOver(f.EUI, m):
		m = &trouble{reason: f.Reason, frames: 1}
		meters[f.EUI] = m
	case m.fcnt != f.FCnt:
		m.frames++
	}
	m.addr, m.fcnt, m.heardMs, m.noted = addr, f.FCnt, max(m.heardMs, heardMs), t.clock()
	m.standing = t.standingOf(addr, f.EUI, m.noted)
}

func (t *troubled) isOver(eui uint64, m *trouble) bool {
	now := t.standingOf(m.addr, eui, m.noted)
	if now.erased || t.clock()-m.noted > kept.AtMost {
		return true
	}
	if m.reason != api.Reason_REASON_KEY_IN_DOUBT {
		return !maps.Equal(now.sessions, m.standing.sessions)
	}
	// Its frames wait for their key even if another session begins, and replaces theirs.
	for id, before := range m.standing.sessions {
		if since, live := now.sessions[id]; !live || since.oldKey != before.oldKey || since.next != before.next && before.oldKey.UntilMs == 0 {
			return true
		}
	}
	m.standing = now
	return false
}

// list forgets the troubles that are over, and returns the greatest of the rest.
func (t *troubled) list() []*api.TroubledMeter {
	var all []*api.TroubledMeter
	for reason, meters := range t.meters {
		for eui, m := range meters {
			if t.isOver(eui, m) {
				delete(meters, eui)
			} else {
				all = append(all, &api.TroubledMeter{DevEui: eui, Reason: reason, Frames: m.frames, LastUnixMs: m.heardMs})
			}
		}
	}
	return api.MostTroubled(all)
}
