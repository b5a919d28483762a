package shard

import (
	"cmp"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// past is all that a shard knows of a meter's address and network key before it is put.
type past struct {
	record.Origin
	row          table.Row // of its own session, if that is stored
	stored, live bool
	// Other meters' sessions.
	liveOthers, endedOthers []table.Row
	// A tombstone that is in memory, at recentRow, and one from the archive, where it stays for good.
	recent, archived sessions.Tombstone
	recentRow        table.Row
}

func (l *lifecycle) pastOf(m *api.Meter, archived *sessions.Tombstones) past {
	p := past{Origin: record.OriginOfMeter(m)}
	p.row, p.stored = l.sessions.RowOf(p.Origin)
	p.live = p.stored && !l.sessions.At(p.row).Is(record.Ended)
	p.liveOthers, p.endedOthers = l.sessions.SharingKeys(p.EUI, p.Addr, m.NwkSKey)
	p.recent, p.recentRow = l.tombstones.Of(m)
	p.archived, _ = archived.Of(m)
	return p
}

// isNew reports whether the cluster has never had the address and key, so that none of their counters has a reading.
func (p *past) isNew() bool {
	return !p.stored && !p.hasOtherTrace()
}

func (p *past) hasOtherTrace() bool {
	return len(p.liveOthers)+len(p.endedOthers) > 0 || p.recent != nil || p.archived != nil
}

// put adds sessions, brings ended ones back, and changes live ones.
func (l *lifecycle) put(put *commandpb.Put, archived *sessions.Tombstones) *commandpb.Result {
	if l.sessions.Used()+len(put.Meters) > sessions.Most {
		return sessions.ErrFull
	}
	result, room := &commandpb.Result{}, corrections{l}.ofKinds(put.Meters)
	chill{l}.makeWay(put.Meters)
	if twins := l.wakeDisabledTwins(put.Meters); len(twins) > 0 {
		defer l.disableAgain(twins)
	}
	l.restarted, l.lastNew = map[table.Row]bool{}, 0
	var mended []table.Row
	defer func() {
		l.sessions.DropExpiries(l.restarted)
		for _, r := range mended {
			l.sessions.Supersede(r, l.clock)
			l.accounts.Bequests.Outdate(r)
		}
	}()
	for i, m := range put.Meters {
		table.WarmAhead(l.sessions.Table(), put.Meters, i, func(m *api.Meter) uint64 { return uint64(m.DevAddr) })
		if putNewcomer(l, put, i, archived, room) {
			continue
		}
		p := meterOf(l, put, i, archived)
		if p.mended {
			mended = append(mended, p.row)
		}
		if len(p.liveOthers) > 0 {
			result.Conflicts = append(result.Conflicts, sessions.Conflict(m.DevEui, l.sessions.At(p.liveOthers[0])))
		}
		l.noteAge(&p)
		switch p.admission(l, int(put.OneIn)) {
		case refused:
			result.Refs = append(result.Refs, record.RefOf(m))
		case outdated:
			result.Outdated = append(result.Outdated, record.RefOf(m))
		case leftAsItIs:
		case admitted:
			if !l.putOne(&p, room, result) {
				return sessions.ErrTooManyKinds
			}
			switch p.as {
			case commandpb.Put_AS_DORMANT:
				chill{l}.endUnused(record.RefOf(m), 0)
			case commandpb.Put_AS_DISABLED:
				chill{l}.endUnused(record.RefOf(m), min(m.DisabledByUnixMs, l.nowMs))
			default:
			}
		}
	}
	l.inheritTroubles(put)
	memory{l.parts}.inherit(put)
	return result
}

func (l *lifecycle) inheritTroubles(put *commandpb.Put) {
	for i, t := range put.Troubles[:min(len(put.Troubles), len(put.Meters))] {
		if t.GetCounters() == 0 {
			continue
		}
		if r, stored := l.sessions.RowOf(record.OriginOfMeter(put.Meters[i])); stored && sessions.IsCurrent(l.sessions.At(r)) {
			l.accounts.Bequests.Inherit(r, t)
		}
	}
}

// noteAge gives a horizon to a session that was put from 0 just now, for its backlog, and proves to be old. A new meter's
// readings were not expected until now. A known meter's were, but its new session may be one whose keys had been mistyped.
func (l *lifecycle) noteAge(p *putMeter) {
	switch m, first := p.Meter, p.InUse && !p.replaces; {
	case p.isNew():
		l.lastNew = p.Session
	case !p.live || l.lastNew != p.Session || l.sessions.At(p.row).Next() > 0:
	case first && p.silence == nil && p.arrears == nil:
		l.accounts.Ledgers.SetHorizon(p.row, m.NextFcnt)
	default:
		l.accounts.Ledgers.SetHorizon(p.row, m.NextFcnt-min(m.NextFcnt, counters.FurthestBacklog))
	}
}

func (l *lifecycle) isCrowdedOut(p *past, oneIn int) bool {
	switch onReturn := verify.MostVouchedFor(oneIn); {
	case p.isNew():
		return sessions.CrowdedOut(l.sessions, p.Origin, verify.MostAtOneAddress(oneIn), onReturn)
	default:
		return !p.live && sessions.CrowdedOut(l.sessions, p.Origin, onReturn, onReturn)
	}
}

// putOne reports false if there is no room for the meter's settings.
func (l *lifecycle) putOne(p *putMeter, room sessions.Correction, result *commandpb.Result) bool {
	m, keep := p.Meter, p.keep
	var was record.Session
	if p.live {
		was = l.sessions.At(p.row)
	}
	kind, ok := room.KindFor(l.sessions, was, m, keep)
	if !ok {
		return false
	}
	r := p.row
	if p.isNew() {
		r = addNew(l, p.Origin, m)
	} else if !p.stored { // it goes on from its past, as the same meter would
		r = sessionRows{l.parts}.add(p.Origin, 0)
	}
	corrections{l}.repeatHandover(p)
	change := keyChangeBy(l, r, p)
	if p.live {
		result.AppKeyChanges = l.appendAppKeyChange(result.AppKeyChanges, r, m)
	} else {
		l.joinPast(r, m, &p.past)
	}
	if (corrections{l}).lowerCounter(r, m); m.Handover && m.Reopen && counters.IsClosedFarAbove(&l.counters.View, r, m.NextFcnt) {
		result.StillClosedDevEuis = append(result.StillClosedDevEuis, m.DevEui)
	}
	if p.awaitsArrears {
		l.accounts.Schedule.Arrears().Await(r, l.nowMs)
	}
	retyped := p.mended && !keep.Type && l.sessions.TypeOf(was) != m.GetType()
	if retyped || p.live && !keep.Interval && l.sessions.IntervalMs(was) != 1000*int64(m.GetIntervalS()) {
		l.accounts.Schedule.Arrears().SetAside(r, l.nowMs)
	}
	var proved sessions.Proved
	if m.Pending && p.live {
		proved = sessions.ProvedOf(l.sessions, r)
	}
	next, returns, replaced := l.sessions.At(r).Next(), !p.live || l.dormant.Has(r), l.sessions.At(r).Is(record.Superseded)
	l.dormant.Drop(r)
	l.cold.ForgetOffer(p.Origin, l.clock)
	if l.start(r, m, kind, keep.Header, proved); !p.live {
		noteStart(l, l.sessions.At(r), next, p.resumed)
	}
	if change.finish() {
		result.OldKeyDevEuis = append(result.OldKeyDevEuis, m.DevEui)
	}
	switch passed := l.sessions.At(r).Next() - next; {
	case p.mended:
		l.accounts.Schedule.PassRetired(r, passed, l.nowMs)
	case returns:
		l.accounts.Schedule.Return(r, passed, l.nowMs, !m.Pending && p.silence == nil)
	case replaced:
		l.accounts.Schedule.StopExpecting(r, 0)
	}
	l.accounts.Schedule.Arrears().Adopt(r, p.arrears, l.nowMs)
	if m.GetIntervalS() > 0 && !m.Pending && !p.mended { // a pending session may never be used
		if p.silence != nil {
			l.accounts.Schedule.Inherit(r, min(p.silence.SinceUnixMs, l.nowMs), l.nowMs, p.silence.LastStation)
		}
		l.accounts.Schedule.Expect(r, l.nowMs, p.replaces)
	}
	if len(p.liveOthers) > 0 {
		l.sessions.NoteTwin(r)
	}
	if p.isNew() && m.Handover {
		openHandoverToKept(l, r)
	}
	return true
}

// addNew is for an address and key that the cluster has never had. Only a handover closes their lower counters, whose frames stations may still hold.
func addNew(l *lifecycle, o record.Origin, m *api.Meter) table.Row {
	if m.Handover {
		r := sessionRows{l.parts}.add(o, m.NextFcnt)
		counters.NoteHandover(l.counters, r)
		return r
	}
	r := sessionRows{l.parts}.add(o, 0)
	l.accounts.Ledgers.SetHorizon(r, m.NextFcnt)
	return r
}

func openHandoverToKept(l *lifecycle, r table.Row) {
	if l.kept.Counts().Waiting > 0 {
		l.counters.OpenToKept(r, l.kept.End(), l.clock+kept.AtMost)
	}
}

// joinPast closes, in a session that is about to start, every counter that its address and key have used.
// A live one has had them all since it started.
func (l *lifecycle) joinPast(r table.Row, m *api.Meter, p *past) {
	corrections{l}.unraiseWitnessed(r, m, p)
	hasCounters := chill{l}.takeOver(r, m, p)
	for _, other := range p.endedOthers {
		l.join(r, other)
		l.handOver(other)
	}
	for _, t := range []sessions.Tombstone{p.archived, p.recent} {
		if t != nil && !hasCounters {
			l.counters.CloseBelow(r, t.Next(), t.LastUsed(), l.clock)
		}
	}
	if p.recent != nil {
		l.tombstones.Remove(p.recentRow)
	}
}

func (p *parts) join(r, other table.Row) {
	p.accounts.Join(r, other, func() { p.counters.Join(r, other, p.kept.End(), p.clock) })
}

// start makes a session live and current, with a meter's keys, counter and settings.
func (l *lifecycle) start(r table.Row, m *api.Meter, kind uint16, keepHeader bool, proved sessions.Proved) {
	was := [record.SessionBytes]byte(l.sessions.At(r))
	if l.sessions.At(r).Is(record.Superseded) { // it is being mended or reinstated, or its successor was refused
		l.restarted[r] = true
		l.accounts.Bequests.Forget(r)
	}
	revived := l.sessions.Start(r, m, kind, keepHeader)
	sessions.ExpectVersion(l.sessions, r, m)
	sessions.NoteRekeying(l.sessions, r, was[:])
	if m.Pending {
		proved.AwaitRest(l.sessions, r)
	}
	l.counters.Register(r, m.CounterUnknown, revived, l.clock)
	l.accounts.CountPassed(r, m.NextFcnt, l.nowMs)
	l.accounts.BeforeSlide(r, m.NextFcnt)
	l.counters.Raise(r, m.NextFcnt, l.clock)
	if was != [record.SessionBytes]byte(l.sessions.At(r)) {
		l.sessionChanged(r)
	}
}

// configure changes the settings of live sessions.
func (l *lifecycle) configure(changes []*commandpb.SettingsChange) *commandpb.Result {
	room := corrections{l}.ofKinds(settingsIn(changes))
	for _, c := range changes {
		r, ok := l.sessions.LookUp(cmp.Or(c.GetRef(), &commandpb.SessionRef{}))
		if ok && l.sessions.At(r).Live() {
			l.accounts.Schedule.Arrears().Adopt(r, c.Ref.GetArrears(), l.nowMs)
		}
		if ok && c.GetBeside() != nil {
			corrections{l}.addFormats(r, c.Beside)
		}
		if ok && c.Settings != nil && !(corrections{l}).configureReplaced(r, c, room) {
			return sessions.ErrTooManyKinds
		}
		if !ok || !sessions.IsCurrent(l.sessions.At(r)) || c.Settings == nil {
			continue
		}
		keep, proved := sessions.Keeps{Header: !c.Header, Type: !c.Type, Length: !c.Length, Interval: !c.Interval}, sessions.ProvedOf(l.sessions, r)
		kind, ok := room.KindFor(l.sessions, l.sessions.At(r), c.Settings, keep)
		if ok && !c.AsPut && !proved.Outlast(l.sessions, r, c.Settings, kind, keep.Header) {
			keep.Header, keep.Length = true, true
			kind, ok = room.KindFor(l.sessions, l.sessions.At(r), c.Settings, keep)
		}
		if !ok {
			return sessions.ErrTooManyKinds
		}
		if c.Interval && !c.AsPut {
			l.accounts.Schedule.Arrears().Await(r, l.nowMs)
		}
		if c.Interval {
			l.accounts.Schedule.Arrears().SetAside(r, l.nowMs)
		}
		l.sessions.Configure(r, c.Settings, kind, keep.Header)
		if c.AsPut {
			sessions.ExpectVersion(l.sessions, r, c.Settings)
			l.accounts.Schedule.Expect(r, l.nowMs, false)
		} else {
			proved.AwaitRest(l.sessions, r)
		}
		l.sessionChanged(r)
	}
	return &commandpb.Result{}
}

// sessionChanged has the kept frames at a session's address tried again.
func (p *parts) sessionChanged(r table.Row) {
	due := kept.Due(p.sessions.At(r).Addr()) | kept.Changed | kept.Put
	p.kept.SessionChanged(due.OwedFrom(p.clock))
	p.passes.NoteKeys(due.Addr().NwkAddr())
}
