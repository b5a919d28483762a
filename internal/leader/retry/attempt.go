package retry

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// attempt is the frames of one address, or a part of them.
type attempt struct {
	*job
	frames   []keptFrame
	more     bool // another part follows
	hinted   int  // how many of the job's finds the resolver has
	resolver *verify.Resolver
	meters   []metersCopy // by frame
	distinct []metersCopy // by layout
}

// metersCopy is a copy of what metersAt gave for one layout.
type metersCopy struct {
	meters []verify.Meter
	proofs []entry.Proof
	ids    []uint64 // of the sessions
}

// newAttempt takes the next address's frames off a Round.
func (k *rounds) newAttempt(r *Round) *attempt {
	addr, count := r.frames[0].addr, 1
	for count < len(r.frames) && r.frames[count].addr == addr {
		count++
	}
	a := &attempt{job: k.at(addr), more: count > k.limits.MostResolved}
	if a.more { // so that no station can come between another's frames
		slices.SortStableFunc(r.frames[:count], func(a, b keptFrame) int { return cmp.Compare(a.report.Station(), b.report.Station()) })
		count = k.limits.MostResolved
	}
	a.frames, r.frames = r.frames[:count], r.frames[count:]
	frames := make([]verify.Frame, count)
	a.meters = make([]metersCopy, count)
	beganMs := k.leader.ClockBeganMs(k.now)
	for i, f := range a.frames {
		frames[i] = verify.Frame{
			Layout: k.layoutOf(f.report), Data: f.report.Frame(), Station: f.report.Payer(), Receipt: verify.Receipt(f.report.Receipt()),
			Waited: f.report.WaitedBy(beganMs + k.shard.Kept.AddedAt(f.offset).Milliseconds()),
		}
		if alike := slices.IndexFunc(frames[:i], func(other verify.Frame) bool { return other.Layout == frames[i].Layout }); alike >= 0 {
			a.meters[i] = a.meters[alike]
		} else {
			a.meters[i] = k.copyMetersAt(frames[i].Layout, addr, a.cause&(kept.Changed|kept.Advanced) != 0)
			a.distinct = append(a.distinct, a.meters[i])
		}
		frames[i].Meters = k.withSilences(a.meters[i].meters, f.offset)
		if a.cause&kept.Put != 0 && len(k.savings.proven) > 0 {
			delete(k.savings.proven, nameOf(f.report))
		}
	}
	a.resolver = k.leader.Budget().NewResolver(frames, k.far.hintsOf(a.job))
	a.resolver.Unprompted, a.hinted = a.cause&kept.Put != 0, len(a.finds)
	return a
}

// hasMoved reports whether some session has left the row by which an attempt knows it.
func (k *rounds) hasMoved(a *attempt) bool {
	return slices.ContainsFunc(a.distinct, func(c metersCopy) bool {
		for i, p := range c.proofs {
			if !k.shard.Sessions.Holds(p.Session, c.ids[i]) {
				return true
			}
		}
		return false
	})
}

func (k *rounds) copyMetersAt(layout *frame.Layout, addr frame.DevAddr, changed bool) metersCopy {
	meters, proofs := k.leader.MetersAt(layout, addr)
	c := metersCopy{meters: slices.Clone(meters), proofs: slices.Clone(proofs)}
	for i := range c.meters {
		c.meters[i].Session, c.meters[i].Unproven = new(*meters[i].Session), c.meters[i].Unproven || changed
		c.ids = append(c.ids, k.shard.Sessions.At(c.proofs[i].Session).ID())
	}
	return c
}

// conclude offers what is proven at an address, and goes on with the rest.
func (k *rounds) conclude(r *Round, result *verify.Resolution) {
	a, addr := r.current, r.current.addr
	progress, plain := false, false
	slices.SortStableFunc(result.Proven, func(p, q verify.Proven) int { // a clean copy goes before a rebuilt one
		return cmp.Or(cmp.Compare(p.FCnt, q.FCnt), min(len(a.frames[p.Frame].sources), 1)-min(len(a.frames[q.Frame].sources), 1))
	})
	for _, proven := range result.Proven {
		f, p := a.frames[proven.Frame], a.meters[proven.Frame].proofs[proven.Meter]
		p.FCnt = proven.FCnt
		if k.offer(f, p) {
			progress, plain = true, plain || k.layoutOf(f.report).HasOnlyMIC()
		}
	}
	k.offerFinds(a, result)
	if plain {
		k.leader.Write(entry.Step{Code: entry.PlainDelivered, Number: uint64(addr)})
	}
	if result.SatOut {
		r.satOut = append(r.satOut, addr)
	} else if plain {
		r.believed++
	}
	if a.resolver.Unprompted {
		k.noteShutOut(addr, result)
	}
	k.renew(a, result.FirstOwed)
	k.noteUnconfirmed(addr, result.Unconfirmed)
	if len(result.Proven) >= r.waiting[addr] && r.unread <= 0 {
		k.reportEmptied(r, a.frames)
	}
	if result.Starved && a.resolver.Unprompted { // it gets no paid searches now
		k.savings.queue(addr)
	}
	switch {
	case result.Starved:
		a.readAgain(kept.Due(addr))
		pause := briefPause
		if waited := a.waited; !progress && waited != damagePause {
			pause = min(max(pause, 2*waited), mostPause)
		}
		k.postpone(a.job, pause)
		return
	case a.more && progress:
		k.markDue(addr, kept.Changed)
		return
	}
	k.searchUnknown(r, result)
}

