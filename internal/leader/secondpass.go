package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
)

// SecondPass is a leader's part in searching reports that have had their verdicts. Package passes says which.
type SecondPass struct{ l *Leader }

// SecondPass returns that part.
func (l *Leader) SecondPass() SecondPass { return SecondPass{l} }

// Owed counts the shard's passes.
func (s SecondPass) Owed() int { return s.l.shard.Passes.Owed() }

// Ready returns the passes that can be read now, and the prefixes whose intact frames they must look for. It has the next ones begin.
func (s SecondPass) Ready(now time.Duration) (ready []passes.Pass, dropped []byte) {
	shard := &s.l.shard
	s.l.searches.passes.bound(s.l.term)
	if shard.Passes.MayBegin() {
		s.l.aftermath.beginPasses(s.l.term)
	}
	return s.l.searches.passes.ready(shard.Passes, shard.Held.First(), now), shard.Passes.DroppedPrefixes(shard.Clock())
}

// NotAwaitingBacklog leaves out the ready passes that should wait for the readings which are still in the spools.
// They wait for half of the history's reach at most, so that their reports are still there. Each leader times
// that afresh, so a pass also goes if its first verdict is before halfway, the position that is half of the reach old.
func (s SecondPass) NotAwaitingBacklog(now, reach time.Duration, halfway uint64, ready []passes.Pass) []passes.Pass {
	if !s.l.aftermath.awaitsBacklog(now+s.l.skew, reach/2) {
		return ready
	}
	return slices.DeleteFunc(ready, func(p passes.Pass) bool { return p.Cause == passes.LateCopies && p.ForAll && p.From >= halfway })
}

// OweSweep notes that keys have come for some addresses, or for all if none is given. It returns a mark for Stored.
func (s SecondPass) OweSweep(addrs []frame.NwkAddr) (mark uint64) {
	if !s.l.shard.Sealed() {
		s.l.step(entry.Step{Code: entry.NoteSweep, Data: passes.AppendAddrs(nil, addrs)})
		return s.l.stepsWritten
	}
	return math.MaxUint64
}

// Stored reports whether that has been applied, in the same term. A seal may have come first, and then the children must be told.
func (s SecondPass) Stored(mark uint64) bool {
	return s.l.stepsWritten-s.l.stepBytes >= mark && !s.l.shard.Sealed()
}

// BeginSweep begins the one that is owed, unless another is under way.
func (s SecondPass) BeginSweep() {
	if s.l.shard.Passes.MaySweep() {
		s.l.step(entry.Step{Code: entry.BeginSweep})
	}
}

// Advance says that a pass has had all its reports searched, back to a cursor.
func (s SecondPass) Advance(id uint64, to passes.Cursor) {
	s.l.step(entry.Step{Code: entry.AdvancePass, Number: id, Data: to.Append(nil)})
}

// GiveWay is for a pass that waits for an absent replica. The next must not wait with it, since its reports may leave the history meanwhile.
func (s SecondPass) GiveWay(p passes.Pass) {
	if s.l.shard.Passes.HoldsUpNext(p) {
		s.Advance(p.ID, passes.Again)
	}
}

// Finish says that it has none left.
func (s SecondPass) Finish(id uint64) { s.l.step(entry.Step{Code: entry.FinishPass, Number: id}) }

// Offer takes a report again, unless the risk budget has nothing to spare for it, or it needs room that is not there.
func (s SecondPass) Offer(now time.Duration, r record.Report, age record.Age) (taken bool) {
	l, layout := s.l, s.l.layoutOf(r)
	if l.shard.Sealed() || !l.Budget.Ample(now) {
		return false
	}
	h := held.NewAgain(r, age, now+l.skew)
	switch {
	case layout == nil:
	case r.CRC() != api.RadioCRC_RADIO_CRC_BAD && layout.Intact(r.Frame()):
		return s.offerIntact(now, h, layout, dating{l.term}.came(now, age))
	default:
		addr := layout.NwkAddr(r.Frame())
		h.Reason = l.checks.whyUnexplained(shown{report: r, layout: layout, addr: addr})
		l.searches.search(&SearchRequest{Copy: h, addr: addr}, nil)
	}
	return true
}

