package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
)

// claims says where a meter's reports end and its heir's begin. These must stay true:
//
//  1. Erasing a meter takes what was heard under its keys before they passed on, and nothing from after the call that passed them.
//  2. That bound is fixed at the handover, as an epoch and a time of day. No later outage, split or restore moves it.
//  3. An ended row alone ties a meter to its keys, so it stays until the floors have passed its handover, or the marks answer for its erasure.
type claims struct{ *parts }

// endAt returns when the last of a meter's sessions at an address passed to another meter, or nil unless all are known to have.
// listed are those that its home has there.
func (c claims) endAt(eui uint64, addr frame.DevAddr, listed []*control.SessionRef) (_ *control.Handover, until time.Duration) {
	if !c.level.Has(levels.ErasureEpochs) || slices.ContainsFunc(c.cold.Keys(addr), func(keys *control.ColdKeys) bool { return keys.Meter.DevEui == eui }) {
		return nil, 0
	}
	if c.sealed() && len(listed) > 0 {
		return listed[0].GetHandover(), 0
	}
	var last record.Session
	for _, r := range slices.Sorted(c.sessions.Find(addr)) {
		m := c.sessions.At(r)
		switch end, has := sessions.ClaimOf(m); {
		case m.EUI() != eui:
		case !has || m.Live() || end == sessions.StillClaimed:
			return nil, 0
		case end >= until:
			last, until = m, end
		}
	}
	if last != nil {
		return &control.Handover{Epoch: uint32(c.erased.Epochs().EndOf(until)), UnixMs: sessions.PassedOnAt(last)}, until
	}
	if len(listed) > 0 && !slices.ContainsFunc(listed, c.hasNoHeir) { // a home lists a session for up to a day after its row has gone
		return &control.Handover{Epoch: uint32(record.FirstEpoch), UnixMs: longAgoMs}, 0
	}
	return nil, 0
}

// longAgoMs dates a handover of which only the heir's session is left.
const longAgoMs = 1

func (c claims) hasNoHeir(ref *control.SessionRef) bool {
	for r := range c.sessions.Find(frame.DevAddr(ref.GetDevAddr())) {
		if m := c.sessions.At(r); m.Live() && record.RefOf(&api.Meter{DevEui: ref.GetDevEui(), DevAddr: ref.GetDevAddr(), NwkSKey: m.NwkSKey()}).ShortId == ref.GetShortId() {
			return false
		}
	}
	return true
}

// needed returns a test of whether isErased may yet need an ended row.
func (c claims) needed() func(record.Session) bool {
	coversKept, epochs := c.erased.CoversKept(c.kept.Floor()), c.erased.Epochs()
	return func(m record.Session) bool {
		if c.level.Has(levels.WholeErasures) && (coversKept(m.EUI()) || c.erased.HasSince(m.EUI(), c.oldestCopy())) {
			return true
		}
		if until, has := sessions.ClaimOf(m); has {
			if end := epochs.EndOf(until); end != record.NoEpoch && !epochs.Forgot(end) && !c.erased.HasSince(m.EUI(), 0) {
				return true
			}
		}
		return c.level.Has(levels.ErasureEpochs) && c.erased.HasSince(m.EUI(), c.clock-erased.RememberFor+1)
	}
}

// tenancy is a meter at an address.
type tenancy struct {
	eui  uint64
	addr frame.DevAddr
}

func tenancyOf(ref *control.SessionRef) tenancy {
	return tenancy{ref.GetDevEui(), frame.DevAddr(ref.GetDevAddr())}
}

func byTenancy(refs []*control.SessionRef) map[tenancy][]*control.SessionRef {
	all := map[tenancy][]*control.SessionRef{}
	for _, ref := range refs {
		all[tenancyOf(ref)] = append(all[tenancyOf(ref)], ref)
	}
	return all
}
