package shard

import (
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/verify"
)

// Settings are what a Leader needs from its node.
type Settings struct {
	// Budget outlives the leadership, so that elections cannot renew it.
	Budget *verify.Budget
	// MaxHeld is how many copies may wait before damaged reports are refused.
	MaxHeld int
	// RecentBytes is the memory for frames that were verified lately.
	RecentBytes int
	// With fewer sessions than SparseBelow, a foreign frame seldom shows a
	// registered address, so such an address outweighs Noise.
	SparseBelow uint64
	// Noise tells a foreign frame from a damaged one.
	Noise func(Report, *frame.Layout) bool
	// Models predict readings. Without them, no Suspect has Senders.
	Models *history.Models
	// Pace, if it is set, returns what the search asks for now.
	Pace   func() Pace
	Burial Burial
	KeepSettings
}

// Leader turns requests into log entries for one term of leadership. The
// caller calls Tick often, and proposes each entry that Flush returns, in order. Once one
// commits, it passes the events of State.Apply to Applied. After these steps it does
// what Output says. Times are readings of the node's monotonic clock.
type Leader struct {
	Settings
	state *State
	skew  time.Duration // the shard's clock less the node's
	since time.Duration // when the term began, on the shard's clock
	// finalizing is set once the upgrade is final, which the log may have yet to say.
	finalizing bool
	// Entries go through compactor, into spareCompact if there is one.
	compactor    *compactor
	spareCompact []byte

	full  [][]byte // entries that come before entry
	entry []byte
	spare []byte // memory for the next entry
	// room charges a damaged copy for as long as it could be held, however soon it is explained.
	// Otherwise a station could tell from what is refused whether its copies had matched their meters' history.
	room    admit.Window
	holding int // opHolds that are not applied yet
	// Requests wait in the order of their operations.
	waiting    []Answer   // on entry
	inFlight   [][]Answer // on each entry that Flush returned
	recoveries []RequestID
	commands   []RequestID
	out, given Output

	givenUp   uint64 // the last opGiveUp's number
	recent    recent
	suspects  suspectIndex
	postponed []*Suspect // oldest first
	worst     worst
	sweep     sweep
	keeper    keeper

	// Scratch for one address's meters.
	proofs []proof // with no counter
	keys   []frame.Session
	meters []verify.Meter

	// Scratch for one batch.
	unknown     []unknown
	unexplained []unexplained
	addrs       []uint64
}

// NewLeader takes over a State that has applied every earlier entry, the last
// of them at appliedAt. It resumes the search for each held copy.
func NewLeader(s *State, appliedAt, now time.Duration, settings Settings) *Leader {
	l := &Leader{Settings: settings, state: s, skew: s.clock - appliedAt, suspects: newSuspectIndex(settings.MaxHeld)}
	l.room = admit.NewWindow(now, HoldFor)
	l.since, l.sweep.at = now+l.skew, now+l.skew
	l.recent, l.compactor = newRecent(settings.RecentBytes), s.vocabulary.newCompactor()
	l.resumeKeeping(now)
	for _, h := range s.held {
		if h != nil {
			l.holding++
			l.room.Charge(h.Report.Station())
			l.watch(h)
		}
	}
	return l
}

// An entry is closed once it has entryTarget bytes, so none is longer than that
// and one operation, of which a command is the longest.
const (
	entryTarget = 256 << 10
	// MaxCommand is the size of the largest command.
	MaxCommand = 2 << 20
)

// op starts an operation in the next entry.
func (l *Leader) op(code byte) []byte {
	if len(l.entry) >= entryTarget {
		l.full, l.entry = append(l.full, l.entry), nil
	}
	if l.entry == nil {
		l.entry, l.spare = append(l.spare[:0], make([]byte, entryHeader)...), nil
	}
	return append(l.entry, code)
}

// Full returns how many entries are closed, and wait for Flush.
func (l *Leader) Full() int { return len(l.full) }

