package leader

import (
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/held"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/verify"
)

// KeepSettings are what a Leader needs to keep frames.
type KeepSettings struct {
	// KeptRoom is the disk for the shard's kept frames, in bytes. With none, none is kept.
	KeptRoom uint64
	// InFleet reports whether an address lies in a range that the cluster's meters
	// use, or there are no meters yet.
	InFleet func(frame.DevAddr) bool
	// RetryRate is the work that kept frames may take, in tag trials a second.
	RetryRate float64
}

// retries keeps the intact frames that no session verifies, and tries them again.
//
// Each piece of its work has an address among the shard's due ones, which stays there until the piece is
// done. So whatever it forgets, a new leader does again. And no mistake of its own can
// remove a frame, since the shard does that only when the frame's counter has a reading.
type retries struct {
	*term
	copies    verify.Seen // of the frames that were kept lately
	hinted    verify.Seen // the frames whose counters a far search has found
	unapplied uint64      // bytes of frames
	// writtenByRetry is stepsWritten as of the end of the last Retry.
	writtenByRetry uint64

	// Positions of due addresses.
	taken   uint64 // those before it have been taken up
	ownFrom uint64 // the first of this term
	retried uint64 // those before it have all been in a Retry that has ended
	told    uint64 // the last that the log was told of

	retry     *Retry
	retryFrom time.Duration // when the next may begin
	later     postponed
	far       farSearches
	pages     map[frame.DevAddr]*pages
	hints     map[frame.DevAddr][]hint // what far searches have found

	work                        float64 // trials that it may still make
	workedAt, tendedAt, wroteAt time.Duration
	soughtAt                    time.Duration // the last seekSilent, on the shard's clock
}

func (k *retries) resume(t *term, now time.Duration) {
	first, end := t.shard.Kept.DuePositions()
	*k = retries{
		term: t, taken: first, ownFrom: end, retried: first, told: first,
		far: newFarSearches(), pages: map[frame.DevAddr]*pages{}, hints: map[frame.DevAddr][]hint{}, workedAt: now, wroteAt: now, soughtAt: now + t.skew,
	}
	t.riskSavedAt = now - time.Second
	if risk, at := t.shard.Kept.PlainRisk(); len(risk) > 0 {
		t.Budget.RestorePlain(risk, now, now+t.skew-at)
	}
	for h := range t.shard.Held.From(0) {
		if h.Intact() && k.keeps(h.Report) {
			k.isNew(h.Report)
		}
	}
}

func (k *retries) addrOf(r record.Report) frame.DevAddr { return k.layoutOf(r).Addr(r.Frame()) }

func (k *retries) dueEnd() uint64 {
	_, end := k.shard.Kept.DuePositions()
	return end
}

// keeps reports whether a frame is of a kind that is kept.
func (k *retries) keeps(r record.Report) bool {
	addr := k.addrOf(r)
	return k.KeptRoom > 0 && (k.shard.Sessions.Prefixes()[addr.Prefix()] > 0 || k.InFleet(addr))
}

// isNew reports false for a copy of a frame that was kept lately. Whether a plain
// frame is believed depends on its station, so each station's copy is new if any meter could be its sender.
func (k *retries) isNew(r record.Report) bool {
	var station uint64
	if k.layoutOf(r).Profile() == frame.Plain && k.shard.Sessions.AnyAt(k.addrOf(r)) {
		station = r.Station()
	}
	return k.copies.Add(r.Frame(), station, 0)
}

// keep adds a new frame if its station's share has room, and reports whether it did.
func (k *retries) keep(r record.Report, next entry.Follows) bool {
	if !k.keeps(r) {
		return false
	}
	store := k.shard.Kept
	room := admit.Quota[int64]{Limit: int64(k.KeptRoom), Used: int64(store.Bytes())}.Room(int64(store.BytesOf(r.Station())))
	if k.unapplied+kept.SizeOf(r) > uint64(room) {
		if !k.copies.Has(r.Frame(), 0, 0) && k.copies.Add(r.Frame(), 0, 1) {
			k.step(entry.Step{Code: entry.DropFrame})
		}
		return false
	}
	if !k.isNew(r) {
		return false
	}
	k.unapplied += kept.SizeOf(r)
	k.step(entry.Step{Code: entry.KeepFrame, Follows: next, Changes: store.ChangesAt(k.addrOf(r)), Report: r})
	if next == entry.FollowsSearch {
		k.searchFar(k.addrOf(r), r, onArrival)
	}
	return true
}

// markDue returns a position that is not after the address's own.
func (k *retries) markDue(addr frame.DevAddr, why kept.Due) uint64 {
	k.step(entry.Step{Code: entry.MarkDue, Number: uint64(kept.Due(addr) | why)})
	return k.dueEnd()
}

