package hosted

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/verify"
)

// summary is what other goroutines may know of the state. It is up to a
// fraction of a second old.
type summary struct {
	// forgetErasures is the command that its leader should give, or nil.
	forgetErasures   *commandpb.Command
	censusOwed       uint64 // see shard.CensusOwed
	troublesOutdated bool
	hearingsUnpassed bool

	at          time.Duration
	delivered   uint64
	totals      *api.ShardTotals
	lags        []*api.ConsumerLag
	worst       []*api.MeterTrouble
	troubled    []*api.TroubledMeter
	looks       []*api.PayloadLooks
	needed      uint64 // it never falls, and may be ahead of the state
	hold        seenHold
	current     bool
	led         bool          // by this node
	commitWait  time.Duration // see term.commitWait
	prefixes    record.Prefixes
	bytesToCome uint64 // see shard.BytesToCome
	addedBytes  uint64 // see shard.AddedBytes
	// overdue is the last survey of the silent meters, and surveying the next.
	overdue, surveying *stats.Overdue
	kept               kept.Summary
	keptUnread         int       // those of them that its leader cannot read
	deletable          positions // the history before these has passed its age
	// clockUnsaved says that records would expire later if the shard were restarted now.
	clockUnsaved bool
}

// importLingers outlasts the pauses of an import, and the shrinking of the tables after it.
const importLingers = 3 * time.Second

// showsImport tells an import from everyday joins, and from a replica that loads or catches up.
func (now *summary) showsImport(was *summary) bool {
	const many = 256
	return was.current && now.current && now.totals.GetSessions() > was.totals.GetSessions()+many
}

// Importing reports whether meters are being registered in bulk.
func (set *Set) Importing() bool {
	return set.env.Process.Now() < time.Duration(set.env.importingUntil.Load())
}

// listConsumers puts a change of the names into the summary before it is answered, since the operator's next command may list them.
func (s *Shard) listConsumers() {
	if was := s.summary.Load(); shard.CountConsumers(s.state) != len(was.lags) {
		now := *was
		now.lags = s.state.Lags()
		s.summary.Store(&now)
	}
}

// summarize refreshes the summary, and what else changes slowly.
func (s *Shard) summarize() {
	env := s.env
	now := &summary{at: env.Process.Now(), delivered: s.Readings.End(), totals: s.state.Totals(), lags: s.state.Lags(), needed: s.state.Needed(), prefixes: s.state.Prefixes()}
	now.needed, now.current = max(now.needed, s.summary.Load().needed), s.Replica.Status().Current
	// A node that has just begun to lead may be counting from before a replay.
	was, delivered := s.summary.Load(), uint64(0)
	if s.leading && was.current && now.delivered > was.delivered {
		delivered = now.delivered - was.delivered
	}
	// Shards' seconds begin at different surveys. If all shrank their tables at once, the old arrays would
	// be counted beside the new ones, and the node would take that much more memory.
	phase := time.Duration(s.number) * diskEvery
	newSecond := (now.at+phase)/time.Second != (s.summary.Load().at+phase)/time.Second
	rate := 0.0 // only the leader's budget fills, so that replicas do not triple it
	if s.term != nil {
		now.troubled, s.term.leader.MaxHeld = was.troubled, env.maxHeld()
		if newSecond {
			now.troubled = s.term.leader.Troubled()
		}
		rate = s.income.rate(s.oneIn(), shard.Meters(s.state), delivered, now.at-was.at)
		now.commitWait = s.term.commitWait(now.at)
		s.term.order.Forget(env.ticketClock())
		s.term.diskFull = env.diskFullFor(*s.members.Load())
	}
	switch now.worst, now.led = was.worst, s.term != nil; {
	case now.led && (newSecond || !was.led):
		now.worst = shard.Worst(s.state)
	case newSecond:
		now.worst = shard.StandByForWorst(s.state)
	}
	if newSecond {
		s.state.ShrinkToFit()
	}
	if now.showsImport(s.summary.Load()) {
		env.importingUntil.Store(int64(now.at + importLingers))
	}
	now.totals.Behind, now.bytesToCome = !now.current, shard.BytesToCome(s.state)
	now.addedBytes = shard.AddedBytes(s.state)
	now.looks, now.totals.AppKeyChanges = derived.Of(s.state).PayloadLooks(), s.state.AppKeyChanges()
	env.pauses.recent(env.Process) // so that a pause is noticed when it ends
	s.summarizeKept(now)
	s.summarizeOverdue(now)
	s.expire(now)
	now.forgetErasures, now.censusOwed = s.spentErasures(now), shard.CensusOwed(s.state)
	now.troublesOutdated, now.hearingsUnpassed = shard.AnyTroubleOutdated(s.state), shard.AnyHearingUnpassed(s.state)
	now.hold = was.hold.next(shard.HoldOf(s.state), topology.Shut(s.env.Layout.Get(), s.number), now.at)
	s.summary.Store(now)
	s.budget.SetPart(s.oneIn())
	s.budget.Earn(env.Process.Now(), rate, earnsFor)
	totals := s.budget.Totals()
	env.risk.add(totals.FailedTrials-s.reported.FailedTrials, totals.Risk-s.reported.Risk)
	env.micTrials.Add(totals.PlainFailedTrials - s.reported.PlainFailedTrials)
	env.repairs.add(totals, s.reported)
	env.proved.Add(totals.Proved - s.reported.Proved)
	env.unproved.Add(totals.Unproved - s.reported.Unproved)
	s.reported = totals
}