// metersAt returns the live sessions at an address that are wanted, by their row and next counter:
// once for each way in which they may have sent a frame of some layout. They are valid until the next call.
func (l *Leader) metersAt(layout *frame.Layout, addr frame.DevAddr, wanted func(r row, next uint32) bool) []verify.Meter {
	l.proofs, l.keys, l.meters = l.proofs[:0], l.keys[:0], l.meters[:0]
	for r := range l.state.sessions.find(uint64(addr)) {
		m := session(l.state.sessions.at(r))
		if !wanted(r, m.next()) || !m.usable() {
			continue
		}
		var space [mostWays]way
		meter := l.state.meterOf(r)
		for _, w := range l.state.appendWays(space[:0], m, layout) {
			meter.Odds = w.odds
			l.proofs, l.keys = append(l.proofs, proof{session: r, usual: w.usual}), append(l.keys, m.keys(w.usual))
			l.meters = append(l.meters, meter)
		}
	}
	for i := range l.meters {
		l.meters[i].Session = &l.keys[i]
	}
	return l.meters
}

// proof records a trial that succeeded on the meters of the last metersAt.
func (l *Leader) proof(result verify.Result) proof {
	p := l.proofs[result.Meter]
	p.fcnt = result.FCnt
	return p
}

// Try checks repair's candidates in order, and delivers the first whose tag
// holds. It reports false at once if none does. Otherwise it answers when
// the outcome is stored.
func (l *Leader) Try(now time.Duration, id RequestID, request *control.Candidates) bool {
	var newest Report
	for r := range Reports(request.Reports) {
		newest = r
	}
	l.addrs = l.addrs[:0]
	for i, c := range request.Candidates {
		layout := rebuiltLayout(l.state.format, c.Frame, request.Reports)
		if layout == nil {
			return false
		}
		if i == len(l.addrs) { // the first is often right, so later ones are fetched in growing runs
			l.warmCandidates(layout, request.Candidates[i:min(4*i+2, len(request.Candidates))])
		}
		var counter verify.Counter
		meters := l.metersAt(layout, frame.DevAddr(l.addrs[i]), func(_ row, next uint32) bool {
			if !c.Likely && counter == (verify.Counter{}) {
				counter = verify.CounterOf(layout, c.Frame)
			}
			return c.Likely || counter.IsNear(next)
		})
		if len(meters) == 0 {
			continue
		}
		if result := l.Budget.Candidate(now, newest.Station(), layout, c.Frame, meters, c.Likely, i); result.OK {
			l.entry = appendLarge(appendSmall(l.proof(result).append(l.recoveryOp(request, l.addrs[i])), c.Frame), request.Reports)
			l.recoveries = append(l.recoveries, id)
			return true
		}
	}
	return false
}

// recoveryOp starts the operation for a candidate from an address.
func (l *Leader) recoveryOp(request *control.Candidates, addr uint64) []byte {
	if n := len(request.Expected); n > 0 && n <= frame.MaxReadingLen && uint64(request.ExpectedFrom) == addr {
		return appendSmall(l.op(opInferred), request.Expected)
	}
	return l.op(opRecovered)
}

// Execute runs an encoded control.Command.
func (l *Leader) Execute(id RequestID, command []byte) {
	if len(command) > MaxCommand {
		l.answer(Answer{To: id, Result: failure(codes.InvalidArgument, "the request is too large")})
		return
	}
	l.entry = appendLarge(l.op(opCommand), command)
	l.commands = append(l.commands, id)
}

// Tick does what the passing of time calls for, such as giving up on held copies.
// It is due every timing.ShardTick, and sooner while Retrying or Postponing.
func (l *Leader) Tick(now time.Duration) {
	clock := now + l.skew
	l.tendKept(now)
	l.resume(clock)
	l.giveUp(clock)
	l.buryDue(clock)
	l.settleDue(clock)
}

// Flush returns the next entry, or nil if there is none. Call it until then.
func (l *Leader) Flush(now time.Duration) []byte {
	var entry []byte
	var waiting []Answer
	switch {
	case len(l.full) > 0:
		entry = pop(&l.full)
	case l.entry != nil:
		entry, waiting, l.entry, l.waiting = l.entry, l.waiting, nil, nil
	default:
		return nil
	}
	le.PutUint64(entry[1:], uint64(now+l.skew))
	l.inFlight = append(l.inFlight, waiting)
	return l.stored(entry)
}

// Recycle takes back an entry that the caller no longer needs.
func (l *Leader) Recycle(entry []byte) {
	if cap(entry) <= entryTarget {
		l.spareCompact = entry
	}
}

func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}
