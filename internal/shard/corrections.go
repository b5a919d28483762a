package shard

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// corrections has the rules by which the right list mends a wrong one. What a list gave yields to the next list, unless a reading has borne it out.
type corrections struct{ *lifecycle }

// ofKinds returns what lets a command with some meters' settings replace a full table of kinds.
func (c corrections) ofKinds(meters []*api.Meter) sessions.Correction {
	return sessions.CorrectionBy(meters)
}

func settingsIn(changes []*commandpb.SettingsChange) (given []*api.Meter) {
	for _, c := range changes {
		if c.GetSettings() != nil {
			given = append(given, c.Settings)
		}
	}
	return given
}

// lowerCounter has a session's frames looked for where a put says. The counter 0 says nothing, since it is given for any join.
// A network server's is only a lower bound, since that may see none of the meter's frames.
// What a handover has closed opens only if the put asks for that, since any list may be older than the readings that another system has delivered.
func (c corrections) lowerCounter(r table.Row, m *api.Meter) {
	was := c.sessions.At(r).Next()
	if m.NextFcnt == 0 || m.CounterUnknown || m.InUse {
		return
	}
	if m.Handover && m.Reopen && c.mayReopen(r) && counters.HandOverAgain(c.counters, r, m.NextFcnt, c.clock) || counters.Lower(c.counters, r, m.NextFcnt, c.clock) {
		stats.AfterLowering(c.accounts, r, was, m.NextFcnt)
		c.sessionChanged(r)
	}
}

// mayReopen is false below a horizon, whose readings leave no trace in the row but their marks. Those can look like a handover's, which sets no horizon.
func (c corrections) mayReopen(r table.Row) bool {
	return c.accounts.Horizon(r) == 0
}

// repeatReopening corrects a backup's handover if a store has a reading from below it.
func (c corrections) repeatReopening(r table.Row, witnessed uint32) {
	if was := c.sessions.At(r).Next(); c.mayReopen(r) && counters.ReopenTo(c.counters, r, witnessed, c.clock) {
		stats.AfterLowering(c.accounts, r, was, witnessed)
	}
}

// repeatHandover closes a session's lower counters if it was new to the lost cluster, and only a store's readings have given it a row.
func (c corrections) repeatHandover(p *putMeter) {
	if !p.Handover || p.NextFcnt == 0 || !p.stored || p.live || p.hasOtherTrace() || !c.onlyClosesCounters(p.row) {
		return
	}
	var keptUntil time.Duration
	if c.kept.Counts().Waiting > 0 {
		keptUntil = c.clock + kept.AtMost
	}
	counters.HandOverBelow(c.counters, p.row, p.NextFcnt, func(fcnt uint32) bool {
		_, listed := c.repeats.Lists(c.sessions.At(p.row), fcnt)
		return listed
	}, c.kept.End(), keptUntil, c.clock)
}

// unraiseWitnessed comes before a session is joined with its past. A restore's rows have a store's reading as their next counter, and a join
// would pass the counters up to that without counting them as lost. Their frames would then take back other meters' losses.
func (c corrections) unraiseWitnessed(r table.Row, m *api.Meter, p *past) {
	if !c.repeats.Begun() || !p.hasOtherTrace() && (!c.cold.MayHave(p.Addr) || len(c.cold.Counters(pairOf(m))) == 0) {
		return
	}
	for _, row := range append([]table.Row{r}, p.endedOthers...) {
		session := c.sessions.At(row)
		if _, listed := c.repeats.Lists(session, session.Next()); listed && session.Next() > 0 && c.onlyClosesCounters(row) {
			counters.Unraise(c.counters, row, c.clock)
		}
	}
}

// configureReplaced changes a replaced session's header and length. If its readings have needed the old ones, it keeps
// those too: its meter got other firmware, perhaps before it joined again, and stations may hold frames of either. It reports false if there is no room.
func (c corrections) configureReplaced(r table.Row, change *commandpb.SettingsChange, room sessions.Correction) bool {
	m := c.sessions.At(r)
	if !m.Live() || !m.Is(record.Superseded) || !change.Header && !change.Length {
		return true
	}
	keep := sessions.Keeps{Header: !change.Header, Type: true, Length: !change.Length, Interval: true}
	settings, proved := change.Settings, sessions.ProvedOf(c.sessions, r)
	kind, ok := room.KindFor(c.sessions, m, settings, keep)
	if ok && !proved.Outlast(c.sessions, r, settings, kind, keep.Header) {
		settings, keep.Header, keep.Length = proved.Beside(c.sessions, r, settings, kind, keep.Header), false, true
		kind, ok = room.KindFor(c.sessions, m, settings, keep)
	}
	if ok {
		c.sessions.Configure(r, settings, kind, keep.Header)
		c.sessionChanged(r)
	}
	return ok
}

// addFormats gives a replaced session its successor's formats. Nothing tells a corrected list from new firmware
// that came with the join, so it loses none of its own, and is left as it is if there is no room for both.
func (c corrections) addFormats(r table.Row, successor *api.Meter) {
	m := c.sessions.At(r)
	if !m.Live() || !m.Is(record.Superseded) {
		return
	}
	own := sessions.Unrefuted(c.sessions, r)
	given, ok := c.sessions.KindFor(m, successor, sessions.Keeps{Type: true, Interval: true})
	if !ok {
		return
	}
	both := own.Beside(c.sessions, r, successor, given, false)
	if kind, ok := c.sessions.KindFor(m, both, sessions.Keeps{Type: true, Length: true, Interval: true}); ok && kind != m.Kind() && own.Outlast(c.sessions, r, both, kind, true) {
		c.sessions.Configure(r, both, kind, true)
		c.sessionChanged(r)
	}
}
