// Package explain tells what became of one meter's transmission: which stations
// heard it, what was damaged, and where each rebuilt byte came from. The explain
// command and the dashboard's packet view both show its Story.
package explain

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// Story is version 1 of what `reweave explain --json` prints.
type Story struct {
	Version int `json:"version"`
	// Summary says in plain sentences what happened.
	Summary []string `json:"summary"`
	// Session is the one that the story is about, since each counts from 0.
	Session string `json:"session,omitempty"`
	// OtherSessions have a reading with the same counter.
	OtherSessions []string `json:"other_sessions,omitempty"`
	// PassedIn has the earlier sessions that passed the counter with no reading found, if this one has yet to reach it.
	PassedIn []string `json:"passed_in,omitempty"`
	// Packets has the one that delivered the counter, or else one for each
	// undelivered transmission that may have had it.
	Packets []Packet `json:"packets"`
	// Complete is false if the search ran out of time before the oldest records, or if ExpiredBefore is set.
	Complete bool `json:"complete"`
	// ExpiredBefore is set if no reading was found, and the transmission may be from before this time, whose records have expired.
	ExpiredBefore time.Time `json:"expired_before,omitzero"`
	// Erased says that the meter has been erased, and that its earlier records are withheld.
	Erased bool `json:"erased,omitempty"`
	// ExternalID and Tags are the meter's.
	ExternalID string            `json:"external_id,omitempty"`
	Tags       map[string]string `json:"tags,omitempty"`
	// Verified is set if a stored reading's tag was checked again.
	Verified *bool `json:"verified,omitempty"`
}

const (
	maxUndelivered = 5
	mayHaveSent    = 128 // counters beyond the next one
)

// Erased explains why a meter's records are missing.
const Erased = "The meter was erased, so none of its readings and reports from before that are shown."

// Counter is a frame counter as a person writes it: in decimal, even after a 0.
type Counter uint32

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Counter) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil {
		return errors.New("a counter is a whole number from 0 to 4294967295")
	}
	*c = Counter(n)
	return nil
}

// reasons says what each reason means, and what helps.
var reasons = map[api.Reason]string{
	api.Reason_REASON_TOO_DAMAGED: "A copy was damaged beyond repair. Such a copy does not show its counter, so go by its time. " +
		"A retransmission or a late clean copy can still deliver the reading.",
	api.Reason_REASON_NOISE:         "A copy could not be told from noise, and may not be this meter's.",
	api.Reason_REASON_UNKNOWN_METER: "No live session had the address when the frame came. Register the meter's current session.",
	api.Reason_REASON_BAD_TAG: "The frame was intact, but no session at its address verifies it. " +
		"Check the registered keys, profile, port, and confirmed and ADR bits against the meter's.",
	api.Reason_REASON_UNCONFIRMED: "The counter was not expected, and one frame cannot prove it. " +
		"It is kept until a second frame bears it out. If none does, check the registered keys.",
	api.Reason_REASON_COUNTER_TOO_OLD: "The counter is closed. This may be a late frame, or a new one of a meter that has restarted.",
	api.Reason_REASON_ONLY_IF_KEPT:    "A handover has closed the counter. The reading is delivered only if a copy was already waiting for the keys.",
	api.Reason_REASON_COUNTER_USED:    "The counter was delivered, too long before this report to tell whether it is a copy of that reading or a new one.",
	api.Reason_REASON_SHARED_KEYS:     "Another meter is registered with the same address and network key. Remove the one whose EUI is wrong.",
	api.Reason_REASON_KEY_IN_DOUBT: "It is not known that the meter is registered with the keys that it uses, so the frame is kept. Import it with the right ones. " +
		"If only its AppSKey has changed at the network server, change its network key there too, or confirm the change with the flag --confirm-keys of sync. " +
		"A frame from before a confirmed change needs --old-key-wrong or --old-key-until too, or --old-key-below if its time is a guess.",
	api.Reason_REASON_COUNTER_RESET: "The meter began counting again under the same keys. It must rejoin, or be given new keys.",
	api.Reason_REASON_WRONG_LENGTH: "The frame was intact, but its reading is not of a length that the meter is registered with. " +
		"Import it with its reading_bytes, or other_formats.",
	api.Reason_REASON_WRONG_PROFILE: "The frame was intact, but not of the profile that the meter is registered with. " +
		"Import it with the profile of its firmware, and check its port and counter. The profile full needs the upgrade to be final.",
}

