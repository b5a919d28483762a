package node

import (
	"cmp"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/server/historian"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/routing"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/ledger"
)

const (
	// recentBytes over all shards remember 40 s of frames at 30,000 a second.
	recentBytes = 96 << 20
	// sparseMeters take one address in 64.
	sparseMeters = 1 << (32 - frame.PrefixBits) / 64
	// A leader declines requests while this many entries wait for the group.
	maxUnsent = 64
	// The risk budget is that of the registered meters, each sending this often,
	// of leastTraffic transmissions a second in the cluster, or of half the readings
	// being delivered, whichever is most. Stations can inflate none of them.
	readingEvery = 15 * time.Minute
	leastTraffic = 30_000
)

// shardService runs one shard's state machine and feeds, and its leader.
// Unless marked, fields belong to the group's goroutine.
type shardService struct {
	*hosted
	readings, verdicts, kept *feed.Feed // safe for concurrent use
	// generation changes whenever the feeds are emptied, which ends their streams.
	generation     atomic.Uint64
	summary        atomic.Pointer[summary]
	lostBefore     atomic.Uint64 // no replica has the readings before this position, though they are needed
	keptLostBefore atomic.Uint64 // the same for the kept frames

	tables    *ledger.Ledger // also used by the one image
	state     *shard.State
	lessons   *historian.Queue // safe for concurrent use
	appliedAt time.Duration
	budget    *verify.Budget
	reported  verify.Totals

	leader     *shard.Leader
	order      *registry.Order
	keptIndex  *shard.KeptIndex
	unanswered map[shard.RequestID]routing.Request
	lastID     shard.RequestID
	unsent     [][]byte        // entries that the group has yet to take
	sentAt     []time.Duration // of each entry that is not applied
	diskFull   bool
}

// summary is what other goroutines may know of the state. It is up to a
// fraction of a second old.
type summary struct {
	at        time.Duration
	delivered uint64
	totals    *api.ShardTotals
	lags      []*api.ConsumerLag
	worst     []*api.MeterTrouble
	needed    uint64 // it never falls, and may be ahead of the state
	current   bool
	prefixes  repair.Prefixes
	kept      shard.Kept
	droppedAt time.Duration // when its leader last had no room for a frame
}

func newShardService(h *hosted) *shardService {
	n := h.node
	dir, on := n.feedDir(h.number), feed.Options{FS: n.FS, Process: n.Process, Gate: n.host.Gate(), SegmentBlocks: n.FeedSegmentBlocks}
	s := &shardService{hosted: h, kept: feed.New(filepath.Join(dir, "kept"), on)}
	on.Packs, on.Packing = n.raised, shard.KeyedReadings{Packing: shard.ReadingPacking}
	s.readings = feed.New(filepath.Join(dir, "readings"), on)
	on.Packing = n.keyedVerdicts()
	s.verdicts = feed.New(filepath.Join(dir, "verdicts"), on)
	s.lessons = historian.NewQueue(func(visit func(*shard.State)) bool { return h.group.Do(func() { visit(s.state) }) })
	s.state, s.tables = s.newState(), ledger.New(n.FS, n.tablesDir(h.number))
	s.budget = verify.NewBudget(h.node.now(), 0)
	s.summary.Store(&summary{})
	return s
}

func (s *shardService) newState() *shard.State {
	state := shard.New(s.node.format, s.readings, s.verdicts)
	state.KeepIn(s.kept)
	state.SetLearner(s.lessons)
	state.SetArrivals(s.node.searcher.cfg.Arrivals)
	return state
}

// summarize refreshes the summary, and what else changes slowly.
func (s *shardService) summarize() {
	n := s.node
	now := &summary{at: n.now(), delivered: s.readings.End(), totals: s.state.Totals(), lags: s.state.Lags(), needed: s.state.Needed(), prefixes: s.state.Prefixes()}
	now.needed, now.current = max(now.needed, s.summary.Load().needed), s.group.Status().Current
	// A node that has just begun to lead may be counting from before a replay.
	var delivering float64
	if was := s.summary.Load(); s.leading && now.at > was.at {
		delivering = float64(now.delivered-was.delivered) / (now.at - was.at).Seconds()
	}
	rate := 0.0 // only the leader's budget fills, so that replicas do not triple it
	if s.leader != nil {
		now.worst, s.leader.MaxHeld = s.leader.Worst(), maxHeld(n.layout.get(), n.format, waitingRoom(n.Memory))
		rate = max(float64(now.totals.Sessions)/readingEvery.Seconds(), leastTraffic/float64(n.shards), delivering/2)
		s.order.Forget(n.ticketClock())
		s.diskFull = n.diskFullFor(*s.members.Load())
	}
	s.summarizeKept(now)
	s.summary.Store(now)
	s.budget.SetRate(n.now(), rate)
	totals := s.budget.Totals()
	n.risk.add(totals.FailedTrials-s.reported.FailedTrials, totals.Risk-s.reported.Risk)
	n.metrics.PlainTrialsFailed(int(totals.PlainFailedTrials - s.reported.PlainFailedTrials))
	s.reported = totals
}

func (s *shardService) Apply(entry []byte) {
	events, err := s.state.Apply(entry)
	if err != nil {
		panic(fmt.Sprintf("shard %d: %v", s.number, err))
	}
	s.renumber()
	s.readings.Publish()
	s.verdicts.Publish()
	s.kept.Publish()
	s.appliedAt = s.node.now()
	if s.leader != nil {
		s.sentAt = s.sentAt[1:]
		s.leader.Applied(events)
		s.carryOut(s.leader.Output())
	}
}

