package shard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/verify"
)

// Retry is one round of trying kept frames again. The leader names addresses,
// a KeptIndex gathers their frames from the disk, and the leader then settles
// one address after another, a little at each Tick.
type Retry struct {
	addrs      []frame.DevAddr
	tidy       bool // it wants the oldest frames, whatever their addresses
	first, end uint64
	settled    bitmap

	gathered atomic.Bool // from then on all belongs to the leader
	failed   bool
	frames   []keptFrame     // by address, and then by offset
	rest     []frame.DevAddr // whose frames did not fit

	why     map[frame.DevAddr]dueAddr // its flags
	covers  uint64                    // the due addresses before this position
	current *settling
	// overtaken has the addresses of sessions that were put after it began, as far as position scanned.
	overtaken map[frame.DevAddr]bool
	scanned   uint64
}

type keptFrame struct {
	addr   frame.DevAddr
	offset uint64
	report Report
}

// settling is the frames of one address, or a part of them.
type settling struct {
	frames  []keptFrame
	partial bool
	settler *verify.Settler
	meters  []metersCopy // by frame
}

// metersCopy is a copy of what metersAt gave for one layout.
type metersCopy struct {
	meters []verify.Meter
	proofs []proof
	ids    []uint64 // of the sessions
}

const (
	// mostSettled frames of one address are looked at together.
	mostSettled = 4096
	// deliveryWork is what a kept frame costs beside its trials, counted in trials.
	deliveryWork = 8
)

// stepRetry returns how much of the work it has used.
func (l *Leader) stepRetry(now time.Duration, work int) (used int) {
	k := &l.keeper
	if k.retry == nil {
		l.beginRetry(now)
	}
	for r := k.retry; r != nil && r.gathered.Load() && used < work; r = k.retry {
		switch {
		case r.current != nil && l.state.hasMoved(r.current):
			r.frames, r.current = append(r.current.frames, r.frames...), nil
		case r.current != nil:
			result, trials := r.current.settler.Step(now, work-used)
			used += trials
			if result != nil {
				used += deliveryWork * len(r.current.frames)
				l.saveCharges(now)
				l.conclude(r.current, result, r.why)
				r.current = nil
			}
		case len(r.frames) == 0:
			l.endRetry(now)
		case r.tidy:
			f := pop(&r.frames)
			l.keptStep(keptMove, le.AppendUint64(nil, f.offset), f.report)
			used += deliveryWork
		case l.isOvertaken(r, r.frames[0].addr):
			l.keepOwing(pop(&r.frames).addr)
			used++
		default:
			r.current = l.newSettling(r, now+l.skew)
		}
	}
	return used
}

func (l *Leader) beginRetry(now time.Duration) {
	k, kept := &l.keeper, &l.state.kept
	if now < k.retryFrom {
		return
	}
	addrs, covers := k.later.take(now)
	why := make(map[frame.DevAddr]dueAddr, len(addrs))
	for _, addr := range addrs {
		why[addr] = dueChanged
	}
	for ; k.taken < kept.dueEnd(); k.taken++ {
		due := kept.due[k.taken-kept.firstDue]
		if k.taken < k.ownFrom { // how far the last leader came with it is not known
			due = due&^dueInHand | dueChanged
		}
		if addr := frame.DevAddr(due); due&dueInHand == 0 {
			addrs, why[addr] = append(addrs, addr), why[addr]|due
		}
	}
	// Frames that wait no more give back their room only when none before them waits.
	sparse := kept.bytes() > l.KeptRoom/8 && kept.Waiting < (kept.end-kept.first)/2
	switch {
	case len(addrs) > 0:
		k.retried = min(k.retried, covers)
		l.gather(&Retry{addrs: addrs, why: why, covers: k.taken})
	case sparse && kept.stepped >= k.writtenByRetry:
		l.gather(&Retry{tidy: true, covers: k.taken})
	default:
		k.retried = k.taken
	}
}