// Tell turns the cluster's answer into a story.
func Tell(lengths frame.Lengths, asked *api.ExplainRequest, e *api.Explanation) Story {
	s := Story{Version: 1, Packets: []Packet{}, Complete: e.Complete}
	chosen, others := chooseSession(lengths, asked, e)
	if chosen.info != nil {
		s.Session = sessionName(chosen.info.Session)
	}
	var damaged []*api.Verdict
	if chosen.reading == nil && chosen.info != nil && asked.Fcnt > 0 && asked.Fcnt >= chosen.info.NextFcnt {
		chosen.verdicts, damaged = showingCounter(chosen.verdicts, asked.Fcnt-chosen.info.NextFcnt)
	}
	switch {
	case chosen.reading != nil:
		p := Delivered(lengths, chosen.reading, chosen.verdicts)
		s.Packets, s.Summary = append(s.Packets, p), append(s.Summary, p.delivery())
	case len(chosen.verdicts) > 0:
		s.addWithoutReading(lengths, asked, chosen.verdicts)
	}
	expired := func(r records) bool { return r.mayHaveExpired(asked.Fcnt, e) }
	// With nothing to show, there is no telling which session was meant.
	if expired(chosen) || len(s.Packets) == 0 && slices.ContainsFunc(bySession(lengths, asked, e), expired) {
		s.Complete, s.ExpiredBefore = false, time.UnixMilli(e.KeptFromUnixMs).UTC()
		s.Summary = append(s.Summary, "The evidence from before "+s.ExpiredBefore.Format(time.DateTime)+" UTC has expired, and this transmission may be that old. "+
			"Its reading may have been delivered, and deleted since.")
	} else if len(s.Packets) == 0 {
		s.Summary = append(s.Summary, nothingFound(e, chosen, len(damaged) > 0))
	}
	if len(s.Packets) == 0 || s.Packets[0].Outcome == "undelivered" {
		s.Summary = append(s.Summary, whyNone(asked.Fcnt, chosen.info))
	}
	if len(damaged) > 0 {
		s.Summary = append(s.Summary, "Stations reported "+english.Plural(len(byLikeness(damaged)), "damaged transmission", "")+
			" with the meter's address and no legible counter. The meter's history has their times.")
	}
	s.Summary = append(s.Summary, aboutSessions(e.Meter, chosen, others)...)
	s.label(e.Meter.GetExternalId(), e.Meter.GetTags())
	for _, other := range others {
		s.OtherSessions = append(s.OtherSessions, sessionName(other.info.Session))
	}
	for _, other := range bySession(lengths, asked, e) {
		if len(s.Packets) == 0 && asked.Fcnt >= chosen.info.GetNextFcnt() && other.reading == nil && other.info.GetLastDay() > 0 && asked.Fcnt < other.info.NextFcnt {
			s.PassedIn = append(s.PassedIn, sessionName(other.info.Session))
			s.Summary = append(s.Summary, fmt.Sprintf("An earlier session, %s, passed this counter, and no reading of it was found, so it may have been lost there.", sessionName(other.info.Session)))
		}
	}
	if all := e.Meter.ByUse(); asked.Session == 0 && len(all) > api.ExplainedSessions {
		s.Summary = append(s.Summary, fmt.Sprintf("Only the last %d of the meter's %d sessions were searched. To search an earlier one, name it: the meter's history lists them.", api.ExplainedSessions, len(all)))
	}
	if s.Erased = e.Erased; e.Erased {
		s.Summary = append(s.Summary, Erased)
	}
	if !e.Complete {
		s.Summary = append(s.Summary, "The search ran out of time before it reached the oldest records of every shard, so there may be more.")
	}
	return s
}

