// Package leader turns requests into a shard's log entries, for one term of leadership.
//
// All that it has is soft state, which a new leader does without or rebuilds from the shard. It reads
// the shard through a View, and changes it only by entries. So what it sees is always behind
// its own entries that are on their way, and every entry must be right whatever those do.
//
// Five types share the work: checks tries tags, glimpses rebuilds the easy frames, searches looks after the held
// copies, keeper after the kept frames, and sweeps goes round the sessions.
package leader

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/derived/bookmarks"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/repair/earshot"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/verify"
)

// View is what a Leader may read of its shard, and of that replica's derived state.
type View struct {
	view.View
	Bookmarks *bookmarks.View
	Arrivals  *arrivals.Table // may be nil
}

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
	Noise func(record.Report, *frame.Layout) bool
	// Models predict readings. Without them, no SearchRequest has Senders.
	Models *predict.Models
	// FleetKey, if it is set, proves conformant frames by their tags. Without it they are repaired as plain ones are.
	FleetKey *frame.FleetKey
	// Earshot, if it is set, learns which stations hear the same meters, and weighs those at a copy's address.
	Earshot *earshot.Map
	// IgnoreDrift has it take no hint from other meters' counters. It is for tests that need each address to be
	// independent of the others, and costs most of a backlog's repairs: see journal/backlogs.md.
	IgnoreDrift bool
	// Pace, if it is set, returns what the search asks for now.
	Pace func() Pace
	// LookUp, if it is set, serves the lobby.
	LookUp LookUp
	// Hampered, if it is set, reports whether the search may lack answers from other shards or nodes.
	Hampered func() bool
	// LatestEpoch, if it is set, returns the latest that the node has seen any shard in.
	LatestEpoch func() record.Epoch
	// UnixMs returns the time of day. Without it, the shard's clock is taken for that.
	UnixMs func() int64
	// AgreedMs, if it is set, returns the time of day by which the nodes date reports.
	AgreedMs func() int64
	// SecondLatestMs, if it is set, returns the latest time of day that two nodes have reached.
	// RunningSince is then a time since which this process has seen the shard's clock run.
	SecondLatestMs func() int64
	RunningSince   time.Duration
	Sweeping       Sweeping
	KeepSettings
}

// Limits bound a leader's memory. A zero stands for the usual limit.
type Limits struct {
	retry.Limits
	// EntryBytes is the size at which an entry is closed.
	EntryBytes int
}

// MaxCommand is the size of the largest command.
const MaxCommand = 2 << 20

// Leader runs beside one of a shard's replicas. The caller calls Tick often, and proposes each entry
// that Flush returns, in order. Once one commits, it passes the events of applying it to Applied.
// After these steps it does what Output says. Times are readings of the node's monotonic clock.
type Leader struct {
	events Events // of the last entry
	*term
	checks   checks
	glimpses glimpses
	searches searches
	keeper   keeper
	sweeps   sweeps
	restarts restarts
	epochs   epochWatch
	// tellTimeAt is the earliest at which tellTime writes again.
	tellTimeAt time.Duration

	// Requests wait in the order of their operations.
	waiting    []Answer   // on the open entry
	inFlight   [][]Answer // on each entry that Flush returned
	recoveries []RequestID
	given      Output

	referred verify.Seen // the held copies that Resolve has returned
}

// New takes over a shard that has applied every earlier entry, the last of them at appliedAt.
// It resumes the search for each held copy.
func New(state derived.Shard, appliedAt, now time.Duration, settings Settings) *Leader {
	beside := derived.Of(state)
	shard := View{state.View(), beside.Bookmarks(), beside.Arrivals}
	most := shard.Limits
	limits := Limits{retry.Limits{MostGathered: most.MostGathered, MostResolved: most.MostResolved, MostFarFrames: most.MostFarFrames, FarWraps: most.FarWraps}, most.EntryBytes}
	t := &term{
		Settings: settings, shard: shard, limits: limits, skew: shard.Clock() - appliedAt,
		log: shard.Log.NewWriter(cmp.Or(limits.EntryBytes, entry.UsualBytes)), room: admit.NewWindow(now, timing.Hold), recent: newRecent(settings.RecentBytes),
		troubled: newTroubled(shard.Clock, shard.standingOf),
	}
	t.sieve = sieve{View: &t.shard, settings: &t.Settings}
	l := &Leader{term: t, sweeps: sweeps{term: t, at: now + t.skew}}
	l.keeper.resume(t, now)
	l.checks = checks{term: t, keeper: &l.keeper, glimpses: &l.glimpses}
	l.glimpses = glimpses{term: t, newest: map[frame.NwkAddr]int32{}}
	l.glimpses.try = func(now time.Duration, request *peerpb.Candidates) bool { return l.tryGlimpse(now, Nobody, request) }
	l.searches.resume(t, &l.keeper, &l.glimpses, now)
	if shard.Sealed() {
		l.seal()
	}
	return l
}

