package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// wake gives dormant sessions the grace of replaced ones, since their meters have returned with others.
// Each reference has the fingerprint of its successor's AppSKey, which may also explain the doubt of a live one.
func (l *lifecycle) wake(refs []*commandpb.SessionRef) *commandpb.Result {
	replaced, woken := l.wakeAll(refs)
	for _, ref := range woken {
		r, _ := l.sessions.LookUp(ref)
		chill{l}.lapseOnReturn(r)
	}
	return replaced
}

func (l *lifecycle) wakeAll(refs []*commandpb.SessionRef) (replaced *commandpb.Result, woken []*commandpb.SessionRef) {
	replaced = &commandpb.Result{}
	l.restarted = map[table.Row]bool{}
	for _, ref := range refs {
		r, ok := l.sessions.LookUp(ref)
		if !ok || l.sessions.Lapses().IsRemoved(r) {
			continue
		}
		if l.dormant.Wake(l.sessions, r, func() bool {
			if ref.ExpectedUntilUnixMs != 0 {
				l.accounts.Schedule.HandOver(r, l.nowMs)
			}
			return chill{l}.wake(r)
		}) {
			woken, replaced.Refs = append(woken, ref), append(replaced.Refs, ref)
			continue
		}
		if l.explain(r, ref); l.sessions.At(r).Is(record.Superseded) { // by a call that failed before it could list it
			replaced.Refs = append(replaced.Refs, ref)
		}
	}
	l.sessions.DropExpiries(l.restarted)
	l.supersede(woken)
	return replaced, woken
}

// wakeDisabledTwins brings back the disabled sessions whose removed twins a network server still has. Their conflict
// then goes on. Otherwise the twin would take over their keys and frames, against the operator's choice.
func (l *lifecycle) wakeDisabledTwins(meters []*api.Meter) (woken []*commandpb.SessionRef) {
	if l.dormant.Table().Used() == 0 {
		return nil
	}
	var disabled []*commandpb.SessionRef
	for _, m := range meters {
		own := record.OriginOfMeter(m)
		if r, stored := l.sessions.RowOf(own); !m.InUse || !stored || l.sessions.At(r).Live() || l.endedByDisabling(r) {
			continue
		}
		_, ended := l.sessions.SharingKeys(own.EUI, own.Addr, m.NwkSKey)
		for _, other := range ended {
			if l.dormant.Has(other) {
				disabled = append(disabled, refTo(l.sessions.At(other)))
			}
		}
	}
	replaced, _ := l.wakeAll(disabled)
	woken = replaced.Refs
	for _, ref := range woken {
		if r, _ := l.sessions.LookUp(ref); !l.dormant.Has(r) {
			l.dormant.Add(l.sessions, r)
		}
	}
	return woken
}

// endedByDisabling goes by how long a row stays, which a removal cuts short. Its dormant keys may have passed to another meter.
func (l *lifecycle) endedByDisabling(r table.Row) bool {
	m := l.sessions.At(r)
	return sessions.MayBeFreed(m, l.clock+keepDisabled) && !sessions.MayBeFreed(m, l.clock+counters.OpenFor)
}

// disableAgain ends those of them that the put has neither enabled nor given a twin.
func (l *lifecycle) disableAgain(woken []*commandpb.SessionRef) {
	l.end(&commandpb.SessionRefs{KeepSettings: true, Refs: slices.DeleteFunc(woken, func(ref *commandpb.SessionRef) bool {
		r, _ := l.sessions.LookUp(ref)
		return !l.dormant.Has(r)
	})})
}

func (l *lifecycle) explain(r table.Row, ref *commandpb.SessionRef) {
	if l.sessions.Doubts().Explain(r, ref.AppSKeyFingerprint) {
		l.sessionChanged(r)
	}
}

func (l *lifecycle) stillClaims(ended table.Row) bool {
	until, _ := sessions.ClaimOf(l.sessions.At(ended))
	return until == sessions.StillClaimed
}