func (l *Leader) gather(r *Retry) {
	kept := &l.state.kept
	r.first, r.end, r.settled = kept.first, kept.end, bitmap{kept.settled.base, slices.Clone(kept.settled.words)}
	l.keeper.retry, l.out.Retry = r, r
}

func (l *Leader) endRetry(now time.Duration) {
	// The pause keeps the search of the index, at about 5 ns a frame, to a small part of a core.
	const pause, pausePerFrame = 50 * time.Millisecond, 100 * time.Nanosecond
	k, r := &l.keeper, l.keeper.retry
	if len(r.rest) > 0 {
		l.gather(&Retry{addrs: r.rest, why: r.why, covers: r.covers})
		return
	}
	if r.failed {
		k.later.patience = 0
		for _, addr := range r.addrs {
			l.keepOwing(addr)
			l.postpone(addr)
		}
	}
	k.writtenByRetry = k.written
	k.retry, k.retried, k.retryFrom = nil, r.covers, now+pause+time.Duration(r.end-r.first)*pausePerFrame
}

// isOvertaken reports whether a session was put at an address after a Retry began. It may then
// lack the lowest of the frames that are owed, which should go first. The next Retry has them all.
func (l *Leader) isOvertaken(r *Retry, addr frame.DevAddr) bool {
	kept := &l.state.kept
	if r.overtaken == nil {
		r.overtaken, r.scanned = map[frame.DevAddr]bool{}, r.covers
	}
	for ; r.scanned < kept.dueEnd(); r.scanned++ {
		if due := kept.due[r.scanned-kept.firstDue]; due&duePut != 0 {
			r.overtaken[frame.DevAddr(due)] = true
		}
	}
	return r.overtaken[addr]
}

// newSettling takes the next address's frames off a Retry.
func (l *Leader) newSettling(r *Retry, clock time.Duration) *settling {
	addr, count := r.frames[0].addr, 1
	for count < len(r.frames) && r.frames[count].addr == addr {
		count++
	}
	s := &settling{partial: count > mostSettled}
	if s.partial { // so that no station can come between another's frames
		slices.SortStableFunc(r.frames[:count], func(a, b keptFrame) int { return cmp.Compare(a.report.Station(), b.report.Station()) })
	}
	s.frames, r.frames = r.frames[:min(count, mostSettled)], r.frames[min(count, mostSettled):]
	frames := make([]verify.Frame, len(s.frames))
	s.meters = make([]metersCopy, len(s.frames))
	for i, f := range s.frames {
		frames[i] = verify.Frame{Layout: f.report.Layout(l.state.format), Data: f.report.Frame(), Station: f.report.Station()}
		if alike := slices.IndexFunc(frames[:i], func(other verify.Frame) bool { return other.Layout == frames[i].Layout }); alike >= 0 {
			s.meters[i] = s.meters[alike]
		} else {
			s.meters[i] = l.copyMetersAt(frames[i].Layout, addr, r.why[addr]&(dueChanged|dueAdvanced) != 0)
		}
		frames[i].Meters = l.state.withSilences(s.meters[i].meters, f.offset, clock)
	}
	s.settler = l.Budget.NewSettler(frames, l.keeper.leads[addr])
	s.settler.Unprompted = r.why[addr]&duePut != 0
	return s
}

// hasMoved reports whether some session has left the row by which a settling knows it.
func (s *State) hasMoved(one *settling) bool {
	return slices.ContainsFunc(one.meters, func(c metersCopy) bool {
		for i, p := range c.proofs {
			if !s.holds(p.session, c.ids[i]) {
				return true
			}
		}
		return false
	})
}

func (l *Leader) copyMetersAt(layout *frame.Layout, addr frame.DevAddr, changed bool) metersCopy {
	s := metersCopy{meters: slices.Clone(l.metersAt(layout, addr, anyMeter))}
	keys := slices.Clone(l.keys)
	s.proofs = slices.Clone(l.proofs)
	for i := range s.meters {
		s.meters[i].Session, s.meters[i].Gaps = &keys[i], owedGaps{openGaps{l.state}}
		s.meters[i].Unproven = s.meters[i].Unproven || changed
		s.ids = append(s.ids, session(l.state.sessions.at(s.proofs[i].session)).id())
	}
	return s
}