// Backlogged implements replica.Backlogger.
func (s *shardService) Backlogged() bool {
	return s.readings.Backlogged() || s.verdicts.Backlogged() || s.kept.Backlogged()
}

func (s *shardService) Lead() {
	n := s.node
	// The shard's clock runs on from when the last entry arrived. Counted from when
	// it was applied, every held copy would wait out the election twice.
	s.leader = shard.NewLeader(s.state, min(s.appliedAt, n.now()-s.group.Quiet()), n.now(), shard.Settings{
		Budget: s.budget, MaxHeld: maxHeld(n.layout.get(), n.format, waitingRoom(n.Memory)), RecentBytes: cmp.Or(n.RecentBytes, recentBytes) / n.shards,
		SparseBelow: sparseMeters / uint64(n.shards), Noise: n.pool.NoiseTest(),
		Models: n.historian.Models, Pressed: n.pool.Pressed,
		KeepSettings: s.keepSettings(),
	})
	s.order, s.keptIndex, s.unanswered = registry.NewOrder(n.ID, n.ticketClock()), new(shard.KeptIndex), map[shard.RequestID]routing.Request{}
	s.carryOut(s.leader.Output())
	s.proposeFork()
	s.summarize()
	s.lead()
}

func (s *shardService) Follow() {
	s.follow()
	for _, r := range inOrderOfKeys(s.unanswered) {
		r.Decline()
	}
	s.leader, s.order, s.keptIndex, s.unanswered, s.unsent, s.sentAt = nil, nil, nil, nil, nil, nil
}

func (s *shardService) serve(r routing.Request) {
	if s.node.raised() {
		s.leader.Raise()
	}
	now := s.node.now()
	// A report that is taken while commits are late might be resolved too late.
	behind := len(s.sentAt) > 0 && now-s.sentAt[0] > timing.CommitWait
	switch {
	case r.Kind == routing.Store && s.diskFull:
		r.Reply(routing.EncodeOutcome(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_DISK_FULL}))
	case r.Kind == routing.Store && behind:
		r.Reply(routing.EncodeOutcome(intake.Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE}))
	case len(s.unsent)+s.leader.Full() > maxUnsent:
		r.Decline()
	case r.Kind == routing.Store:
		s.leader.Admit(now, s.await(r), r.Body)
	case r.Kind == routing.Try:
		s.try(now, r)
	case r.Kind == routing.Resolve:
		s.resolve(r)
	case r.Kind == routing.Refer:
		s.consider(r)
	case r.Kind == routing.Execute:
		if refusal := s.order.Admit(s.node.ticketClock(), r.Body); refusal != nil {
			r.Reply(control.Encode(refusal))
			return
		}
		s.leader.Execute(s.await(r), r.Body)
	default:
		r.Decline()
	}
}

// await names a request that the leader is to answer.
func (s *shardService) await(r routing.Request) shard.RequestID {
	s.lastID++
	s.unanswered[s.lastID] = r
	return s.lastID
}

func (s *shardService) answer(a shard.Answer) {
	r := s.unanswered[a.To]
	delete(s.unanswered, a.To)
	switch r.Kind {
	case routing.Store:
		r.Reply(routing.EncodeOutcome(intake.Outcome{Some: a.Refused}))
	case routing.Execute:
		r.Reply(routing.EncodeResult(a.Result))
	default:
		r.Reply(a.Finding)
	}
}

func (s *shardService) carryOut(out *shard.Output) {
	n := s.node
	for _, a := range out.Answers {
		s.answer(a)
	}
	for _, suspect := range out.Suspects {
		n.pool.Add(&search.Copy{Shard: s.number, Number: suspect.Number, Report: suspect.Report, Origin: n.ID, Suspect: suspect})
	}
	for _, wait := range out.Waits {
		n.metrics.Resolved(wait)
	}
	if retry, index := out.Retry, s.keptIndex; retry != nil {
		n.Process.Go(func() { s.gatherKept(index, retry) })
	}
}

func (s *shardService) try(now time.Duration, r routing.Request) {
	candidates := control.CandidatesFromVTPool()
	defer candidates.ReturnToVTPool()
	id := s.await(r)
	if candidates.UnmarshalVT(r.Body) != nil || !s.leader.Try(now, id, candidates) {
		s.answer(shard.Answer{To: id})
	}
}

func (s *shardService) resolve(r routing.Request) {
	var resolution control.Resolution
	if resolution.UnmarshalVT(r.Body) == nil {
		if finding, err := shard.ParseFinding(resolution.Finding); err == nil {
			for _, number := range resolution.Held {
				s.leader.Resolve(number, &finding)
			}
		}
	}
	r.Reply(nil)
}

func (s *shardService) flush() bool {
	now := s.node.now()
	s.leader.Tick(now)
	s.carryOut(s.leader.Output())
	for entry := s.leader.Flush(now); entry != nil; entry = s.leader.Flush(now) {
		s.unsent, s.sentAt = append(s.unsent, entry), append(s.sentAt, now)
	}
	for len(s.unsent) > 0 && s.group.Propose(s.unsent[0]) {
		s.leader.Recycle(s.unsent[0])
		s.unsent[0], s.unsent = nil, s.unsent[1:]
	}
	return len(s.sentAt) > 0 || s.leader.Retrying() || s.leader.Postponing()
}