// offer writes the step that delivers a proven frame, and reports whether that should end its wait.
func (k *rounds) offer(f keptFrame, p entry.Proof) bool {
	if !k.shard.Sessions.At(p.Session).Usable() || k.shard.Sessions.WhyNot(p.Session, p.FCnt, f.reports(), f.offset) != api.Reason_REASON_UNSPECIFIED {
		k.savings.noteProven(nameOf(f.report))
		return false
	}
	p = k.leader.WithPayloadTag(p, k.layoutOf(f.report), f.report.Frame(), f.reports())
	if len(f.sources) > 0 {
		f.sources = k.leader.Sources(p, k.layoutOf(f.report), f.report.Frame(), f.sources)
	}
	if all := k.shard.Sessions; all.LacksKey(p.Session, p.Usual, p.FCnt, k.layoutOf(f.report), f.reports()) && k.shard.Counters.State(p.Session, p.FCnt) <= counters.OpenToKept {
		k.leader.Troubled(f.addr, &record.Finding{Reason: api.Reason_REASON_KEY_IN_DOUBT, EUI: all.At(p.Session).EUI(), FCnt: p.FCnt}, f.report.UnixMs())
		k.savings.noteProven(nameOf(f.report))
		return false
	}
	if k.layoutOf(f.report).HasOnlyMIC() && f.report.Receipt() != 0 {
		f.report = f.report.WithReceipt(0)
	}
	k.leader.Write(entry.Step{Code: entry.DeliverFrame, Number: f.offset, Proof: p, Report: f.report, Data: f.sources})
	// One whose counter is forgotten gets its verdict, and goes on waiting. It must not call for another round.
	if k.shard.Counters.State(p.Session, p.FCnt) == counters.Forgotten {
		k.savings.noteProven(nameOf(f.report))
		return false
	}
	return true
}

// offerFinds is for those that an attempt has not proven again, since they lie on another page or a flood has starved it.
func (k *rounds) offerFinds(a *attempt, result *verify.Resolution) {
	for _, f := range a.finds[:a.hinted] {
		switch {
		case slices.ContainsFunc(result.Proven, func(p verify.Proven) bool { return a.frames[p.Frame].offset == f.offset }):
		case k.shard.Kept.Waits(f.offset) && k.shard.Sessions.Holds(f.proof.Session, f.session):
			k.offer(f.keptFrame, f.proof)
		default: // it or its session has moved, so it must be found again
			delete(k.savings.proven, nameOf(f.report))
			k.savings.add(a.job, true)
		}
	}
	a.finds = a.finds[a.hinted:]
}

// searchUnknown ends the far searches for the frames of an attempt that are proven, and
// begins them for those that are not, unless each frame has had its own as it came.
func (k *rounds) searchUnknown(r *Round, result *verify.Resolution) {
	a := r.current
	if a.searching() && len(result.Proven) > 0 {
		proven := map[uint64]bool{}
		for _, p := range result.Proven {
			proven[nameOf(a.frames[p.Frame].report)] = true
		}
		k.far.drop(a.far, func(f farFrame) bool { return proven[f.name] })
	}
	cause := afterSearch
	if a.resolver.Unprompted {
		cause = afterPut
	}
	for _, i := range slices.Backward(result.Unknown) {
		if a.cause&kept.Changed != 0 && len(a.meters[i].meters) > 0 {
			k.far.begin(a.job, a.frames[i].report, cause)
		}
	}
	if a.more {
		return
	}
	k.far.after(a.job, false)
	if len(result.Proven) == r.waiting[a.addr] && !a.searching() { // as in a large import, whose addresses must not pile up
		a.far = nil
	}
}

// isOpenToKept reports whether the shard should hear that no frame waits at an address.
func (k *rounds) isOpenToKept(addr frame.DevAddr) bool {
	for r := range k.shard.Sessions.Find(addr) {
		if k.shard.Counters.OpenToKeptBelow(r) > 0 {
			return true
		}
	}
	return false
}

// reportEmptied lists all the frames of an address, which have just been offered. The shard
// sees for itself whether they have gone, and only then closes counters to kept frames.
func (k *rounds) reportEmptied(r *Round, frames []keptFrame) {
	if !k.isOpenToKept(frames[0].addr) {
		return
	}
	offsets := make([]uint64, len(frames))
	for i, f := range frames {
		offsets[i] = f.offset
	}
	k.leader.Write(entry.Step{Code: entry.Surveyed, Number: r.end, Data: entry.AppendSurvey(nil, frames[0].addr, offsets...)})
}

// reportVacant does the same for some addresses that had none, and returns its work.
func (k *rounds) reportVacant(r *Round) (work int) {
	const atOnce, eachTrial = 1024, 4
	some := r.vacant[:min(atOnce, len(r.vacant))]
	r.vacant = r.vacant[len(some):]
	var survey []byte
	for _, addr := range some {
		k.at(addr).finds = nil
		if k.isOpenToKept(addr) {
			survey = entry.AppendSurvey(survey, addr)
		}
	}
	if survey != nil {
		k.leader.Write(entry.Step{Code: entry.Surveyed, Number: r.end, Data: survey})
	}
	return len(some)/eachTrial + 1
}
