package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/shard/stats"
)

// History is what became of one meter's transmissions in some period.
type History struct {
	DevEUI frame.EUI64 `json:"dev_eui"`
	Labels
	Since    time.Time `json:"since,omitzero"`
	Until    time.Time `json:"until,omitzero"`
	Sessions []Session `json:"sessions"`
	// The counts are those of Events, which are oldest first.
	Delivered    int     `json:"delivered"`
	Lost         uint64  `json:"lost"`
	FailedCopies int     `json:"failed_copies"`
	Events       []Event `json:"events"`
	// Forgotten counts the counters in the gaps that have OutcomeForgotten. They are not among the lost.
	Forgotten uint64 `json:"forgotten,omitempty"`
	// Overdue counts the readings that were due in the period by the meter's interval, and that no counter shows: it is still silent, or did not send them.
	Overdue uint64 `json:"overdue,omitempty"`
	// Missing is the lost and the overdue together, as in a report.
	Missing uint64 `json:"missing"`
	// AtLeast says that the counts are of only a part of the period. Notes say why.
	AtLeast bool `json:"at_least,omitempty"`
	// LastReading may be before Since.
	LastReading time.Time `json:"last_reading,omitzero"`
	// EarlierUntil is set if the oldest events were left out. A history until then has the next of them.
	EarlierUntil time.Time `json:"earlier_until,omitzero"`
	// Notes say what may be missing, and why.
	Notes []string `json:"notes"`

	// The events are those from one of these times to the other, so that no two pages share any.
	fromMs, untilMs int64
	forgotten       []forgottenPeriod
}

// Session is one of a meter's, without its keys.
type Session struct {
	ID           string `json:"session"`
	DevAddr      string `json:"dev_addr"`
	Profile      string `json:"profile"`
	Type         string `json:"type"`
	NextFCnt     uint32 `json:"next_fcnt"`
	State        string `json:"state"`
	CounterReset bool   `json:"counter_reset"`
}

// The kinds of event.
const (
	KindReading = "reading"
	KindGap     = "gap"
	KindOverdue = "overdue"
	KindFailed  = "failed_copy"
)

// Event is a reading, a run of counters that have none, a run of overdue readings that has ended, or a copy that gave none.
type Event struct {
	// A gap has the time at which its first reading was due, and is cut to the period. If its meter has no interval, it
	// has the time of the reading after it, or of the one before if there is none.
	Time time.Time `json:"time"`
	// TimeUncertain says that Time rests on a guess.
	TimeUncertain bool   `json:"time_uncertain,omitempty"`
	Kind          string `json:"kind"`
	// A failed copy has a session and a counter only if its tag was verified. If
	// not, it may be from another meter with the same address.
	Session string  `json:"session,omitempty"`
	FCnt    *uint32 `json:"fcnt,omitempty"`
	// Missing is a gap's length, from FCnt on, or the number that are overdue. A forgotten gap may have neither.
	Missing uint32 `json:"missing,omitempty"`
	// Outcome is clean or recovered, a failed copy's reason, or OutcomeForgotten.
	Outcome string      `json:"outcome,omitempty"`
	Payload explain.Hex `json:"payload,omitempty"`
	Heard   []Heard     `json:"heard,omitempty"`
	// NoAppSKey says that a reading was not decrypted, and so has no payload.
	NoAppSKey bool `json:"no_app_s_key,omitempty"`
}

// Heard is one station's reception.
type Heard struct {
	Station frame.EUI64 `json:"station"`
	RSSI    int32       `json:"rssi_dbm"`
	SNR     float32     `json:"snr_db"`
}

func heard(station uint64, r *api.Report) Heard {
	return Heard{frame.EUI64(station), r.GetRssiDbm(), float32(r.GetSnrQuarterDb()) / 4}
}

func sessionName(session uint64) string { return fmt.Sprintf("%016x", session) }

