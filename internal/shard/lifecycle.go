package shard

import (
	"cmp"
	"time"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// lifecycle runs a shard's commands, and takes sessions from their start to their tombstones.
type lifecycle struct {
	*parts
	archive sessions.Archive
	// nowMs is the time of the command that is running, or 0 if it has none.
	nowMs int64
	// sentMs is that of the step itself, by the clock that dates erasures.
	sentMs int64
	// restarted has the superseded sessions that the running put has made current.
	restarted map[table.Row]bool
	// lastNew is the id of the last new session that it has added.
	lastNew uint64
}

// supersede ends a suspension only for a reference that has the fingerprint of the doubted key.
func (l *lifecycle) supersede(refs []*commandpb.SessionRef) *commandpb.Result {
	for _, ref := range refs {
		r, ok := l.sessions.LookUp(ref)
		if !ok {
			continue
		}
		l.accounts.Schedule.Hearings().Bequeath(r, l.nowMs)
		l.accounts.Schedule.Retire(r, min(cmp.Or(ref.ExpectedUntilUnixMs, l.nowMs), l.nowMs), l.nowMs)
		l.explain(r, ref)
		if sessions.IsCurrent(l.sessions.At(r)) {
			l.sessions.Supersede(r, l.clock)
			l.accounts.Bequests.Passed(r, ref.Trouble)
		}
		sessions.ChillOf(l.sessions).Contest(r, ref.Contested)
	}
	return &commandpb.Result{}
}

func (l *lifecycle) suspend(refs []*commandpb.SessionRef) *commandpb.Result {
	for _, ref := range refs {
		if r, ok := l.sessions.LookUp(ref); ok {
			l.sessions.Doubts().Suspend(r, ref.AppSKeyFingerprint)
			sessions.SuccessionOf(l.sessions).NoteSuspension(r, l.nowMs)
			l.dormant.Suspend(r, ref.AppSKeyFingerprint, l.nowMs)
		}
	}
	return &commandpb.Result{}
}

// keepDisabled is how long the row of a disabled meter holds its settings, which is for good.
const keepDisabled = 100 * 365 * 24 * time.Hour

func (l *lifecycle) end(refs *commandpb.SessionRefs) *commandpb.Result {
	e := ending{lifecycle: l, early: map[table.Row]bool{}}
	for _, ref := range refs.GetRefs() {
		switch r, ok := l.sessions.LookUp(ref); {
		case !ok:
		case refs.KeepSettings:
			e.disableAsOf(r, refs.AtUnixMs, ref.ExpectedUntilUnixMs)
			l.dormant.Compare(l.sessions, r, ref.AppSKeyFingerprint, l.nowMs)
		case refs.AtUnixMs != 0:
			e.removeAsOf(r, refs.AtUnixMs)
		default:
			e.remove(r)
		}
	}
	for _, pair := range e.parted {
		if l.sessions.At(pair.other).Live() {
			l.handOver(pair.ended)
		}
	}
	for _, pair := range e.parted {
		if l.dormant.Has(pair.other) {
			e.disable(pair.other)
		}
	}
	l.sessions.DropExpiries(e.early)
	return &commandpb.Result{}
}

// ending is a command that ends sessions.
type ending struct {
	*lifecycle
	early  map[table.Row]bool // those that had an expiry
	parted []twinRows
}

// disable leaves a twin live while its conflict lasts. Its end would give the other its frames, which only an operator may decide.
func (e *ending) disable(r table.Row) {
	if e.dormant.Has(r) { // as a twin may be. It was disabled at a time that is not known, and none of its frames was due a reading then
		e.disableSince(r, 0)
	} else {
		e.disableSince(r, e.nowMs)
	}
}

func (e *ending) disableSince(r table.Row, unixMs int64) {
	if lapse, has := e.sessions.Lapses()[r]; has && !e.sessions.At(r).Is(record.KeyConflict) { // it accepts nothing new as it is
		lapse.Cause = max(lapse.Cause, sessions.Thawed)
		sessions.ChillOf(e.sessions).SetLapse(r, lapse)
		return
	}
	if m := e.sessions.At(r); m.Live() && !m.Is(record.KeyConflict) {
		chill{e.lifecycle}.saveKeys(r, &commandpb.ColdKeys{Lapsed: &commandpb.ColdKeys_UnixMs{UnixMs: unixMs}})
	}
	e.accounts.Schedule.Hearings().KeepLastReading(r, e.nowMs)
	keepRow := sessions.Grace
	if sessions.IsCurrent(e.sessions.At(r)) || e.dormant.Has(r) {
		keepRow = keepDisabled
	}
	if e.sessions.At(r).Live() && !e.dormant.Has(r) {
		e.dormant.Add(e.sessions, r)
	}
	if !e.sessions.At(r).Is(record.KeyConflict) {
		e.endFor(r, keepRow)
		return
	}
	e.accounts.Schedule.Retire(r, e.nowMs, e.nowMs)
	e.sessions.Supersede(r, e.clock)
}

// disableAsOf is disable, unless it has the time of a restored cluster's backup. The meter then counts as disabled since that, or since its server's
// time. The session stays live for a grace, for the frames that were heard before or that a store has. One that has been put again was enabled until then.
func (e *ending) disableAsOf(r table.Row, backupMs, atServerMs int64) {
	m := e.sessions.At(r)
	_, lapsed := e.sessions.Lapses()[r]
	if backupMs == 0 || !m.Live() || lapsed || m.Is(record.KeyConflict) || e.dormant.Has(r) || sessions.RecoveryOf(e.sessions).Reimports().Has(r) {
		e.disable(r)
		return
	}
	unixMs := max(backupMs, min(atServerMs, e.nowMs))
	e.dormant.Add(e.sessions, r)
	e.accounts.Schedule.Retire(r, min(unixMs, e.nowMs), e.nowMs)
	e.sessions.Supersede(r, e.clock)
	sessions.ChillOf(e.sessions).Contest(r, false)
	sessions.ChillOf(e.sessions).SetLapse(r, sessions.Lapse{Cause: sessions.Disabled, UnixMs: unixMs})
}

func (e *ending) remove(r table.Row) {
	keepRow := sessions.KeepEnded
	if e.counters.HasPassedUnused(r) { // a tombstone would close those, and the meter may be added again
		keepRow = counters.OpenFor
	}
	e.sessions.KeepAtMost(r, e.clock+counters.OpenFor) // in case it was disabled
	e.dormant.Drop(r)
	e.endFor(r, keepRow)
}

// removeAsOf leaves a session its keys for one grace, and only for the frames that were heard before some time.
// A twin was due no readings, and the other must get its frames.
func (e *ending) removeAsOf(r table.Row, unixMs int64) {
	if m := e.sessions.At(r); !m.Live() || m.Is(record.KeyConflict) {
		e.remove(r)
		return
	}
	lapse, had := e.sessions.Lapses()[r]
	if !had || unixMs < lapse.UnixMs {
		lapse = sessions.Lapse{UnixMs: unixMs}
	}
	lapse.Cause = sessions.Removed
	e.dormant.Drop(r)
	e.accounts.Schedule.Retire(r, min(unixMs, e.nowMs), e.nowMs)
	e.sessions.Supersede(r, e.clock)
	sessions.ChillOf(e.sessions).Contest(r, false)
	sessions.ChillOf(e.sessions).SetLapse(r, lapse)
}

func (e *ending) endFor(r table.Row, keepRow time.Duration) {
	if e.sessions.At(r).Is(record.Superseded) {
		e.early[r] = true
	}
	fingerprint := sessions.FingerprintOf(e.sessions.At(r))
	e.parted = append(e.parted, e.endSession(r, keepRow)...)
	e.sessions.Doubts().Remember(r, fingerprint)
}

// twinRows are a session that has just ended, and one that had a key conflict with it.
type twinRows struct{ ended, other table.Row }

// handOver ends a session's claim to further frames under its keys, which another meter now has.
func (l *lifecycle) handOver(ended table.Row) {
	if l.stillClaims(ended) {
		l.dormant.Drop(ended)
		sessions.SetClaim(l.sessions, ended, l.clock)
		sessions.DateHandover(l.sessions, ended, l.sentMs)
		l.erased = l.erased.HandedOver(l.clock, l.kept.Floor(), l.kept.End())
	}
}

func (l *lifecycle) endSession(r table.Row, keepRow time.Duration) (parted []twinRows) {
	l.accounts.Schedule.Retire(r, l.nowMs, l.nowMs) // its meter may return, and its backlog with it
	if l.sessions.At(r).Is(record.Ended) {
		return nil
	}
	for _, other := range l.sessions.EndSession(r, l.clock+keepRow) { // which may now deliver
		l.join(other, r)
		l.sessionChanged(other)
		parted = append(parted, twinRows{r, other})
	}
	chill{l}.afterEnd(r, parted)
	sessions.SetClaim(l.sessions, r, sessions.StillClaimed)
	memory{l.parts}.forget(r)
	l.accounts.Bequests.Forget(r)
	return parted
}

// freeRows frees those of some rows that are due, and may give their memory back.
func (l *lifecycle) freeRows(work *commandpb.Rows) *commandpb.Result {
	needed := claimsNeeded(l.parts)
	for _, number := range work.GetRows() {
		r := table.Row(number)
		if int64(r) >= int64(l.sessions.Rows()) || !sessions.MayBeFreed(l.sessions.At(r), l.clock+time.Duration(work.Early)) || needed(l.sessions.At(r).EUI()) {
			continue
		}
		if l.counters.OpenToKeptBelow(r) == 0 { // a tombstone would close those
			sessionRows{l.parts}.free(r, !l.stillClaims(r))
		}
	}
	for _, from := range work.GetMoves() {
		sessionRows{l.parts}.moveDown(table.Row(from))
	}
	if work.GetShrink() {
		sessionRows{l.parts}.shrink()
	}
	if most := int(work.GetSpillAt()); most > 0 && l.tombstones.Count() >= most {
		l.tombstones.MoveTo(l.archive)
	}
	if work.GetSpillCold() {
		l.cold.Spill()
	}
	return &commandpb.Result{}
}

func (l *lifecycle) describe(refs []*commandpb.SessionRef, archived *sessions.Tombstones) *commandpb.Result {
	result := &commandpb.Result{}
	for _, ref := range refs {
		if r, ok := l.sessions.LookUp(ref); ok && !l.onlyClosesCounters(r) {
			m := l.sessions.At(r)
			info := l.sessions.Info(m)
			info.NoAppSKey = record.LacksAppSKey(m)
			info.AppSKeyFingerprint = sessions.FingerprintOf(m)                                // it costs an AES key schedule, so pages of sessions have none
			info.LastDay, info.StillHeard = uint32(m.LastDay()), m.ReadingsWhileReplaced() > 1 // one may be the last before a join
			chill{l}.describeThawed(r, info)
			info.FirstExpectedFcnt = l.accounts.Horizon(r)
			l.accounts.Schedule.DescribeSilence(r, l.nowMs, info)
			if info.Arrears = l.accounts.Schedule.Arrears().Describe(r); m.Live() {
				info.Trouble = l.accounts.Bequests.Of(r)
			}
			if m.Is(record.Ended) && l.dormant.Has(r) && !sessions.MayBeFreed(m, l.clock+sessions.Grace) { // it was current when it was disabled
				info.Silence = l.accounts.Schedule.LeftSilence(r, 0, l.nowMs)
			}
			if hearings := l.accounts.Schedule.Hearings().Of(r); len(hearings) > 0 {
				heard := refTo(m)
				heard.Hearings, result.Heard = hearings, append(result.Heard, heard)
			}
			if (lateErasure{l.parts}).hasResumed(r) {
				result.Resumed = append(result.Resumed, m.EUI())
			}
			result.Sessions = append(result.Sessions, info)
			result.Traces = append(result.Traces, memory{l.parts}.bequest(r))
		} else if l.tombstones.Has(ref) || archived.Has(ref) {
			result.Refs = append(result.Refs, ref)
		}
	}
	return result
}