// mayHaveExpired reports whether a counter has been passed, and no reading shows that to be since the records begin.
func (r records) mayHaveExpired(fcnt uint32, e *api.Explanation) bool {
	return r.reading == nil && e.KeptFromUnixMs > 0 && fcnt < r.info.GetNextFcnt() && !slices.ContainsFunc(e.Neighbours, func(n *api.Reading) bool {
		return n.Session == r.info.Session && n.Fcnt < fcnt && n.TimeUnixMs >= e.KeptFromUnixMs
	})
}

func nothingFound(e *api.Explanation, chosen records, someDamaged bool) string {
	beside := slices.DeleteFunc(slices.Clone(e.Neighbours), func(r *api.Reading) bool { return r.Session != chosen.info.GetSession() })
	at := func(r *api.Reading) string {
		return time.UnixMilli(r.TimeUnixMs).UTC().Format(time.DateTime) + Guess(r.TimeUncertain)
	}
	switch {
	case len(beside) == 2 && !someDamaged:
		return fmt.Sprintf("Nothing was heard between the readings with counters %d and %d, at %s and %s UTC.", beside[0].Fcnt, beside[1].Fcnt, at(beside[0]), at(beside[1]))
	case len(e.Meter.GetSessions()) > 1:
		return "No reading or report was found in this session."
	}
	return "No reading or report was found."
}

// showingCounter keeps other transmissions from passing for one that may not have been
// sent, whose counter is ahead of the next. An intact frame shows only a counter's low bits, and a damaged one none.
func showingCounter(verdicts []*api.Verdict, ahead uint32) (showing, damaged []*api.Verdict) {
	for _, v := range verdicts {
		switch {
		case v.Session == 0 && (v.Reason == api.Reason_REASON_TOO_DAMAGED || v.Reason == api.Reason_REASON_NOISE):
			damaged = append(damaged, v)
		case v.Session != 0 || ahead < mayHaveSent:
			showing = append(showing, v)
		}
	}
	return showing, damaged
}

// addWithoutReading shows reports that no reading accounts for. A damaged frame
// does not show its counter, so they may be of several transmissions.
func (s *Story) addWithoutReading(lengths frame.Lengths, asked *api.ExplainRequest, verdicts []*api.Verdict) {
	verified := func(v *api.Verdict) bool { return v.Outcome != api.Outcome_OUTCOME_UNRECOVERABLE }
	show := func(outcome string, verdicts []*api.Verdict) {
		p := Packet{DevEUI: frame.EUI64(asked.DevEui), FCnt: asked.Fcnt, Outcome: outcome, Time: time.UnixMilli(verdicts[0].TimeUnixMs).UTC(), TimeUncertain: verdicts[0].TimeUncertain}
		p.addVerdicts(lengths, verdicts)
		s.Packets = append(s.Packets, p)
	}
	groups := byLikeness(verdicts)
	if slices.ContainsFunc(verdicts, verified) {
		groups = slices.DeleteFunc(groups, func(g []*api.Verdict) bool { return !slices.ContainsFunc(g, verified) })
		show("delivered", slices.Concat(groups...))
		s.Summary = append(s.Summary, "Delivered, as the reports' verdicts show. The reading itself was not found; it may be deleted once every consumer has confirmed it.")
		return
	}
	found := "No delivery was found. Stations reported " + english.Plural(len(groups), "undelivered transmission", "") + " with the meter's address."
	if len(groups) > maxUndelivered {
		groups = groups[len(groups)-maxUndelivered:]
		found += fmt.Sprintf(" The last %d are shown.", maxUndelivered)
	}
	s.Summary = append(s.Summary, found)
	for _, group := range groups {
		show("undelivered", group)
		for _, v := range group {
			if why := reasons[v.Reason]; why != "" && !slices.Contains(s.Summary, why) {
				s.Summary = append(s.Summary, why)
			}
		}
	}
}

