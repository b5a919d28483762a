package leader

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/verify"
)

// Retry is one round of trying kept frames again. The leader names addresses,
// a KeptIndex gathers their frames from the disk, and the leader then tries
// one address after another, a little at each Tick.
type Retry struct {
	addrs  []frame.DevAddr
	tidy   bool // it wants the oldest frames, whatever their addresses, to move them
	limits Limits
	sides  sides
	// If reviews is set, it wants so many frames from an offset on, whatever their addresses.
	reviews    int
	reviewFrom uint64
	// The frames that waited when it began.
	first, end uint64
	gone       kept.Offsets
	// from has the page to read at each address that has several.
	from map[frame.DevAddr]page

	reread bool // the blocks that were bad are to be tried again

	gathered atomic.Bool // from then on all belongs to the leader
	failed   bool
	unread   int                    // how many frames wait that could not be read
	mended   bool                   // some can that could not
	frames   []keptFrame            // by address, and then by offset
	waiting  map[frame.DevAddr]int  // how many frames did, at each of their addresses
	vacant   []frame.DevAddr        // at which none did
	rest     []frame.DevAddr        // whose frames did not fit
	next     map[frame.DevAddr]page // the page after this one, where there is any

	turned  bool                            // the leader has taken note of next
	why     map[frame.DevAddr]kept.Due      // its flags
	paused  map[frame.DevAddr]time.Duration // how long those that were postponed have waited
	covers  uint64                          // the due addresses before this position
	current *attempt
	// satOut has the addresses at which a plain frame did, and believed counts the others at which one was delivered.
	satOut   []frame.DevAddr
	believed int
	// overtaken has the addresses of sessions that were put after it began, as far as position scanned.
	overtaken map[frame.DevAddr]bool
	scanned   uint64
}

type keptFrame struct {
	addr    frame.DevAddr
	offset  uint64
	report  record.Report
	sources []byte // if it was rebuilt
}

// attempt is the frames of one address, or a part of them.
type attempt struct {
	frames   []keptFrame
	more     bool // another part follows
	resolver *verify.Resolver
	meters   []metersCopy // by frame
}

// metersCopy is a copy of what metersAt gave for one layout.
type metersCopy struct {
	meters []verify.Meter
	proofs []entry.Proof
	ids    []uint64 // of the sessions
}

// deliveryWork is what a kept frame costs beside its trials, counted in trials.
const deliveryWork = 8

// stepRetry returns how much of the work it has used.
func (k *retries) stepRetry(now time.Duration, work int) (used int) {
	if k.retry == nil {
		k.beginRetry(now)
	}
	for r := k.retry; r != nil && r.gathered.Load() && used < work; r = k.retry {
		switch {
		case !r.turned:
			r.turned = true
			k.turnPages(r)
			k.noteUnread(r)
		case r.sides.data != nil:
			k.reportSides(&r.sides)
		case r.reviews > 0:
			used += len(r.frames)
			k.reviewFrames(now, r)
		case r.current != nil && k.hasMoved(r.current):
			r.frames, r.current = append(r.current.frames, r.frames...), nil
		case r.current != nil:
			result, trials := r.current.resolver.Step(now, work-used)
			used += trials
			if result != nil {
				used += deliveryWork * len(r.current.frames)
				k.saveRisk(now)
				k.conclude(r, result)
				r.current = nil
			}
		case len(r.frames) == 0 && len(r.vacant) > 0:
			used += k.reportVacant(r)
		case len(r.frames) == 0:
			k.endRetry(now)
		case r.tidy:
			f := pop(&r.frames)
			k.step(entry.Step{Code: entry.MoveFrame, Number: f.offset, Report: f.report, Data: f.sources})
			used += deliveryWork
		case k.isOvertaken(r, r.frames[0].addr):
			k.legacyProlong(pop(&r.frames).addr)
			used++
		default:
			r.current = k.newAttempt(r, now+k.skew)
		}
	}
	return used
}

