package stats

import (
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

const (
	// lagMs is how long a station may take to pass a reading on.
	lagMs = 3000
	// A meter is silent once so many readings are overdue. One is lost often enough to mean nothing.
	silentAfter = 2
	// rateOverMs is the time over which readings that fall overdue give a rate.
	rateOverMs = 5000
)

// OverdueAfter returns how many readings a meter owes that has been silent for so long.
func OverdueAfter(silenceMs, intervalMs int64) uint64 { return dueIn(silenceMs-lagMs, intervalMs) }

// DueIn returns how many a meter has missed that is heard again after so long.
func DueIn(silenceMs, intervalMs int64) uint64 { return dueIn(silenceMs, intervalMs) }

func overdueAt(b beat, nowMs, intervalMs int64) uint64 {
	return OverdueAfter(nowMs-b.unixMs(nowMs), intervalMs)
}

// isSilent leaves out what a meter missed before it joined again, since that is a sign of life.
func (b beat) isSilent(overdue uint64) bool { return overdue >= silentAfter+uint64(b.inherited()) }

// Overdue adds up what a shard's silent meters owe at some time. It is filled a stretch of sessions at a time.
type Overdue struct {
	nowMs int64
	// next goes through the beats, and nextPage through the sessions.
	next     table.Row
	nextPage int

	readings, scheduled, silent uint64
	lately                      uint64 // of the readings, those that fell overdue within rateOverMs
	silentByDay                 uint64 // of the meters with no interval

	// The rest is nil unless the readings are wanted by day, type and station.
	asked    *api.AccountsRequest
	days     []uint64 // from today back
	types    map[string]uint64
	stations map[uint64]*api.StationAccount
}

// NewOverdue begins a survey. With no request, it gives only totals.
func NewOverdue(asked *api.AccountsRequest, nowMs int64) *Overdue {
	return &Overdue{nowMs: nowMs, asked: asked, types: map[string]uint64{}, stations: map[uint64]*api.StationAccount{}}
}

// Survey takes a survey further, and reports whether it is done. A call holds up the shard for about a millisecond
// at most. One that is only for totals is called five times a second, and so goes round in 15 s or less.
func (s *Schedule) Survey(o *Overdue) (done bool) {
	work := max((s.beats.Rows()+s.sessions.Rows.Rows())/75, 2048)
	if o.asked != nil {
		work = 1 << 17
	}
	// Nearly all meters have been heard within the shortest interval, and their sessions need not be read.
	recent := uint32((o.nowMs - s.sessions.LeastIntervalMs()) / tickMs)
	for ; int(o.next) < s.beats.Rows(); o.next++ {
		if work--; work < 0 {
			return false
		}
		b := beat(s.beats.At(o.next))
		if !b.isSet() {
			continue
		}
		o.scheduled++
		if int32(le.Uint32(b)-recent) <= 0 {
			work -= s.addOverdue(o, b, s.sessions.Rows.At(o.next))
		}
	}
	sinceDay := o.asked.GetSilentSinceDay()
	if o.asked == nil && o.scheduled < uint64(s.sessions.Rows.Used()) {
		sinceDay = api.DayOf(o.nowMs) - 1
		s.accounts.Overview.countSilentSince(sinceDay)
	}
	for ; sinceDay > 0 && o.nextPage*pageSessions < s.sessions.Rows.Rows(); o.nextPage++ {
		if work < 0 {
			return false
		}
		work, o.silentByDay = work-pageSessions, o.silentByDay+uint64(s.accounts.Overview.silentIn(o.nextPage, sinceDay))
	}
	return true
}

func silentSince(m record.Session, day uint32) bool {
	return m.LastDay() > 0 && uint32(m.LastDay()) < day && !m.Is(record.Superseded|record.Ended)
}

func (s *Schedule) addOverdue(o *Overdue, b beat, m record.Session) (work int) {
	intervalMs, lastMs := s.sessions.IntervalMs(m), b.unixMs(o.nowMs)
	overdue := overdueAt(b, o.nowMs, intervalMs)
	o.readings += overdue
	o.lately += overdue - overdueAt(b, o.nowMs-rateOverMs, intervalMs)
	if b.isSilent(overdue) {
		o.silent++
	}
	if overdue == 0 || o.asked == nil {
		return 0
	}
	dueBefore := func(day uint32) uint64 { return min(uint64(max(int64(day)*api.DayMs-1-lastMs, 0)/intervalMs), overdue) }
	today, last := api.DayOf(o.nowMs), api.DayOf(lastMs+int64(overdue)*intervalMs)
	if o.asked.UntilDay > 0 {
		last = min(last, o.asked.UntilDay)
	}
	var inPeriod uint64
	for day := max(o.asked.SinceDay, api.DayOf(lastMs)); day <= last; day, work = day+1, work+2 {
		n := dueBefore(day+1) - dueBefore(day)
		if back := int(today - day); back >= len(o.days) {
			o.days = append(o.days, make([]uint64, back+1-len(o.days))...)
		}
		o.days[today-day] += n
		inPeriod += n
	}
	eui := s.stationOf(b.station())
	if o.stations[eui] == nil {
		o.stations[eui] = &api.StationAccount{Station: eui, Tally: new(api.Tally)}
	}
	o.stations[eui].Tally.Unheard += inPeriod
	if b.isSilent(overdue) {
		o.stations[eui].SilentMeters++
	}
	if inPeriod > 0 {
		o.types[s.sessions.TypeOf(m)] += inPeriod
	}
	return work + 8
}

// Accounts returns a finished survey, to be added to the shard's own accounts. It is in no order.
func (o *Overdue) Accounts() *api.Accounts {
	all := new(api.Accounts)
	if o.asked.GetSilentSinceDay() > 0 {
		all.SilentMeters = new(o.silent + o.silentByDay)
	}
	for back, n := range o.days {
		if n > 0 {
			all.Days = append(all.Days, &api.DayAccount{Day: api.DayOf(o.nowMs) - uint32(back), Tally: &api.Tally{Unheard: n}})
		}
	}
	for name, n := range o.types {
		all.Types = append(all.Types, &api.TypeAccount{Type: name, Tally: &api.Tally{Unheard: n}})
	}
	for _, a := range o.stations {
		all.Stations = append(all.Stations, a)
	}
	return all
}

// AddTo adds a finished survey to a shard's totals. A nil one adds nothing.
func (o *Overdue) AddTo(t *api.ShardTotals) {
	if o != nil {
		t.Unheard, t.ScheduledMeters, t.SilentMeters = t.Unheard+o.readings, o.scheduled, o.silent
		t.SilentUnscheduledMeters, t.OverduePerS = o.silentByDay, float64(o.lately)*1000/rateOverMs
	}
}

// Silent reports whether a session is among those that a request for silent meters asks for.
func (s *Schedule) Silent(r table.Row, asked *api.ListMetersRequest) bool {
	m := record.Session(s.sessions.Rows.At(r))
	if intervalMs := s.sessions.IntervalMs(m); intervalMs > 0 && asked.NowUnixMs > 0 {
		b := s.of(r)
		return b.isSet() && b.isSilent(overdueAt(b, asked.NowUnixMs, intervalMs))
	}
	return silentSince(m, asked.SilentSinceDay)
}

// DescribeBeat fills in when a session was last heard, if it has an interval.
func (s *Schedule) DescribeBeat(r table.Row, nowMs int64, listed *api.ListedSession) *api.ListedSession {
	if b := s.of(r); b.isSet() && nowMs > 0 && nowMs < math.MaxInt64/4 {
		listed.LastStation, listed.Overdue = s.stationOf(b.station()), overdueAt(b, nowMs, s.sessions.IntervalMs(s.sessions.Rows.At(r)))
		if last, known := s.Hearings().lastReading(r, nowMs); known {
			listed.LastReadingUnixMs, listed.LastStation = last.sinceMs, last.station
		}
	}
	return listed
}