func lower(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

func sessionOf(s *api.SessionInfo) Session {
	return Session{
		sessionName(s.Session), frame.DevAddr(s.DevAddr).String(), explain.ProfileName(s.Profile), s.Type,
		s.NextFcnt, lower(s.State, "SESSION_STATE_"), s.CounterReset,
	}
}

// timeOf gives the zero time for 0.
func timeOf(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// HistoryRequest asks for a meter's history.
func HistoryRequest(eui frame.EUI64, p Period) (*api.MeterHistoryRequest, error) {
	if !p.Until.IsZero() && p.Until.Before(p.Since) {
		return nil, errBackwards
	}
	return &api.MeterHistoryRequest{DevEui: uint64(eui), SinceUnixMs: max(p.Since.UnixMilli(), 0), UntilUnixMs: max(p.Until.UnixMilli(), 0)}, nil
}

// NewHistory tells the answer to a request.
func NewHistory(asked *api.MeterHistoryRequest, found *api.MeterHistory) History {
	h := History{DevEUI: frame.EUI64(asked.DevEui), Labels: NewLabels(found.Meter.GetExternalId(), found.Meter.GetTags()), Since: timeOf(asked.SinceUnixMs), Until: timeOf(asked.UntilUnixMs),
		Events: []Event{}, Sessions: []Session{}, Notes: notes(asked, found)}
	h.fromMs, h.untilMs = asked.SinceUnixMs, cmp.Or(asked.UntilUnixMs, math.MaxInt64/2)
	if cut := cutAt(found); !found.Complete && cut >= max(h.fromMs, 1) {
		h.fromMs = min(cut+1, h.untilMs) // the next page ends earlier, even if one millisecond fills this
		h.EarlierUntil = timeOf(h.fromMs - 1)
	}
	h.AtLeast = !found.Complete || asked.SinceUnixMs > 0 && max(found.ReadingsFromUnixMs, found.FailuresFromUnixMs) > asked.SinceUnixMs
	for _, period := range found.Forgotten {
		h.forgotten = append(h.forgotten, forgottenPeriod{Forgotten: period})
	}
	sessions := map[uint64]*api.SessionInfo{}
	for _, s := range found.Meter.GetSessions() {
		h.Sessions, sessions[s.Session] = append(h.Sessions, sessionOf(s)), s
		if intervalMs := 1000 * int64(s.IntervalS); s.Silence != nil && intervalMs > 0 {
			since := s.Silence.SinceUnixMs
			_, overdue := h.dueInPeriod(since, intervalMs, stats.OverdueAfter(found.AsOfUnixMs-since, intervalMs))
			h.Overdue += overdue
		}
	}
	readings := slices.SortedFunc(slices.Values(slices.Concat(found.Readings, found.Later)), func(a, b *api.Reading) int {
		return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Fcnt, b.Fcnt))
	})
	unlisted := map[*api.Reading]bool{}
	for _, r := range found.Later {
		unlisted[r] = true
	}
	returned := returnsAmong(readings)
	failures, alsoHeard := setAsideDelivered(found.Failures, found.Readings)
	for i, r := range readings {
		// Between two unlisted readings there may be more.
		if i > 0 && readings[i-1].Session == r.Session && (!unlisted[r] || !unlisted[readings[i-1]]) {
			h.addGap(sessions[r.Session], readings[i-1], r.Fcnt, r.TimeUnixMs, r.TimeUnixMs)
			h.addSilence(returned.pauseAt(r), readings[i-1], r.Fcnt, r)
		}
		if unlisted[r] {
			continue
		}
		h.addReading(r, alsoHeard[r])
		// A network server may have told of later counters.
		if i == len(readings)-1 || readings[i+1].Session != r.Session {
			h.addGap(sessions[r.Session], r, sessions[r.Session].GetNextFcnt(), r.TimeUnixMs, found.AsOfUnixMs)
			// A session that has been replaced leaves its silence to the next.
			if s, next := sessions[r.Session], firstAfter(readings, r); next != nil && s.GetSilence() == nil {
				h.addSilence(returned.pauseOnJoining(s, next), r, s.GetNextFcnt(), next)
			}
		}
	}
	for _, v := range failures {
		if v.TimeUnixMs < h.fromMs {
			continue
		}
		e := Event{Time: timeOf(v.TimeUnixMs), TimeUncertain: v.TimeUncertain, Kind: KindFailed, Outcome: lower(v.Reason, "REASON_"), Heard: []Heard{heard(v.Station, v.Report)}}
		if v.Session != 0 {
			e.Session, e.FCnt = sessionName(v.Session), &v.Fcnt
		}
		h.Events, h.FailedCopies = append(h.Events, e), h.FailedCopies+1
	}
	h.addForgotten()
	h.Missing = h.Lost + h.Overdue
	slices.SortStableFunc(h.Events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return h
}

// cutAt returns the time after which a history that was cut short has all its readings and its failed copies.
func cutAt(found *api.MeterHistory) (unixMs int64) {
	var readings, failures int64
	if len(found.Readings) > 0 {
		readings = found.Readings[0].TimeUnixMs
	}
	if len(found.Failures) > 0 {
		failures = found.Failures[0].TimeUnixMs
	}
	// The longer list is the one that was cut.
	if len(found.Readings) == len(found.Failures) {
		return max(readings, failures)
	} else if len(found.Readings) > len(found.Failures) {
		return readings
	}
	return failures
}

// dueInPeriod takes so many readings, due one each step after some time. It returns how many were due before the period, and how many in it.
func (h *History) dueInPeriod(afterMs, stepMs int64, readings uint64) (before, within uint64) {
	dueBy := func(unixMs int64) uint64 { return min(uint64(max(unixMs-afterMs, 0)/stepMs), readings) }
	return dueBy(h.fromMs - 1), dueBy(h.untilMs) - min(dueBy(h.fromMs-1), dueBy(h.untilMs))
}

// addGap adds the counters between a reading and end, which were all sent by some time. It dates them as the accounts
// do: by when they were due, or if the session has no interval, by when the gap showed.
func (h *History) addGap(s *api.SessionInfo, after *api.Reading, end uint32, shownMs, sentByMs int64) {
	from := max(uint64(after.Fcnt)+1, uint64(s.GetFirstExpectedFcnt()))
	if uint64(end) <= from {
		return
	}
	var before uint64
	missing, unixMs := uint64(end)-from, shownMs
	if stepMs, silenceMs := 1000*int64(s.GetIntervalS()), sentByMs-after.TimeUnixMs; stepMs > 0 && silenceMs > int64(missing) {
		if missing > uint64(silenceMs/stepMs) { // it has sent more often than it must
			stepMs = silenceMs / int64(missing+1)
		}
		before, missing = h.dueInPeriod(after.TimeUnixMs, stepMs, missing)
		unixMs = after.TimeUnixMs + int64(before+1)*stepMs
	}
	if missing == 0 || unixMs < h.fromMs || unixMs > h.untilMs {
		return
	}
	gap := Event{Time: timeOf(unixMs), TimeUncertain: after.TimeUncertain && unixMs != shownMs, Kind: KindGap, Session: sessionName(after.Session), FCnt: new(uint32(from + before)), Missing: uint32(missing)}
	if h.spansForgotten(after.TimeUnixMs, sentByMs) {
		gap.Outcome, h.Forgotten = OutcomeForgotten, h.Forgotten+missing
	} else {
		h.Lost += missing
	}
	h.Events = append(h.Events, gap)
}

func (h *History) addReading(r *api.Reading, alsoHeard []Heard) {
	e := Event{Time: timeOf(r.TimeUnixMs), TimeUncertain: r.TimeUncertain, Kind: KindReading, Session: sessionName(r.Session), FCnt: &r.Fcnt, Outcome: "clean", Payload: r.Payload, NoAppSKey: r.NoAppSKey}
	if e.Time.After(h.LastReading) {
		h.LastReading = e.Time
	}
	if r.TimeUnixMs < h.fromMs {
		return
	}
	if r.Recovered {
		e.Outcome = "recovered"
	}
	for _, reception := range r.Receptions {
		e.Heard = append(e.Heard, heard(reception.Station, reception.Report))
	}
	e.Heard = append(e.Heard, alsoHeard...)
	h.Events, h.Delivered = append(h.Events, e), h.Delivered+1
}

func notes(asked *api.MeterHistoryRequest, found *api.MeterHistory) []string {
	notes := []string{}
	if from := found.ReadingsFromUnixMs; from > asked.SinceUnixMs {
		notes = append(notes, "Readings from before "+stamp(timeOf(from))+" may have been deleted, and a silence that began by then may not show: see --history and --history-bytes of serve.")
	}
	if from := found.FailuresFromUnixMs; from > asked.SinceUnixMs {
		notes = append(notes, "Failed copies from before "+stamp(timeOf(from))+" may have been deleted.")
	}
	if slices.ContainsFunc(found.Readings, (*api.Reading).GetTimeUncertain) {
		notes = append(notes, "Some readings waited at a gateway while it rebooted, so their times are only guesses. Their counters give their order.")
	}
	if found.Erased {
		notes = append(notes, explain.Erased)
	}
	if !found.Complete {
		notes = append(notes, "The search found too much, or took too long, so the oldest events are missing.")
	}
	return notes
}

func stamp(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(time.RFC3339)
}

// String is the history as `reweave meters history` prints it.
func (h History) String() string {
	var b strings.Builder
	period, byThen, atLeast, overdue := "in all that is kept", "", "", ""
	if h.AtLeast {
		atLeast = "at least "
	}
	if !h.Since.IsZero() {
		period = "since " + stamp(h.Since)
	}
	if !h.Until.IsZero() {
		period, byThen = period+", until "+stamp(h.Until), " by then"
	}
	if h.Overdue > 0 {
		overdue = fmt.Sprintf(" %d overdue,", h.Overdue)
	}
	meter := h.DevEUI.String()
	if h.ExternalID != "" {
		meter += " (" + h.ExternalID + ")"
	}
	fmt.Fprintf(&b, "Meter %s, %s: %s%d delivered, %d lost,%s %d failed copies.\n", meter, period, atLeast, h.Delivered, h.Lost, h.forgottenCount()+overdue, h.FailedCopies)
	if h.Overdue > 0 {
		fmt.Fprintf(&b, "The lost and the overdue make %s%d missing.\n", atLeast, h.Missing)
	}
	if h.LastReading.IsZero() {
		fmt.Fprintf(&b, "No reading of it%s is kept.\n", byThen)
	} else {
		fmt.Fprintf(&b, "Its last reading%s was at %s.\n", byThen, stamp(h.LastReading))
	}
	for _, note := range h.Notes {
		fmt.Fprintln(&b, note)
	}
	if !h.EarlierUntil.IsZero() {
		fmt.Fprintf(&b, "--until %s gives earlier ones.\n", h.EarlierUntil.Format(toTheMillisecond))
	}
	table := newTable(&b)
	fmt.Fprintln(table, "\nSESSION\tDEV ADDR\tPROFILE\tTYPE\tNEXT FCNT\tSTATE")
	for _, s := range h.Sessions {
		if s.CounterReset {
			s.State += ", and its counter was reset"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\n", s.ID, s.DevAddr, s.Profile, cmp.Or(Printable(s.Type), "-"), s.NextFCnt, s.State)
	}
	if len(h.Events) > 0 {
		fmt.Fprintln(table, "\nTIME\tSESSION\tFCNT\tWHAT\tHEARD BY")
	}
	for _, e := range h.Events {
		fmt.Fprintln(table, e.line())
	}
	table.Flush()
	return b.String()
}

func (e Event) line() string {
	counter, what := "-", e.Outcome
	if e.FCnt != nil {
		counter = fmt.Sprint(*e.FCnt)
	}
	if e.Kind == KindGap && e.Missing > 1 {
		counter += fmt.Sprint("-", *e.FCnt+e.Missing-1)
	}
	switch e.Kind {
	case KindGap:
		what = e.describeGap()
	case KindOverdue:
		what = fmt.Sprintf("%d overdue, with no counter used", e.Missing)
	case KindFailed:
		what = "failed copy: " + strings.ReplaceAll(e.Outcome, "_", " ")
	}
	var stations []string
	for _, h := range e.Heard {
		stations = append(stations, fmt.Sprintf("%s (%d dBm)", h.Station, h.RSSI))
	}
	return strings.Join([]string{stamp(e.Time) + explain.Guess(e.TimeUncertain), cmp.Or(e.Session, "-"), counter, what, cmp.Or(strings.Join(stations, ", "), "-")}, "\t")
}
