package shard

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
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

// keeper is a leader's work on the kept frames. It is soft state: each piece has
// an address in the State's due list, which stays there until the piece is done.
type keeper struct {
	copies    verify.Seen // of the frames that were kept lately
	led       verify.Seen // the frames that have given leads
	unapplied uint64      // bytes
	// What kept.stepped will be once all its steps so far are applied, and those of the last Retry.
	written, writtenByRetry uint64

	taken   uint64 // the position before which due addresses have been taken up
	ownFrom uint64 // the first position of this term
	retried uint64 // the position before which they have all been in a Retry that has ended
	told    uint64 // the last keptRetried

	retry     *Retry
	retryFrom time.Duration // when the next may begin
	later     postponed
	searches  farSearches
	leads     map[frame.DevAddr][]verify.Match

	work             float64 // trials that it may still make
	workedAt, toldAt time.Duration
	savedAt          time.Duration // plain's buckets
	soughtAt         time.Duration // the last seekSilent, on the shard's clock
}

func (l *Leader) resumeKeeping(now time.Duration) {
	k := &l.state.kept
	l.keeper = keeper{
		taken: k.firstDue, ownFrom: k.dueEnd(), retried: k.firstDue, told: k.firstDue,
		leads: map[frame.DevAddr][]verify.Match{}, workedAt: now, savedAt: now - time.Second, written: k.stepped, soughtAt: now + l.skew,
	}
	if len(k.plainBuckets) > 0 {
		l.Budget.RestorePlain(k.plainBuckets, now, now+l.skew-k.plainAt)
	}
	for _, h := range l.state.held {
		if h != nil && h.intact() && l.keeps(h.Report) {
			l.isNew(h.Report)
		}
	}
}

func (h *Held) intact() bool {
	switch h.reason {
	case api.Reason_REASON_UNKNOWN_METER, api.Reason_REASON_BAD_TAG, api.Reason_REASON_WRONG_LENGTH,
		api.Reason_REASON_WRONG_PROFILE, api.Reason_REASON_UNCONFIRMED, api.Reason_REASON_SHARED_KEYS, api.Reason_REASON_KEY_IN_DOUBT:
		return true
	}
	return false
}

// unverified keeps an intact frame that delivered nothing. It is also held, so that
// its verdict is clean if it is settled in time, unless that room is short: other
// networks' frames must not cost a damaged copy its place.
func (l *Leader) unverified(r Report, reason api.Reason, next follows) {
	l.keep(r, next)
	if l.room.Used() >= l.MaxHeld/4 {
		l.judge(r, &Finding{Reason: reason})
	} else {
		l.room.Charge(r.Station())
		l.hold(r, reason)
	}
}

func (l *Leader) devAddrOf(r Report) frame.DevAddr { return r.Layout(l.state.format).Addr(r.Frame()) }

// keeps reports whether a frame is of a kind that is kept.
func (l *Leader) keeps(r Report) bool {
	addr := l.devAddrOf(r)
	return l.KeptRoom > 0 && (l.state.prefixes[addr.Prefix()] > 0 || l.InFleet(addr))
}

// isNew reports false for a copy of a frame that was kept lately. Whether a plain
// frame is believed depends on its station, so each station's copy is new if any meter could be its sender.
func (l *Leader) isNew(r Report) bool {
	var station uint64
	if r.Layout(l.state.format).Profile() == frame.Plain && l.state.hasSessionAt(l.devAddrOf(r)) {
		station = r.Station()
	}
	return l.keeper.copies.Add(r.Frame(), station, 0)
}

// keep adds a frame if its station's share has room.
func (l *Leader) keep(r Report, next follows) {
	k := &l.state.kept
	if !l.keeps(r) {
		return
	}
	room := admit.Quota[int64]{Limit: int64(l.KeptRoom), Used: int64(k.bytes())}.Room(int64(k.byStation[r.Station()]))
	if l.keeper.unapplied+keptBytes(r) > uint64(room) {
		if !l.keeper.copies.Has(r.Frame(), 0, 0) && l.keeper.copies.Add(r.Frame(), 0, 1) {
			l.keptStep(keptDrop, nil, nil)
		}
		return
	}
	if !l.isNew(r) {
		return
	}
	l.keeper.unapplied += keptBytes(r)
	l.keptStep(keptAdd, le.AppendUint32([]byte{byte(next)}, *k.changesAt(l.devAddrOf(r))), r)
	if next == followsSearch {
		l.searchFar(l.devAddrOf(r), r, false)
	}
}

