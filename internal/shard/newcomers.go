package shard

import (
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

// putNewcomer is the short way for nearly all of a first import: a session that inherits nothing, and of whose
// address and key the shard has no trace. It takes just those steps of putOne and start that do anything for such a session,
// so the state is the same either way. It reports false, and changes nothing that putOne would not, for any other.
func putNewcomer(l *lifecycle, put *commandpb.Put, i int, archived *sessions.Tombstones, room sessions.Correction) bool {
	m := put.Meters[i]
	if put.As != commandpb.Put_AS_USUAL || m.Pending || m.Reopen || i < max(len(put.Silences), len(put.Arrears)) {
		return false
	}
	if !sessions.IsStranger(l.sessions, m, verify.MostAtOneAddress(int(put.OneIn))) || l.cold.HoldsAnyAt(m.DevAddr) || l.tombstones.AnyAt(m.DevAddr) || archived.AnyAt(m.DevAddr) {
		return false
	}
	kind, fits := room.KindFor(l.sessions, nil, m, sessions.Keeps{})
	if !fits {
		return false
	}
	origin := record.OriginOfMeter(m)
	r := addNew(l, origin, m)
	l.lastNew = origin.Session
	next := l.sessions.At(r).Next()
	revived := l.sessions.Start(r, m, kind, false)
	sessions.ExpectVersion(l.sessions, r, m)
	l.counters.Register(r, m.CounterUnknown, revived, l.clock)
	l.counters.Raise(r, m.NextFcnt, l.clock)
	l.sessionChanged(r)
	noteStart(l, l.sessions.At(r), next, besideMeter(put.Resumed, i))
	if m.GetIntervalS() > 0 {
		l.accounts.Schedule.Expect(r, l.nowMs, besideMeter(put.Replaces, i))
	}
	if m.Handover {
		openHandoverToKept(l, r)
	}
	return true
}