// summarizeKept fills in a new summary, and tells the leader its room.
func (s *Shard) summarizeKept(now *summary) {
	room := s.env.keptRoom()
	now.kept = s.state.Kept()
	now.totals.KeptOldestS, now.totals.KeptRoomUsed = now.kept.Oldest.Seconds(), float64(now.kept.Claimed())/float64(room)
	now.totals.KeptExpiring = now.kept.Expiry.Expiring
	if s.term != nil {
		s.term.leader.KeptRoom, now.keptUnread = room, s.term.leader.UnreadKept()
	}
}

// summarizeOverdue goes round the meters with an interval, in about 15 s for a fleet of 27M.
func (s *Shard) summarizeOverdue(now *summary) {
	was := s.summary.Load()
	now.overdue, now.surveying = was.overdue, was.surveying
	// A survey from before a replay or a split is of other meters' silences, so a new one is made at once.
	outdated := now.overdue == nil || now.current && !was.current || now.totals.Sessions == 0
	if now.surveying == nil || outdated {
		now.surveying = stats.NewOverdue(nil, s.env.Process.Wall().UnixMilli())
	}
	done := s.state.SurveyOverdue(now.surveying)
	for outdated && !done {
		done = s.state.SurveyOverdue(now.surveying)
	}
	if done {
		now.overdue, now.surveying = now.surveying, nil
	}
	now.overdue.AddTo(now.totals)
}

// Worst returns its worst-served meters.
func (s *Shard) Worst() []*api.MeterTrouble { return s.summary.Load().worst }

// Troubled returns the meters whose frames give no readings, if it leads.
func (s *Shard) Troubled() []*api.TroubledMeter { return s.summary.Load().troubled }

// Disk returns the last measurement.
func (set *Set) Disk() *space.Disk { return set.env.disk.Load() }

// Risk returns the failed tag trials of this node's leaders, and the wrong deliveries to be expected of them.
func (set *Set) Risk() (trials uint64, risk float64) { return set.env.risk.add(0, 0) }

// FailedMICTrials counts the failed checks of plain frames, whose risk is LoRaWAN's own and is stated apart.
func (set *Set) FailedMICTrials() uint64 { return set.env.micTrials.Load() }

// RepairTrials returns the trials that this node's leaders have earned for repairing plain frames, have expected to lose, and have been charged.
func (set *Set) RepairTrials() (earned, expected, charged float64) {
	return set.env.repairs.add(verify.Totals{}, verify.Totals{})
}

// ConformantRepairs returns how many of those this node's leaders have proved, and how many they have given up.
func (set *Set) ConformantRepairs() (proved, unproved uint64) {
	return set.env.proved.Load(), set.env.unproved.Load()
}

// Prefixes has a bit for each address prefix in this node's shards.
func (set *Set) Prefixes() []byte {
	if own := set.env.fleet.own.Load(); own != nil {
		return own[:]
	}
	return nil
}

// Sessions counts those of all the replicas here.
func (set *Set) Sessions() (sessions uint64) {
	for _, s := range set.Shards() {
		sessions += s.summary.Load().totals.GetSessions()
	}
	return sessions
}

// BytesToCome returns the memory that the registered meters have yet to take here.
func (set *Set) BytesToCome() (bytes uint64) {
	for _, s := range set.Shards() {
		bytes += s.summary.Load().bytesToCome
	}
	return bytes
}

// WaitingBytes returns a bound on the memory of the copies that wait here now.
func (set *Set) WaitingBytes() int {
	bytes := set.env.Pool.Bytes()
	for _, s := range set.Shards() {
		bytes += int(s.summary.Load().totals.GetHeld()) * space.HeldBytes(topology.LongestFormat(set.env.Layout.Get()))
	}
	return bytes
}