func anyMeter(row, uint32) bool { return true }

// conclude delivers what is proven at an address, and goes on with the rest.
func (l *Leader) conclude(s *settling, result *verify.Settlement, why map[frame.DevAddr]dueAddr) {
	k, addr := &l.keeper, s.frames[0].addr
	plain, found := false, map[uint32]bool{}
	for _, proven := range result.Proven {
		f, from := s.frames[proven.Frame], s.meters[proven.Frame]
		p := from.proofs[proven.Meter]
		p.fcnt, found[uint32(p.session)] = proven.FCnt, true
		if session(l.state.sessions.at(p.session)).usable() {
			l.keptStep(keptDeliver, p.append(le.AppendUint64(nil, f.offset)), f.report)
			plain = plain || f.report.Layout(l.state.format).Profile() == frame.Plain
		}
	}
	if plain {
		l.keptStep(keptSettled, le.AppendUint32(nil, uint32(addr)), nil)
	}
	l.noteDoubts(result.Doubted)
	if s.partial || len(result.Proven) < len(s.frames) {
		l.keepOwing(addr)
	}
	switch {
	case result.Starved:
		l.postpone(addr)
		return
	case s.partial && len(result.Proven) > 0:
		l.markDue(dueAddr(addr) | dueChanged)
		return
	}
	k.later.patience = 0
	// Any other time, each frame has had its search as it came.
	if why[addr]&dueChanged != 0 {
		l.searchAgain(s, result.Unknown, found)
	}
	if len(k.searches.byAddr[addr]) == 0 {
		delete(k.leads, addr)
	}
}

// searchAgain replaces an address's searches with those for the frames that are
// still unknown, if there is a meter whose counter has not just been found, or that may be owed an earlier run.
func (l *Leader) searchAgain(s *settling, unknown []int, found map[uint32]bool) {
	addr := s.frames[0].addr
	sought := func(m verify.Meter) bool { return !found[m.ID] || l.state.arrearsOf(row(m.ID)).to > 0 }
	unknown = slices.DeleteFunc(unknown, func(i int) bool { return !slices.ContainsFunc(s.meters[i].meters, sought) })
	// A frame that has come since the Retry began is not among these.
	if !slices.ContainsFunc(l.keeper.searches.byAddr[addr], func(one *farSearch) bool { return one.hasNew }) {
		l.keeper.searches.cancel(addr)
	}
	if len(unknown) > 0 {
		l.markDue(dueAddr(addr) | dueInHand)
	}
	for _, i := range slices.Backward(unknown) {
		l.searchFar(addr, s.frames[i].report, true)
	}
}

// postponed is the addresses whose frames could not be tried, for want of risk
// budget, of room for a search, or of an answer from the disk.
type postponed struct {
	addrs    map[frame.DevAddr]bool
	position uint64        // none of them is due before it
	takenAt  time.Duration // the last time that they were
	patience time.Duration // grows while no address is settled, so that the budget can save up
}

func (l *Leader) postpone(addr frame.DevAddr) {
	p := &l.keeper.later
	if p.addrs[addr] {
		return
	}
	position := l.markDue(dueAddr(addr) | dueInHand)
	if p.addrs == nil {
		p.addrs, p.position = map[frame.DevAddr]bool{}, position
	}
	p.addrs[addr] = true
}

func (p *postponed) from() uint64 {
	if p.addrs == nil {
		return math.MaxUint64
	}
	return p.position
}

// take returns the addresses and their position, if it is time.
func (p *postponed) take(now time.Duration) ([]frame.DevAddr, uint64) {
	const least, most = 2 * time.Second, 5 * time.Minute
	if p.addrs == nil || now-p.takenAt < max(least, p.patience) {
		return nil, math.MaxUint64
	}
	addrs := slices.Sorted(maps.Keys(p.addrs))
	p.addrs, p.takenAt, p.patience = nil, now, min(max(least, 2*p.patience), most)
	return addrs, p.position
}
