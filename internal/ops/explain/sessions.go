package explain

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// SessionID is a session's id as a person writes it. No text is 0, which names none.
type SessionID uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SessionID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if len(text) > 0 && (err != nil || len(text) != 16) {
		return errors.New("a session is 16 hexadecimal digits")
	}
	*id = SessionID(n)
	return nil
}

// records is what one session has of a counter.
type records struct {
	info     *api.SessionInfo // nil if the meter has no session left
	reading  *api.Reading
	verdicts []*api.Verdict
}

func (r records) any() bool { return r.reading != nil || len(r.verdicts) > 0 }

// bySession sorts an explanation's records, newest session first. A verdict that
// names none goes with the newest that has its frame's address.
func bySession(lengths frame.Lengths, asked *api.ExplainRequest, e *api.Explanation) []records {
	var all []records
	for _, info := range slices.Backward(e.Meter.ByUse()) {
		if asked.Session == 0 || asked.Session == info.Session {
			all = append(all, records{info: info})
		}
	}
	if len(all) == 0 {
		all = []records{{}}
	}
	find := func(is func(*api.SessionInfo) bool) *records {
		at := slices.IndexFunc(all, func(r records) bool { return r.info == nil || is(r.info) })
		if at < 0 {
			return &records{} // a session that was not asked about
		}
		return &all[at]
	}
	for _, r := range e.Readings {
		find(func(s *api.SessionInfo) bool { return s.Session == r.Session }).reading = r
	}
	for _, v := range e.Verdicts {
		own := find(func(s *api.SessionInfo) bool {
			return v.Session == s.Session || v.Session == 0 && (len(e.Meter.GetSessions()) == 1 || showsAddress(lengths, v.Report, s.DevAddr))
		})
		own.verdicts = append(own.verdicts, v)
	}
	return all
}

func showsAddress(lengths frame.Lengths, r *api.Report, addr uint32) bool {
	l := frame.Default().Layout(frame.Plain)
	if r.GetCrc() == api.RadioCRC_RADIO_CRC_ABSENT {
		l, _ = lengths.Identify(r.GetFrame())
	}
	return l != nil && l.NwkAddr(r.GetFrame()) == frame.DevAddr(addr).NwkAddr()
}

// chooseSession returns the session that a question is about, and the others that
// have a reading with its counter. It is the newest, unless that is far from the counter and an earlier one had it.
func chooseSession(lengths frame.Lengths, asked *api.ExplainRequest, e *api.Explanation) (chosen records, others []records) {
	all, at := bySession(lengths, asked, e), 0
	if newest := all[0]; newest.reading == nil && uint64(asked.Fcnt) >= uint64(newest.info.GetNextFcnt())+mayHaveSent {
		at = max(0, slices.IndexFunc(all, func(r records) bool { return r.any() && asked.Fcnt < r.info.GetNextFcnt() }))
	}
	chosen = all[at]
	return chosen, slices.DeleteFunc(slices.Delete(all, at, at+1), func(r records) bool { return r.reading == nil })
}

// aboutSessions says which session a story is about, if the meter has several.
func aboutSessions(meter *api.MeterInfo, chosen records, others []records) (sentences []string) {
	sessions := meter.GetSessions()
	if len(sessions) < 2 || chosen.info == nil {
		return nil
	}
	which := "an earlier session"
	switch chosen.info {
	case sessions[len(sessions)-1]:
		which = "the meter's newest session"
	case meter.ByUse()[len(sessions)-1]:
		which = "the meter's last session before its pending one"
	}
	sentences = append(sentences, fmt.Sprintf("This is about %s, %s.", which, sessionName(chosen.info.Session)))
	for _, other := range others {
		sentences = append(sentences, fmt.Sprintf("An earlier session, %s, used the same counter for another reading.", sessionName(other.info.Session)))
	}
	return sentences
}