func (k *retries) beginRetry(now time.Duration) {
	if now < k.retryFrom {
		return
	}
	if r := k.unpaid.nextReview(now, k.limits); r != nil {
		r.covers = k.taken
		k.gather(r)
		return
	}
	store := k.shard.Kept
	addrs, paused, covers := k.takePostponed(now)
	why := make(map[frame.DevAddr]kept.Due, len(addrs))
	for _, addr := range addrs {
		why[addr] = kept.Changed
	}
	for end := k.dueEnd(); k.taken < end; k.taken++ {
		due := store.DueAt(k.taken)
		if k.taken < k.ownFrom { // how far the last leader came with it is not known
			due = due&^kept.InHand | kept.Changed
		}
		if due&kept.Put != 0 {
			k.far.restart(due.Addr())
			delete(k.unpaid.stopped, due.Addr())
		}
		if due&kept.InHand == 0 {
			addrs, why[due.Addr()] = append(addrs, due.Addr()), why[due.Addr()]|due
			k.readAgain(due)
		}
	}
	// Frames that wait no more give back their room only when none before them waits.
	sparse := store.Bytes() > k.KeptRoom/8 && store.Counts().Waiting < (store.End()-store.Floor())/2
	switch {
	case len(addrs) > 0:
		k.retried = min(k.retried, covers)
		k.gather(&Retry{addrs: addrs, why: why, paused: paused, covers: k.taken})
	case k.unsorted() || k.unread.rereadDue(now):
		k.gather(&Retry{covers: k.taken})
	case sparse && k.unread.count == 0 && k.stepsWritten-k.stepBytes >= k.writtenByRetry:
		k.gather(&Retry{tidy: true, covers: k.taken})
	default:
		k.retried = k.taken
	}
}

func (k *retries) gather(r *Retry) {
	r.first, r.end, r.gone, r.limits = k.shard.Kept.Floor(), k.shard.Kept.End(), k.shard.Kept.Gone(), k.limits
	r.from = k.nextPages()
	if r.reread = k.workedAt >= k.unread.rereadAt; r.reread {
		k.unread.rereadAt = k.workedAt + 2*time.Second
	}
	r.sides.whole, r.sides.from, r.sides.to = k.shard.Kept.Unsorted()
	k.retry, k.out.Retry = r, r
}

func (k *retries) endRetry(now time.Duration) {
	// The pause keeps the search of the index, at about 5 ns a frame, to a small part of a core.
	const pause, pausePerFrame = 50 * time.Millisecond, 100 * time.Nanosecond
	r := k.retry
	// Those of a list that is mostly right get the same look again. Each round has under half of the last one's.
	if r.believed > len(r.satOut) {
		for _, addr := range r.satOut {
			k.markDue(addr, kept.Put|kept.Changed)
		}
	}
	if len(r.rest) > 0 {
		k.gather(&Retry{addrs: r.rest, why: r.why, paused: r.paused, covers: r.covers})
		return
	}
	if r.failed {
		for _, addr := range r.addrs {
			k.legacyProlong(addr)
			k.postpone(addr, briefPause)
		}
	}
	k.writtenByRetry = k.stepsWritten
	k.retry, k.retried, k.retryFrom = nil, r.covers, now+pause+time.Duration(r.end-r.first)*pausePerFrame
}

// isOvertaken reports whether a session was put at an address after a Retry began. The Retry may then
// lack the lowest of that session's frames, which should go first. The next one has them all.
func (k *retries) isOvertaken(r *Retry, addr frame.DevAddr) bool {
	if r.overtaken == nil {
		r.overtaken, r.scanned = map[frame.DevAddr]bool{}, r.covers
	}
	for end := k.dueEnd(); r.scanned < end; r.scanned++ {
		if due := k.shard.Kept.DueAt(r.scanned); due&kept.Put != 0 {
			r.overtaken[due.Addr()] = true
		}
	}
	return r.overtaken[addr]
}

