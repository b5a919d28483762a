package leader

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// KeepSettings are what a Leader needs to keep frames.
type KeepSettings struct {
	// KeptRoom is the disk for the shard's kept frames, in bytes. With none, none is kept.
	KeptRoom uint64
	// InFleet reports whether an address lies in a range that the cluster's meters
	// use, or there are no meters yet.
	InFleet func(frame.DevAddr) bool
	// Lengths, if set, returns the reading lengths that the cluster's meters use.
	Lengths func() frame.Lengths
	// RetryRate is the work that kept frames may take, in tag trials a second.
	RetryRate float64
	// LostHistories, if set, counts the restores and accepted losses that have led to the cluster.
	LostHistories func() int
	// Shut, if set, reports whether the shard has yet to be told what it forgot. No kept frame is tried meanwhile, since its meter may have been erased.
	Shut func() bool
}

// keeper keeps the frames that no session verifies. Its queue tries them again.
type keeper struct {
	*term
	queue     *retry.Queue
	copies    keptCopies
	noted     verify.Seen // the frames that it has dropped, or met in a second pass
	unapplied uint64      // bytes of frames
	ownHeld   uint64      // the first copy that was held in this term
	// unkeptBefore is past the number of each intact frame that this term has held and not kept.
	unkeptBefore uint64
	tendedAt     time.Duration // the last tendRefunds
	resumedAt    time.Duration // on the shard's clock
}

func (k *keeper) resume(t *term, now time.Duration) {
	shard := retry.Shard{Cold: t.shard.Cold, Range: t.shard.Range(), Format: t.shard.Format, Sessions: t.shard.Sessions, Counters: t.shard.Counters, Kept: t.shard.Kept, Dormant: t.shard.Dormant}
	*k = keeper{term: t, queue: retry.New(shard, forRetries{t}, t.limits.Limits, now), ownHeld: t.shard.Held.End(), resumedAt: now + t.skew}
	t.riskDueAt = now
	if risk, at := t.shard.Kept.PlainRisk(); len(risk) > 0 {
		t.Budget.RestorePlain(risk, now, now+t.skew-at)
	}
	t.tendRefunds()
}

func (k *keeper) addrOf(r record.Report) frame.DevAddr { return k.layoutOf(r).Addr(r.Frame()) }