// byLikeness puts together the reports that seem to be of one transmission.
func byLikeness(verdicts []*api.Verdict) (groups [][]*api.Verdict) {
	for _, v := range verdicts {
		alike := func(other *api.Verdict) bool { return repair.Similar(v.Report.GetFrame(), other.Report.GetFrame()) }
		if i := slices.IndexFunc(groups, func(g []*api.Verdict) bool { return slices.ContainsFunc(g, alike) }); i >= 0 {
			groups[i] = append(groups[i], v)
		} else {
			groups = append(groups, []*api.Verdict{v})
		}
	}
	return groups
}

func (p Packet) delivery() string {
	if p.Outcome == "clean" {
		return "Delivered from a clean copy."
	}
	used := 0
	for _, c := range p.Copies {
		if c.Used {
			used++
		}
	}
	solved, predicted := strings.Count(p.Origins, string(Solved)), strings.Count(p.Origins, string(Predicted))
	history := ""
	if len(p.Expected) > 0 {
		history = fmt.Sprintf(" %d given by the meter's history,", predicted)
	}
	solvedFrom, tag := p.proofs()
	return fmt.Sprintf("Recovered from %s: %s right in a copy,%s and %d solved from %s. The %s verified the result.",
		english.Plural(used, "damaged copy", "damaged copies"), english.Plural(len(p.Origins)-solved-predicted, "byte", ""), history, solved, solvedFrom, tag)
}

// proofs names what gave the bytes that no copy had right, and what verified the frame.
func (p Packet) proofs() (solvedFrom, tag string) {
	if p.Profile == ProfileName(api.Profile_PROFILE_PLAIN) {
		return "the header, the CRC or likely damage", "32-bit MIC"
	} else if p.Profile == ProfileName(api.Profile_PROFILE_CONFORMANT) {
		return "the header, the keys or likely damage", "payload's tag or the MIC"
	}
	return "the checks", "tag"
}

// whyNone says what the registry adds about a counter that was not delivered.
func whyNone(fcnt uint32, session *api.SessionInfo) string {
	next := session.GetNextFcnt()
	switch {
	case session == nil:
		return "The meter has no current session."
	case session.State != api.SessionState_SESSION_STATE_CURRENT && session.State != api.SessionState_SESSION_STATE_PENDING:
		return fmt.Sprintf("The session is no longer current, and its next counter is %d.", next)
	}
	if fcnt >= next {
		return fmt.Sprintf("The meter's next counter is %d, so it may not have sent this one yet.", next)
	}
	return fmt.Sprintf("The meter's next counter is %d. A transmission is not found if no station heard it with its address intact, "+
		"or if its records have been deleted.", next)
}

// ProfileName is a profile's name in lower case.
func ProfileName(p api.Profile) string { return enumName(p.String(), "PROFILE_") }

func verdictName(v *api.Verdict) string {
	if v.Outcome == api.Outcome_OUTCOME_UNRECOVERABLE {
		return "unrecoverable: " + enumName(v.Reason.String(), "REASON_")
	}
	return enumName(v.Outcome.String(), "OUTCOME_")
}

func enumName(name, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(name, prefix)), "_", " ")
}

func sessionName(session uint64) string { return fmt.Sprintf("%016x", session) }

func (s *Story) label(externalID string, tags []*api.Tag) {
	if s.ExternalID, s.Tags = externalID, api.TagMap(tags); externalID != "" {
		s.Summary = append(s.Summary, "The meter's external id is "+externalID+".")
	}
}
