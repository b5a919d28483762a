package leader

import (
	"math"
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
	copies    verify.Seen // of the frames that it has kept, with the minute
	hinted    verify.Seen // the frames whose counters a far search has found
	noted     verify.Seen // the addresses at which it has found a plain frame that must wait
	unapplied uint64      // bytes of frames
	ownHeld   uint64      // the first copy that was held in this term
	// unkeptBefore is past the number of each intact frame that this term has held and not kept.
	unkeptBefore uint64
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
	unread    unread
	unpaid    unpaid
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
		term: t, taken: first, ownFrom: end, retried: first, told: first, ownHeld: t.shard.Held.End(),
		later: postponed{addrs: map[frame.DevAddr]postponedAddr{}},
		far:   newFarSearches(), pages: map[frame.DevAddr]*pages{}, hints: map[frame.DevAddr][]hint{}, workedAt: now, wroteAt: now, soughtAt: now + t.skew,
	}
	k.unpaid.review = review{wanted: t.shard.Kept.Counts().Waiting > 0, at: now + reviewAfter}
	t.riskSavedAt = now - time.Second
	if risk, at := t.shard.Kept.PlainRisk(); len(risk) > 0 {
		t.Budget.RestorePlain(risk, now, now+t.skew-at)
	}
}

func (k *retries) addrOf(r record.Report) frame.DevAddr { return k.layoutOf(r).Addr(r.Frame()) }

func (t *term) dueEnd() uint64 {
	_, end := t.shard.Kept.DuePositions()
	return end
}

// inFleet reports whether a frame's address lies in a range that the fleet uses.
func (t *term) inFleet(r record.Report) bool {
	addr := t.layoutOf(r).Addr(r.Frame())
	return t.shard.Sessions.Prefixes()[addr.Prefix()] > 0 || t.InFleet(addr)
}

// keeping is what became of a frame that was to be kept.
type keeping uint8

const (
	keptNow    keeping = iota
	keptBefore         // it is a copy of one that was kept lately
	likelyKept         // an earlier leader held it
	notKept            // its range is not the fleet's, and such frames have had their share
	noRoom             // its range is, so its report must not be acknowledged
)

// othersPart is the part of the room, as one in so many, within which frames of any range are kept.
// Those of a new range cannot be told from other networks' until its first meter is registered.
const othersPart = 4

// copyKey returns what tells a copy from others of its frame. Whether a plain frame is believed
// depends on its station, so each station's copy is new if any meter could be its sender.
func (t *term) copyKey(r record.Report) uint64 {
	if t.layoutOf(r).Profile() == frame.Plain && t.shard.Sessions.AnyAt(t.layoutOf(r).Addr(r.Frame())) {
		return r.Station()
	}
	return 0
}

// wasKept reports whether this leader has kept a frame in some minute or the one before. A later copy is owed 72 hours of its own.
func (k *retries) wasKept(now time.Duration, data []byte, key uint64) bool {
	minute := uint64(now / time.Minute)
	return k.copies.Has(data, key, minute) || k.copies.Has(data, key, minute-1)
}

// keep adds a new frame if its station's share has room.
func (k *retries) keep(now time.Duration, r record.Report, next entry.Follows) keeping {
	if k.KeptRoom == 0 {
		return notKept
	}
	key := k.copyKey(r)
	if k.wasKept(now, r.Frame(), key) {
		return keptBefore
	}
	limit, failure := k.KeptRoom, noRoom
	if !k.inFleet(r) {
		limit, failure = limit/othersPart, notKept
	}
	if !k.keepWithin(limit, r, nil, next) {
		return failure
	}
	k.copies.Add(r.Frame(), key, uint64(now/time.Minute))
	return keptNow
}

// keepWithin adds a frame, and reports true, if its station's share of a limit has room.
func (k *retries) keepWithin(limit uint64, r record.Report, sources []byte, next entry.Follows) bool {
	store, size := k.shard.Kept, kept.SizeOf(r)+uint64(len(sources))
	room := admit.Quota[int64]{Limit: int64(limit), Used: int64(store.Bytes())}.Room(int64(store.BytesOf(r.Station())))
	if k.unapplied+size > uint64(room) {
		return false
	}
	k.unapplied += size
	k.step(entry.Step{Code: entry.KeepFrame, Follows: next, Changes: store.ChangesAt(k.addrOf(r)), Report: r, Data: sources})
	if next == entry.FollowsSearch {
		k.searchFar(k.addrOf(r), r, onArrival)
	}
	return true
}

// countDropped notes that an acknowledged frame has not been kept. Its copies count once.
func (k *retries) countDropped(r record.Report) {
	const noMinute = math.MaxInt64 // not even the one before the first
	if k.KeptRoom > 0 && k.copies.Add(r.Frame(), 0, noMinute) {
		k.step(entry.Step{Code: entry.DropFrame})
	}
}

// markDue returns a position that is not after the address's own.
func (t *term) markDue(addr frame.DevAddr, why kept.Due) uint64 {
	t.step(entry.Step{Code: entry.MarkDue, Number: uint64(kept.Due(addr) | why)})
	return t.dueEnd()
}

// lastChance is for a held frame whose time is up. If its range's frames found no room, the first meter of that
// range may have come since. A new leader cannot know which were kept, so it keeps or tries each of them.
func (k *retries) lastChance(now time.Duration, h *held.Copy) {
	layout, data := k.layoutOf(h.Report), h.Report.Frame()
	addr, outcome := layout.Addr(data), keptBefore
	switch {
	case k.KeptRoom == 0:
		outcome = notKept
	case h.Reason != api.Reason_REASON_UNKNOWN_METER || h.Number >= max(k.ownHeld, k.unkeptBefore) || k.wasKept(h.Since-k.skew, data, 0):
	case h.Number < k.ownHeld && k.hadRoomForAny():
		outcome = likelyKept
	default:
		outcome = k.keep(now, h.Report, entry.FollowsRetry)
	}
	switch outcome {
	case keptNow:
		if k.shard.Sessions.AnyAt(addr) {
			k.searchFar(addr, h.Report, onArrival)
		}
	case keptBefore:
		if k.hinted.Has(data, 0, 0) {
			k.resolve(h, &record.Finding{Reason: api.Reason_REASON_UNCONFIRMED})
		}
	default:
		if result := k.tryIntact(now, h.Report, layout, addr); result.OK {
			k.log.CleanHeld(k.proof(result), h.Number)
		} else if outcome != likelyKept {
			k.countDropped(h.Report)
		}
	}
}

// hadRoomForAny reports whether the last leader kept frames of every range, to judge by the room that is left.
// Below the fourth level it may have been of a release that did not.
func (t *term) hadRoomForAny() bool {
	return t.shard.Level() >= entry.Fourth && t.shard.Kept.Bytes() < t.KeptRoom/othersPart/4
}

// busy leaves out a review, which can wait for the usual ticks.
func (k *retries) busy() bool {
	return k.retry != nil && k.retry.reviews == 0 || k.taken < k.dueEnd() || k.unsorted() || len(k.far.turns) > 0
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
		k.Budget.ShareSurplus(now)
		k.saveRisk(now)
		k.seekSilent(now + k.skew)
		k.searchUnpaid(now)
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