// inFleet reports whether a frame's address lies in a range that the fleet uses, or may still have used when the frame was heard.
// A cold session delivers only frames that are kept, but a range that the fleet has left must not hold other networks' for good.
func (k *keeper) inFleet(now time.Duration, r record.Report) bool {
	const clocksDiffer = time.Minute
	addr, cold := k.addrOf(r), k.shard.Cold
	return k.shard.Sessions.Prefixes()[addr.Prefix()] > 0 || k.InFleet(addr) ||
		cold.MayHave(addr) && r.WaitedBy(k.nowMs()) > now+k.skew-cold.LapsedBy(addr, k.resumedAt)-clocksDiffer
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

// copyKey returns what tells a copy from others of its frame. Whether a plain frame is believed
// depends on its station, so each station's copy is new if any meter could be its sender.
func (t *term) copyKey(r record.Report) uint64 {
	if t.layoutOf(r).HasOnlyMIC() && t.shard.Sessions.AnyAt(t.layoutOf(r).Addr(r.Frame())) {
		return r.Station()
	}
	return 0
}

// keep adds a new frame if its station's share has room.
func (k *keeper) keep(now time.Duration, r record.Report, next entry.Follows) keeping {
	if k.KeptRoom == 0 {
		return notKept
	}
	key := k.copyKey(r)
	if k.copies.has(now, r.Frame(), key, hearingOf(r)) {
		return keptBefore
	}
	limit, failure, step := k.KeptRoom, noRoom, entry.Step{Follows: next, Report: r}
	if !k.inFleet(now, r) {
		limit, step.Lookalike = k.roomOutsideFleet(r)
		failure = notKept
	}
	if !k.keepWithin(limit, step) {
		return failure
	}
	k.copies.add(now, r.Frame(), key, hearingOf(r))
	return keptNow
}

// fits reports whether so many bytes fit in a station's share of a limit.
func (k *keeper) fits(limit, station, size uint64) bool {
	store := k.shard.Kept
	return k.unapplied+size <= uint64(admit.Quota[int64]{Limit: int64(limit), Used: int64(store.Bytes())}.Room(int64(store.BytesOf(station))))
}

// reserve takes the room for a frame, and reports true, if it fits.
func (k *keeper) reserve(limit uint64, r record.Report, sources []byte) bool {
	size := kept.SizeOf(r) + uint64(len(sources))
	if !k.fits(limit, r.Station(), size) {
		return false
	}
	k.unapplied += size
	return true
}

// keepWithin completes and takes a step that keeps a frame, if reserve allows.
func (k *keeper) keepWithin(limit uint64, s entry.Step) bool {
	if !k.reserve(limit, s.Report, s.Data) {
		return false
	}
	addr := k.addrOf(s.Report)
	s.Code, s.Changes = entry.KeepFrame, k.shard.Kept.ChangesAt(addr)
	if k.step(s); s.Follows == entry.FollowsSearch {
		k.queue.Search(addr, s.Report)
	}
	return true
}

// The ways in which a frame is noted.
const asDropped, asKeptAgain, asTriedAgain = 0, 1, 2

// countDropped notes that an acknowledged frame has not been kept. Its copies count once.
func (k *keeper) countDropped(r record.Report) (first bool) {
	if first = k.KeptRoom > 0 && k.noted.Add(r.Frame(), 0, asDropped); first {
		k.step(entry.Step{Code: entry.DropFrame})
	}
	return first
}

// leaveToSecondPass is countDropped for an intact frame, which stays in the verdict feed.
func (k *keeper) leaveToSecondPass(r record.Report) {
	if k.countDropped(r) {
		k.step(entry.Step{Code: entry.NoteDropped, Number: uint64(k.addrOf(r))})
	}
}

// lastChance is for a held frame whose time is up. If its range's frames found no room, the first meter of that
// range may have come since. A new leader cannot know which were kept, so it keeps or tries each of them.
// It keeps one whose meter has come, since to deliver it here would overtake the kept frames with lower counters.
func (k *keeper) lastChance(now time.Duration, h *held.Copy) {
	layout, data := k.layoutOf(h.Report), h.Report.Frame()
	addr, outcome := layout.Addr(data), keptBefore
	switch {
	case k.KeptRoom == 0:
		outcome = notKept
	case h.Reason != api.Reason_REASON_UNKNOWN_METER || h.Number >= max(k.ownHeld, k.unkeptBefore) || k.copies.has(h.Since-k.skew, data, 0, hearingOf(h.Report)):
	case h.Number < k.ownHeld && k.hadRoomForAny() && !k.shard.Sessions.AnyAt(addr):
		outcome = likelyKept
	default:
		outcome = k.keep(now, h.Report, entry.FollowsRetry)
	}
	switch outcome {
	case keptNow:
		if k.shard.Sessions.AnyAt(addr) {
			k.queue.Search(addr, h.Report)
			if layout.HasOnlyMIC() {
				k.queue.LookAsAfterPut(addr)
			}
		}
	case keptBefore:
		if k.queue.Found(data) && !layout.HasOnlyMIC() { // see whyUndelivered
			k.resolve(h, &record.Finding{Reason: api.Reason_REASON_UNCONFIRMED})
		}
	default:
		if result := k.tryIntact(now, h.Report, layout, addr); result.OK {
			k.log.CleanHeld(payloadTags{k.term}.proofOfIntact(result, h.Report, layout), h.Number)
		} else if outcome != likelyKept {
			k.leaveToSecondPass(h.Report)
		}
	}
}

// hadRoomForAny reports whether the last leader kept frames of every range, to judge by the room that is left.
func (t *term) hadRoomForAny() bool {
	return t.shard.Kept.Bytes() < t.KeptRoom/othersPart/4
}

func (k *keeper) tick(now time.Duration) {
	if k.KeptRoom == 0 {
		return
	}
	if k.Shut != nil && k.Shut() {
		if round := k.queue.TickShut(now); round != nil {
			k.out.Retry = round
		}
		return
	}
	if now-k.tendedAt >= time.Second {
		k.tendedAt = now
		k.tendRefunds()
	}
	if round := k.queue.Tick(now, k.RetryRate); round != nil {
		k.out.Retry = round
	}
}
