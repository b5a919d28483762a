package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/verify"
)

// whyUnverified returns the reason for an intact frame that no session verified.
// Its tag trials only choose that word, so they carry no risk.
func (l *Leader) whyUnverified(u unknown) api.Reason {
	var live, ofLength, ofProfile bool
	for r := range l.state.sessions.find(uint64(u.addr)) {
		m := session(l.state.sessions.at(r))
		if m.is(flagEnded) {
			continue
		}
		if m.is(flagTwin) {
			return api.Reason_REASON_SHARED_KEYS
		}
		if m.suspended() {
			return api.Reason_REASON_KEY_IN_DOUBT
		}
		if u.layout.Profile() == frame.Plain {
			return api.Reason_REASON_BAD_TAG
		}
		header, hasLength := l.state.headerFor(m, u.layout.ReadingLen())
		switch {
		case !hasLength && signed(m, m.usual().in(m.sending(), 0), u):
			return api.Reason_REASON_WRONG_LENGTH
		case hasLength && signedOtherwise(m, header, u), !l.state.final() && l.signedAsFull(m, u):
			return api.Reason_REASON_WRONG_PROFILE
		}
		sends := l.state.sends(m, u.layout)
		live, ofLength, ofProfile = true, ofLength || hasLength || sends, ofProfile || sends
	}
	switch {
	case !live:
		return api.Reason_REASON_UNKNOWN_METER
	case !ofLength:
		return api.Reason_REASON_WRONG_LENGTH
	case !ofProfile:
		return api.Reason_REASON_WRONG_PROFILE
	}
	return api.Reason_REASON_BAD_TAG
}

// signedOtherwise reports whether a frame bears a session's tag as lean or spread, and it does not send that.
func signedOtherwise(m session, header usual, u unknown) bool {
	return u.layout.Profile() == frame.Lean && slices.ContainsFunc([]frame.Profile{frame.Lean, frame.Spread}, func(p frame.Profile) bool {
		return p != m.sending() && signed(m, header.in(p, 0), u)
	})
}

// signedAsFull reports whether a frame bears a session's tag as a full frame, which is read only at the third level.
func (l *Leader) signedAsFull(m session, u unknown) bool {
	return u.layout.Profile() == frame.Lean && slices.ContainsFunc(l.state.appendWaysIn(nil, m, u.layout, frame.Full, verify.Expected), func(w way) bool {
		return signed(m, w.usual, u)
	})
}

// whyUnrepaired returns the reason for a damaged copy that shows a registered address, if nothing explains it.
func (l *Leader) whyUnrepaired(u unexplained) api.Reason {
	if u.report.stamp() == 0 || l.state.totals.sessions >= l.SparseBelow {
		return api.Reason_REASON_TOO_DAMAGED
	}
	for m := range l.sessionsAt(u.addr) {
		if l.state.mayUse(m, u.layout) {
			return api.Reason_REASON_TOO_DAMAGED
		}
	}
	return api.Reason_REASON_WRONG_LENGTH
}

// whyNoLayout returns the reason for a frame that is not intact, and whose size
// no meter is registered with. Only in a sparse fleet does its address say that
// it is a meter's.
func (l *Leader) whyNoLayout(r Report) api.Reason {
	if r.crc() == api.RadioCRC_RADIO_CRC_ABSENT && l.state.totals.sessions < l.SparseBelow {
		if lean := frame.LayoutOf(frame.Lean, len(r.Frame())); lean != nil && l.registered(lean.NwkAddr(r.Frame())) {
			return api.Reason_REASON_WRONG_LENGTH
		}
	}
	return api.Reason_REASON_NOISE
}

// signed reports whether a frame bears a session's tag, under the given header.
func signed(m session, header usual, u unknown) bool {
	keys := m.keys(header)
	return verify.Try(u.layout, u.report.Frame(), []verify.Meter{{Session: &keys, Next: m.next()}}, verify.Window, 1).OK
}
