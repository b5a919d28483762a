package shard

import (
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
		if u.layout.Profile() == frame.Plain {
			return api.Reason_REASON_BAD_TAG
		}
		header, hasLength := l.state.usualFor(m, u.layout)
		if !hasLength && signed(m, m.usual(), u) {
			return api.Reason_REASON_WRONG_LENGTH
		}
		if hasLength && u.layout.Profile() == frame.Lean && signed(m, usual{header[0] ^ usualSpread, header[1]}, u) {
			return api.Reason_REASON_WRONG_PROFILE
		}
		live, ofLength, ofProfile = true, ofLength || hasLength, ofProfile || l.state.sends(m, u.layout)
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