// newAttempt takes the next address's frames off a Retry.
func (k *retries) newAttempt(r *Retry, clock time.Duration) *attempt {
	addr, count := r.frames[0].addr, 1
	for count < len(r.frames) && r.frames[count].addr == addr {
		count++
	}
	a := &attempt{more: count > k.limits.MostResolved}
	if a.more { // so that no station can come between another's frames
		slices.SortStableFunc(r.frames[:count], func(a, b keptFrame) int { return cmp.Compare(a.report.Station(), b.report.Station()) })
		count = k.limits.MostResolved
	}
	a.frames, r.frames = r.frames[:count], r.frames[count:]
	frames := make([]verify.Frame, count)
	a.meters = make([]metersCopy, count)
	for i, f := range a.frames {
		frames[i] = verify.Frame{Layout: k.layoutOf(f.report), Data: f.report.Frame(), Station: f.report.Station()}
		if alike := slices.IndexFunc(frames[:i], func(other verify.Frame) bool { return other.Layout == frames[i].Layout }); alike >= 0 {
			a.meters[i] = a.meters[alike]
		} else {
			a.meters[i] = k.copyMetersAt(frames[i].Layout, addr, r.why[addr]&(kept.Changed|kept.Advanced) != 0)
		}
		frames[i].Meters = k.withSilences(a.meters[i].meters, f.offset, clock)
		if r.why[addr]&kept.Put != 0 && len(k.unpaid.spent) > 0 {
			delete(k.unpaid.spent, nameOf(f.report))
		}
	}
	a.resolver = k.Budget.NewResolver(frames, k.hintsAt(addr))
	a.resolver.Unprompted = r.why[addr]&kept.Put != 0
	return a
}

// hasMoved reports whether some session has left the row by which an attempt knows it.
func (t *term) hasMoved(a *attempt) bool {
	return slices.ContainsFunc(a.meters, func(c metersCopy) bool {
		for i, p := range c.proofs {
			if !t.shard.Sessions.Holds(p.Session, c.ids[i]) {
				return true
			}
		}
		return false
	})
}

// keptMetersAt is metersAt for a kept frame.
func (t *term) keptMetersAt(layout *frame.Layout, addr frame.DevAddr) []verify.Meter {
	meters := t.metersAt(layout, addr, anyMeter)
	for i := range meters {
		meters[i].Gaps = openToKept{openCounters{&t.shard}}
	}
	return meters
}

func (t *term) copyMetersAt(layout *frame.Layout, addr frame.DevAddr, changed bool) metersCopy {
	c := metersCopy{meters: slices.Clone(t.keptMetersAt(layout, addr))}
	keys := slices.Clone(t.keys)
	c.proofs = slices.Clone(t.proofs)
	for i := range c.meters {
		c.meters[i].Session, c.meters[i].Unproven = &keys[i], c.meters[i].Unproven || changed
		c.ids = append(c.ids, t.shard.Sessions.At(c.proofs[i].Session).ID())
	}
	return c
}

// conclude offers what is proven at an address, and goes on with the rest.
func (k *retries) conclude(r *Retry, result *verify.Resolution) {
	a, addr := r.current, r.current.frames[0].addr
	progress, plain := false, false
	slices.SortStableFunc(result.Proven, func(p, q verify.Proven) int { // a clean copy goes before a rebuilt one
		return cmp.Or(cmp.Compare(p.FCnt, q.FCnt), min(len(a.frames[p.Frame].sources), 1)-min(len(a.frames[q.Frame].sources), 1))
	})
	for _, proven := range result.Proven {
		f, p := a.frames[proven.Frame], a.meters[proven.Frame].proofs[proven.Meter]
		p.FCnt = proven.FCnt
		if !k.shard.Sessions.At(p.Session).Usable() {
			continue
		}
		if len(f.sources) > 0 {
			f.sources = k.sourcesUnder(p, k.layoutOf(f.report), f.report.Frame(), f.sources)
		}
		k.step(entry.Step{Code: entry.DeliverFrame, Number: f.offset, Proof: p, Report: f.report, Data: f.sources})
		// One whose counter is forgotten gets its verdict, and goes on waiting. It must not call for another round.
		if !k.third() || k.shard.Counters.State(p.Session, p.FCnt) != counters.Forgotten {
			progress, plain = true, plain || k.layoutOf(f.report).Profile() == frame.Plain
		}
	}
	if plain {
		k.step(entry.Step{Code: entry.PlainDelivered, Number: uint64(addr)})
	}
	if result.SatOut {
		r.satOut = append(r.satOut, addr)
	} else if plain {
		r.believed++
	}
	k.noteUnconfirmed(addr, result.Unconfirmed)
	if len(result.Proven) < r.waiting[addr] || r.unread > 0 {
		k.legacyProlong(addr)
	} else {
		k.reportEmptied(r, a.frames)
	}
	if why := r.why[addr]; result.Starved && why&(kept.Saved|kept.Put) != 0 || why&kept.Saved != 0 && why&kept.Changed != 0 { // it gets no paid searches now
		k.queueUnpaid(addr, 0)
	}
	switch {
	case result.Starved:
		k.readAgain(kept.Due(addr))
		pause := briefPause
		if waited := r.paused[addr]; !progress && waited != damagePause {
			pause = min(max(pause, 2*waited), mostPause)
		}
		k.postpone(addr, pause)
		return
	case a.more && progress:
		k.markDue(addr, kept.Changed)
		return
	}
	k.searchUnknown(r, result)
}