// offerIntact is for a frame that found no room to be kept in. If it must be kept now and still finds none, it will be offered
// again. It is then tried only if the meters at its address have moved on, or its wait would drain the risk budget.
func (s SecondPass) offerIntact(now time.Duration, h *held.Copy, layout *frame.Layout, came entry.Came) (taken bool) {
	l, addr := s.l, layout.Addr(h.Report.Frame())
	if !l.shard.Sessions.AnyAt(addr) {
		return true
	}
	meters := uint64(l.shard.Kept.ChangesAt(addr)) << 40
	for r := range l.shard.Sessions.Find(addr) {
		meters += uint64(l.shard.Sessions.At(r).Next())
	}
	if !l.keeper.noted.Has(h.Report.Frame(), meters, asTriedAgain) {
		if result := l.tryIntact(now, h.Report, layout, addr); result.OK {
			if p := (payloadTags{l.term}).proofOfIntact(result, h.Report, layout); (openCounters{&l.shard}).Open(uint32(p.Session), p.FCnt) {
				l.step(entry.Step{Code: entry.DeliverAgain, Came: came, Proof: p, Report: h.Report})
			}
			return true
		}
	}
	if taken = l.keeper.keepAgain(l.KeptRoom, h.Report, nil, came); !taken {
		l.keeper.noted.Add(h.Report.Frame(), meters, asTriedAgain)
	}
	return taken
}

// keepAgain keeps a frame whose reports have had their verdicts and that no session verifies, once for each change
// of the sessions at its address. It reports false if that must wait for room.
func (k *keeper) keepAgain(limit uint64, r record.Report, sources []byte, came entry.Came) bool {
	addr, step := k.addrOf(r), entry.Step{Code: entry.KeepAgain, Came: came, Report: r, Data: sources}
	key := k.copyKey(r) ^ uint64(k.shard.Kept.ChangesAt(addr))
	if k.KeptRoom == 0 || k.noted.Has(r.Frame(), key, asKeptAgain) {
		return true
	}
	if !k.reserve(limit, r, sources) {
		return false
	}
	k.noted.Add(r.Frame(), key, asKeptAgain)
	k.step(step)
	return true
}

// mayHaveSender is false for a frame that can wait for the pass which its keys will bring. None comes
// for a cold session, whose frame has not been kept before if its copies have only now met.
func (t *term) mayHaveSender(addr frame.DevAddr, sources []byte) bool {
	return t.shard.Sessions.AnyAt(addr) || t.shard.Cold.MayHave(addr) && slices.ContainsFunc(slices.Collect(record.Reports(sources)), record.Report.Late)
}

// passUpkeep is what a leader does for the passes whether or not its node has time to read them. Its times count from the term's start.
type passUpkeep struct {
	boundAt  time.Duration
	written  uint64 // stepsWritten, as of the last bound
	lookedAt time.Duration
	begun    uint64                   // the passes up to this ID had by then
	seenAt   map[uint64]time.Duration // by ID, on the node's clock: when each pass was first seen to have begun
}

// ready leaves out the passes for keys that came so lately that another shard may still hold
// a copy which was searched without them. Its address would be damaged, and no feed would have it yet.
func (s *passUpkeep) ready(all *passes.View, oldestHeld uint64, now time.Duration) []passes.Pass {
	before := s.seenAt
	s.seenAt = map[uint64]time.Duration{}
	for _, p := range all.Ready(math.MaxUint64) {
		s.seenAt[p.ID] = cmp.Or(before[p.ID], now)
	}
	return slices.DeleteFunc(all.Ready(oldestHeld), func(p passes.Pass) bool {
		return p.Cause == passes.NewKeys && now < s.seenAt[p.ID]+timing.HoldAtMost
	})
}

func (s *passUpkeep) tick(t *term, led time.Duration) {
	const boundEvery = 500 * time.Millisecond
	if led-s.boundAt >= boundEvery && !t.log.Empty() { // a quiet shard gains no verdicts meanwhile
		s.boundAt = led
		s.bound(t)
	}
	s.endStale(t, led)
}

// bound writes its step only when the last has been applied, and so all keys before that.
func (s *passUpkeep) bound(t *term) {
	if t.stepsWritten-t.stepBytes >= s.written && t.shard.Passes.Unbounded() {
		t.step(entry.Step{Code: entry.BoundPasses})
		s.written = t.stepsWritten
	}
}

// endStale ends the passes that have waited for longer than they can reach. Their addresses would otherwise stay for good, an erased meter's among them.
func (s *passUpkeep) endStale(t *term, led time.Duration) {
	if led-s.lookedAt <= passes.Reach {
		return
	}
	for _, p := range t.shard.Passes.Ready(math.MaxUint64) {
		if p.ID <= s.begun {
			t.step(entry.Step{Code: entry.FinishPass, Number: p.ID})
		}
	}
	if s.lookedAt, s.begun = led, t.shard.Passes.LastID(); t.shard.Passes.MayBegin() {
		t.aftermath.beginPasses(t)
	}
	if t.shard.Passes.MaySweep() {
		t.step(entry.Step{Code: entry.BeginSweep})
	}
}