// keptStep writes an opKept.
func (l *Leader) keptStep(step byte, fields []byte, r Report) {
	l.keeper.written += uint64(1 + len(fields) + len(r))
	l.entry = append(le.AppendUint32(l.op(opKept), uint32(1+len(fields)+len(r))), step)
	l.entry = append(append(l.entry, fields...), r...)
}

// saveCharges must follow plain's trials at once. Their price then stands in the log
// where a match's delivery would have, and no election loses the one and keeps the other.
func (l *Leader) saveCharges(now time.Duration) {
	switch k := &l.keeper; {
	case !l.Budget.PlainChanged():
	case now-k.savedAt < time.Second:
		l.keptStep(keptCharges, l.Budget.AppendCharges(nil), nil)
	default:
		l.keptStep(keptBuckets, l.Budget.AppendPlain(nil, now), nil)
		k.savedAt = now
	}
}

// markDue returns a position that is not after the address's own.
func (l *Leader) markDue(addr dueAddr) uint64 {
	l.keptStep(keptDue, le.AppendUint64(nil, uint64(addr)), nil)
	return l.state.kept.dueEnd()
}

// lastChance is for a held frame whose time is up. If it was not kept, the first
// meter of its range may have come since.
func (l *Leader) lastChance(now time.Duration, h *Held) {
	layout, data := h.Report.Layout(l.state.format), h.Report.Frame()
	if l.keeps(h.Report) {
		if !l.keeper.copies.Has(data, 0, 0) && h.reason == api.Reason_REASON_UNKNOWN_METER {
			l.keep(h.Report, followsRetry)
		}
		if l.keeper.led.Has(data, 0, 0) {
			l.resolve(h, &Finding{Reason: api.Reason_REASON_UNCONFIRMED})
		}
	} else if result := l.tryIntact(now, h.Report, layout, layout.Addr(data)); result.OK {
		l.entry = le.AppendUint64(l.proof(result).append(l.op(opCleanHeld)), h.Number)
	}
}

// Retrying reports whether kept frames need Tick to be called soon.
func (l *Leader) Retrying() bool {
	k := &l.keeper
	return k.retry != nil || k.taken < l.state.kept.dueEnd() || len(k.searches.turns) > 0
}

// tendKept does the work on kept frames that the time since the last call has earned.
func (l *Leader) tendKept(now time.Duration) {
	const (
		mostWork = 8000 // trials, which take about 4 ms
		// Beyond so many bytes of its own that wait to commit, the log is busy enough. Live
		// traffic's entries do not count: with long round trips there are always many.
		mostWaiting = 2 * entryTarget
	)
	k, clock := &l.keeper, now+l.skew
	if l.KeptRoom == 0 {
		return
	}
	k.work, k.workedAt = min(k.work+l.RetryRate*(now-k.workedAt).Seconds(), mostWork), now
	if k.work > 0 && k.written-l.state.kept.stepped <= mostWaiting {
		share := int(k.work) + 1
		if k.searches.ofRetries > mostFarFrames/8 { // it would only outrun them
			share = share/8 + 1
		} else if k.searches.count > 0 {
			share = share/2 + 1
		}
		k.work -= float64(l.stepRetry(now, share))
		k.work -= float64(l.stepSearches(int(k.work)))
	}
	if now-k.toldAt < time.Second {
		return
	}
	k.toldAt = now
	l.seekSilent(clock)
	// Any entry lets frames expire, and an idle shard has no other.
	if done := min(k.retried, k.later.from(), k.searches.from()); done > k.told || l.state.kept.expiresBy(clock) {
		k.told = max(k.told, done)
		l.keptStep(keptRetried, le.AppendUint64(nil, k.told), nil)
	}
}