// searchUnknown ends the far searches for the frames of an attempt that are proven, and
// begins them for those that are not, unless each frame has had its own as it came.
func (k *retries) searchUnknown(r *Retry, result *verify.Resolution) {
	a, addr := r.current, r.current.frames[0].addr
	if k.far.runningAt(addr) && len(result.Proven) > 0 {
		proven := map[uint64]bool{}
		for _, p := range result.Proven {
			proven[nameOf(a.frames[p.Frame].report)] = true
		}
		k.far.drop(k.far.byAddr[addr], func(f farFrame) bool { return proven[f.name] })
	}
	cause := afterSearch
	if a.resolver.Unprompted {
		cause = afterPut
	} else if r.why[addr]&kept.Changed == 0 {
		cause = afterSaving
	}
	for _, i := range slices.Backward(result.Unknown) {
		if r.why[addr]&(kept.Changed|kept.Saved) != 0 && len(a.meters[i].meters) > 0 {
			k.searchFar(addr, a.frames[i].report, cause)
		}
	}
	if a.more {
		return
	}
	k.afterFarSearches(addr, false)
	if len(result.Proven) == r.waiting[addr] && !k.far.runningAt(addr) { // as in a large import, whose addresses must not pile up
		delete(k.far.byAddr, addr)
	}
}

// isOpenToKept reports whether the shard should hear that no frame waits at an address.
func (t *term) isOpenToKept(addr frame.DevAddr) bool {
	if !t.third() {
		return false
	}
	for r := range t.shard.Sessions.Find(addr) {
		if t.shard.Counters.OpenToKeptBelow(r) > 0 {
			return true
		}
	}
	return false
}

// reportEmptied lists all the frames of an address, which have just been offered. The shard
// sees for itself whether they have gone, and only then closes counters to kept frames.
func (k *retries) reportEmptied(r *Retry, frames []keptFrame) {
	if !k.isOpenToKept(frames[0].addr) {
		return
	}
	offsets := make([]uint64, len(frames))
	for i, f := range frames {
		offsets[i] = f.offset
	}
	k.step(entry.Step{Code: entry.Surveyed, Number: r.end, Data: entry.AppendSurvey(nil, frames[0].addr, offsets...)})
}

// reportVacant does the same for some addresses that had none, and returns its work.
func (k *retries) reportVacant(r *Retry) (work int) {
	const atOnce, eachTrial = 1024, 4
	some := r.vacant[:min(atOnce, len(r.vacant))]
	r.vacant = r.vacant[len(some):]
	var survey []byte
	for _, addr := range some {
		if k.isOpenToKept(addr) {
			survey = entry.AppendSurvey(survey, addr)
		}
	}
	if survey != nil {
		k.step(entry.Step{Code: entry.Surveyed, Number: r.end, Data: survey})
	}
	return len(some)/eachTrial + 1
}