// lastChance is for a held frame whose time is up. If it was not kept, the first
// meter of its range may have come since.
func (k *retries) lastChance(now time.Duration, h *held.Copy) {
	layout, data := k.layoutOf(h.Report), h.Report.Frame()
	if k.keeps(h.Report) {
		if !k.copies.Has(data, 0, 0) && h.Reason == api.Reason_REASON_UNKNOWN_METER && k.keep(h.Report, entry.FollowsRetry) {
			k.searchFar(layout.Addr(data), h.Report, onArrival)
		}
		if k.hinted.Has(data, 0, 0) {
			k.resolve(h, &record.Finding{Reason: api.Reason_REASON_UNCONFIRMED})
		}
	} else if result := k.tryIntact(now, h.Report, layout, layout.Addr(data)); result.OK {
		k.log.CleanHeld(k.proof(result), h.Number)
	}
}

func (k *retries) busy() bool {
	return k.retry != nil || k.taken < k.dueEnd() || k.unsorted() || len(k.far.turns) > 0
}

// tick does the work that the time since the last call has earned.
func (k *retries) tick(now time.Duration) {
	const (
		mostWork = 8000 // trials, which take about 4 ms
		// Beyond so many bytes of its own that wait to commit, the log is busy enough. Live
		// traffic's entries do not count: with long round trips there are always many.
		mostWaiting = 2 * entry.UsualBytes
	)
	if k.KeptRoom == 0 {
		return
	}
	k.work, k.workedAt = min(k.work+k.RetryRate*(now-k.workedAt).Seconds(), mostWork), now
	if k.work > 0 && k.stepBytes <= mostWaiting {
		share := int(k.work) + 1
		if k.far.ofRetries > k.limits.MostFarFrames/8 { // it would only outrun them
			share = share/8 + 1
		} else if k.far.count > 0 {
			share = share/2 + 1
		}
		k.work -= float64(k.stepRetry(now, share))
		k.work -= float64(k.stepFarSearches(now, int(k.work)))
	}
	if now-k.tendedAt >= time.Second {
		k.tendedAt = now
		k.seekSilent(now + k.skew)
		k.sayHowFar(now)
		k.forgetIdle(now)
	}
}

// sayHowFar removes the due addresses that are done. That step also lets frames
// expire in a shard that has no other entry, and closes counters that are open to them.
func (k *retries) sayHowFar(now time.Duration) {
	done := min(k.retried, k.later.from(), k.far.from())
	if done > k.told || k.shard.Kept.ExpiresBy(now+k.skew) || now-k.wroteAt >= time.Hour && k.shard.Counters.AnyOpenToKept() {
		k.told, k.wroteAt = max(k.told, done), now
		k.step(entry.Step{Code: entry.Tried, Number: k.told})
	}
}

// postponed is the addresses whose frames could not be tried, for want of risk
// budget, of room for a search, or of an answer from the disk.
type postponed struct {
	// addrs has stepsWritten as of the last time that each was postponed.
	addrs    map[frame.DevAddr]uint64
	position uint64        // none of them is due before it
	takenAt  time.Duration // the last time that they were
	patience time.Duration // grows while no address is settled, so that the budget can save up
}

func (k *retries) postpone(addr frame.DevAddr) {
	p, written := &k.later, k.stepsWritten
	if !p.has(addr) {
		position := k.markDue(addr, kept.InHand)
		if p.addrs == nil {
			p.addrs, p.position = map[frame.DevAddr]uint64{}, position
		}
	}
	p.addrs[addr] = written
}

func (p *postponed) has(addr frame.DevAddr) bool {
	_, ok := p.addrs[addr]
	return ok
}

func (p *postponed) from() uint64 {
	if p.addrs == nil {
		return math.MaxUint64
	}
	return p.position
}

// takePostponed returns the addresses and their position, if it is time. A Retry sees only the frames
// that are stored as it begins, so an address whose frame may still be on its way is postponed again.
func (k *retries) takePostponed(now time.Duration) ([]frame.DevAddr, uint64) {
	const least, most = 2 * time.Second, 5 * time.Minute
	p := &k.later
	if p.addrs == nil || now-p.takenAt < max(least, p.patience) {
		return nil, math.MaxUint64
	}
	written, position, applied := p.addrs, p.position, k.stepsWritten-k.stepBytes
	p.addrs, p.takenAt, p.patience = nil, now, min(max(least, 2*p.patience), most)
	addrs := slices.Sorted(maps.Keys(written))
	for _, addr := range addrs {
		if written[addr] > applied {
			k.postpone(addr)
		}
	}
	return addrs, position
}