// Raise says that the cluster has taken up a level. All entries that Flush returns
// from now on are at least of that level, and there is one even if the shard is idle.
func (l *Leader) Raise(level levels.Level) {
	if level > l.level() {
		l.raisedTo = level
		l.tendRefunds()
		l.nudge()
	}
}

// Fork returns an entry that makes both feeds' offsets go on from base, or nil
// if they are past it. It must be the term's first.
func (l *Leader) Fork(base uint64) []byte {
	if base <= l.shard.ForkBase() {
		return nil
	}
	l.inFlight = append(l.inFlight, nil)
	return entry.Fork(base)
}

// Admit takes reports that lie end to end. It answers once those that it did not refuse are stored.
func (l *Leader) Admit(now time.Duration, id RequestID, reports []byte) {
	if l.shard.Sealed() {
		l.answer(Answer{To: id, Moved: true})
		return
	}
	tellTime(l, now, reports)
	if refused, count := l.checks.admit(now, reports); len(refused) == count {
		l.answer(Answer{To: id, Refused: refused})
	} else {
		invariant.Assert(!l.log.Empty(), "reports were taken, and no entry has them")
		l.waiting = append(l.waiting, Answer{To: id, Refused: refused, commandsBefore: l.commandsWritten})
	}
}

// Try checks repair's candidates in order, and delivers the first whose tag
// holds. It reports false at once if none does. Otherwise it answers when
// the outcome is stored.
func (l *Leader) Try(now time.Duration, id RequestID, request *peerpb.Candidates) bool {
	if l.shard.Sealed() {
		l.answer(Answer{To: id, Moved: true})
		return true
	}
	found := l.checks.try(now, request, anyMeter)
	if found {
		l.recoveries = append(l.recoveries, id)
	}
	return found
}

// Execute runs an encoded commandpb.Command.
func (l *Leader) Execute(id RequestID, command []byte) {
	// What follows an erasure in the log lies past its end, even if it is written before that is applied.
	l.recent.forget(commandpb.ErasedBy(command))
	l.execute(id, command)
}

// The search's groups know nothing of erasures, and keep their findings for as long as further copies come.
const groupsLast = 10 * time.Minute

// Resolve gives a held copy the verdict of the transmission that it is of, and ends its search. Unless
// the copy is the frame that the meter's leader has vouched for in Consider, its own bytes must show that.
//
// A finding of a meter that was lately erased may be from before that, so it counts only if it is vouched for. Resolve then
// returns the copy's report, once, and the caller should refer it to the meter's leader.
func (l *Leader) Resolve(number uint64, f *record.Finding, vouched []byte) (refer record.Report) {
	if len(vouched) > 0 || !l.shard.ErasedSince(f.EUI, l.shard.Clock()-groupsLast) {
		l.searches.found(number, f, vouched)
	} else if h := l.shard.Held.Get(number); h != nil && l.referred.Add(h.Report.Frame(), number, 0) {
		return h.Report
	}
	return nil
}

// isErased reports whether a finding's session has ended by an erasure. Other shards may have applied the end of that before this one.
func (l *Leader) isErased(addr frame.NwkAddr, f *record.Finding) bool {
	if !l.shard.ErasedSince(f.EUI, l.shard.Clock()-groupsLast) {
		return false
	}
	for r := range l.shard.Sessions.FindNwkAddr(addr) {
		if m := l.shard.Sessions.At(r); m.ID() == f.Session {
			return !m.Live()
		}
	}
	return true
}

// Consider is for a copy that another shard holds, and that may be from a meter
// at addr although it shows another address. It returns the copy's finding if
// that transmission is known, and otherwise the meters that may have sent it.
func (l *Leader) Consider(addr frame.NwkAddr, r record.Report) (*record.Finding, []infer.Sender) {
	layout := l.layoutOf(r)
	if layout == nil {
		return nil, nil
	}
	if f, ok := l.sibling(addr, r, 0); ok && !l.isErased(addr, &f) {
		return &f, nil
	}
	return nil, l.searches.sendersAt(addr, r, l.scopeOf(r, false), false)
}

// Warm reads what Consider will need at some addresses, so that their cache misses overlap.
func (l *Leader) Warm(addrs []frame.NwkAddr) {
	for some := range slices.Chunk(addrs, table.WarmBatch) {
		l.warmed += l.recent.warm(some)
		l.glimpses.warm(some)
	}
}

// Mend takes a glimpse at a copy for which Consider has given senders. It reports false at once unless that gives
// a frame whose tag holds. Otherwise it answers as Try does, and Consider will then know the copy.
func (l *Leader) Mend(now time.Duration, id RequestID, r record.Report, age record.Age, senders []infer.Sender) bool {
	if l.shard.Sealed() || l.Shut != nil && l.Shut() || OutlastsHold(age.WaitedS) {
		return false
	}
	request := l.glimpses.rebuildFrom([]record.Report{r}, senders)
	if request == nil {
		return false
	}
	request.Epochs = append(request.Epochs, uint32(age.Epoch))
	return l.tryGlimpse(now, id, request)
}

// tryGlimpse tries only the sender, since the search will try all meters if it fails.
func (l *Leader) tryGlimpse(now time.Duration, id RequestID, request *peerpb.Candidates) bool {
	found := l.checks.try(now, request, func(next uint32) bool { return next == l.glimpses.sendersNext })
	if found {
		l.recoveries = append(l.recoveries, id)
	}
	return found
}

// Troubled returns the meters whose frames give no readings, as api.MostTroubled does.
func (l *Leader) Troubled() []*api.TroubledMeter { return l.troubled.list() }

// Retrying reports whether kept frames need Tick to be called soon.
func (l *Leader) Retrying() bool { return l.keeper.queue.Busy() }

// RetriesBehind reports whether they have more work than one Tick may do.
func (l *Leader) RetriesBehind() bool { return l.keeper.queue.Behind() }

// UnreadKept returns how many kept frames wait in blocks that this replica cannot read.
func (l *Leader) UnreadKept() int { return l.keeper.queue.Unread() }

// Postponing reports whether some copies wait for a later Tick to be searched.
func (l *Leader) Postponing() bool { return len(l.searches.postponed) > 0 }

// InLobby counts the copies that wait there. The usual ticks suffice for them.
func (l *Leader) InLobby() int { return l.searches.lobby.count() }

// Tick does what the passing of time calls for, such as giving up on held copies.
// It is due every timing.ShardTick, and sooner while Retrying or Postponing.
func (l *Leader) Tick(now time.Duration) {
	clock := now + l.skew
	l.glimpses.run(now)
	l.passOnHearings()
	l.recent.tick(now)
	l.keeper.tick(now)
	l.searches.passOn(clock)
	l.aftermath.tick(l.term, clock, l.searches.pace())
	l.searches.giveUp(clock)
	l.sweeps.freeRows(clock)
	l.sweeps.spillCold(clock)
	l.epochs.tick(l.term, now)
	if l.log.Empty() && len(l.inFlight) == 0 && (l.shard.RescueDue(clock) || l.holdsUnnoted(clock)) {
		l.nudge()
	}
}

// holdsUnnoted reports whether copies have been waiting for a time that the log does not show. A leader that has
// restarted cannot know how old the last entry is, and would begin their wait again.
func (l *Leader) holdsUnnoted(clock time.Duration) bool {
	return l.shard.Held.Count() > 0 && clock-l.shard.Clock() >= timing.NoteHold
}

// Full returns how many entries are closed, and wait for Flush.
func (l *Leader) Full() int { return l.log.Closed() }

// Flush returns the next entry, or nil if there is none. Call it until then.
func (l *Leader) Flush(now time.Duration) []byte {
	next := l.log.Flush(l.level(), now+l.skew)
	switch {
	case next == nil:
	case l.log.Empty(): // it is the last, so all that waits is stored with it
		l.inFlight, l.waiting = append(l.inFlight, l.waiting), nil
	default:
		l.inFlight = append(l.inFlight, nil)
	}
	return next
}

// Recycle takes back an entry that the caller no longer needs.
func (l *Leader) Recycle(entry []byte) { l.log.Recycle(entry) }

// Listener returns what the shard must tell while it applies the oldest of the leader's entries under way.
func (l *Leader) Listener() effects.Listener {
	l.events.Reset()
	return &l.events
}

// Applied follows, once it has.
func (l *Leader) Applied() {
	events := &l.events
	invariant.Assert(len(l.inFlight) > 0, "a leader hears of an entry that it did not write")
	hear := (*Leader).hear
	if l.shard.Sealed() {
		hear = (*Leader).hearSealed
	}
	for batch := range slices.Chunk(events.list, table.WarmBatch) {
		l.searches.warmEvents(batch)
		for i := range batch {
			hear(l, &batch[i])
		}
	}
	l.searches.passOn(l.shard.Clock())
	l.stepBytes -= events.stepBytes
	l.keeper.unapplied -= events.keptBytes
	for _, a := range pop(&l.inFlight) {
		if l.sealedBy > 0 && a.commandsBefore >= l.sealedBy {
			a = Answer{To: a.To, Moved: true}
		}
		l.answer(a)
	}
}

func (l *Leader) hear(e *event) {
	switch e.kind {
	case eventVerified:
		l.searches.verified(e.addr, e.finding, &e.seen, e.confirmed, e.delivered)
		l.restarts.hear(e, &l.troubled)
		age := func() time.Duration { return ageAt(l.nowMs(), e.seen.heardMs) }
		if e.delivered && !l.IgnoreDrift && !l.restless.hear(e.addr, int32(e.lead), l.shard.Clock(), age) {
			l.drift.hear(int32(e.lead), age)
			l.aftermath.noteReading(int32(e.lead), l.shard.Clock())
		}
	case eventRecovered:
		if id := pop(&l.recoveries); id != Nobody {
			l.answer(Answer{To: id, Finding: e.finding.Append(nil)})
		}
	case eventHeld:
		l.searches.watch(e.held, e.addr, pop(&l.holding))
	case eventReleased:
		l.searches.released(e.held, e.addr)
	case eventExecuted:
		l.answer(Answer{To: pop(&l.commands), Result: e.result})
	default:
	}
}

func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	return first
}
