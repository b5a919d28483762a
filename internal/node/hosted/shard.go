package hosted

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/verify"
)

const (
	// recentBytes over all shards remember over 30 s of frames at 30,000 a second.
	recentBytes = 96 << 20
	// sparseMeters take one address in 64.
	sparseMeters = 1 << (32 - frame.PrefixBits) / 64
	// Kept frames may take retryRate tag trials a second in the cluster, or
	// leastRetryRate in each shard. That is about a core of each node.
	retryRate, leastRetryRate = 3e6, 6e4
	// A node that is short of CPU gives them one part in strainedRetries. Reports that it refused for their
	// sake would come back late, and those of a busy meter would then be kept too.
	strainedRetries = 4
)

// Shard runs one shard's state machine and feeds, and its leader.
// Unless marked, fields belong to the group's goroutine.
type Shard struct {
	*Group
	Readings, Verdicts, kept *feed.Feed // safe for concurrent use
	// runningSince is when this process first applied an entry after one had come from a leader, or 0.
	runningSince time.Duration
	// generation changes whenever the feeds are emptied, which ends their streams.
	generation atomic.Uint64
	summary    atomic.Pointer[summary]
	erased     atomic.Pointer[erased.List]
	labels     atomic.Value // a shard.Labeller
	mender     *mender
	SecondPass SecondPass
	children   atomic.Pointer[[]uint32] // see Children
	retired    atomic.Bool              // from the predictor, once it is sealed
	unpruned   atomic.Bool              // see Unpruned

	// The one image uses these too. They write through copier, which borrows the node's spare room.
	tables *tablefile.File
	archives
	copier *vfs.Borrower
	reads  vfs.Reads // of its archives
	purges uint64    // erased.List.Purges, as of the tables' file

	state     *shard.State
	lessons   *predictor.Link // safe for concurrent use
	appliedAt time.Duration
	inherited time.Duration // see noteInherited
	ages      ages
	budget    *verify.Budget
	income    income
	reported  verify.Totals

	term   *term // nil unless it leads
	riders riders
}

func newShard(h *Group) *Shard {
	env := h.env
	dir, on := env.feedDir(h.number), feed.Options{FS: env.FS, Process: env.Process, Gate: env.Host.Gate(), SegmentBlocks: env.FeedSegmentBlocks, Unpacked: env.unpacked, Spare: env.Spare}
	s := &Shard{Group: h}
	s.SecondPass.s, s.SecondPass.reading = s, loop.NewLock(1)
	on.Needed = func() uint64 { return s.state.Kept().First }
	on.Packing = feed.Unpadded{}
	s.kept = feed.New(filepath.Join(dir, "kept"), on)
	on.Needed = func() uint64 { return s.state.Needed() }
	on.Packing = pack.KeyedReadings{Packing: pack.ReadingPacking}
	on.Hurried = func() bool { return env.Strained() && !env.disk.Load().Filling }
	on.Retained = func() (from, asked uint64) { return s.unexpired().Readings, s.copiedRoom().readings }
	s.Readings = feed.New(filepath.Join(dir, "readings"), on)
	on.Packing, on.Needed = pack.KeyedVerdicts{Packing: pack.VerdictPacking, Format: env.Format}, nil
	on.Retained = func() (from, asked uint64) { return s.unexpired().Verdicts, s.copiedRoom().verdicts }
	s.Verdicts = feed.New(filepath.Join(dir, "verdicts"), on)
	s.lessons = predictor.NewLink(s.Visit)
	s.copier = env.spare.NewBorrower()
	timed := vfs.Timed{FS: s.copier, Process: env.Process, Reads: &s.reads}
	s.tables, s.archives = tablefile.New(s.copier, env.tablesDir(h.number)), newArchives(timed, env.Dir, h.number)
	s.tables.Keys = env.Keys
	s.tables.Filling = func() bool { return env.disk.Load().Filling }
	s.state = s.newState()
	s.budget = verify.NewBudget(h.env.Process.Now(), 0)
	s.budget.Open(env.firstShards())
	s.summary.Store(&summary{})
	s.showErasures()
	s.mender = newMender(s)
	return s
}

func (s *Shard) newState() *shard.State {
	state := shard.New(s.env.Format, s.Readings, s.Verdicts)
	state.SetLimits(s.env.Limits)
	return s.attach(state)
}

func (s *Shard) attach(state *shard.State) *shard.State {
	state.SetWorkers(s.env.sideBySide)
	state.KeepIn(s.kept)
	state.ArchiveInto(s.tombstones)
	shard.ChillInto(state, s.cold)
	derived.Of(state).SetLearner(s.lessons.NewLearner())
	derived.Of(state).Arrivals = s.env.Arrivals
	derived.Of(state).Setbacks = &s.trend.Setbacks
	return state
}

// Apply implements replica.Machine.
func (s *Shard) Apply(entry []byte) {
	var err error
	before := s.state.Clock()
	if s.term != nil {
		if s.term.splitting {
			s.Replica.Announce()
		}
		err = s.state.Apply(entry, s.term.leader.Listener())
	} else {
		err = s.state.Follow(entry)
	}
	if err != nil {
		if err = fmt.Errorf("shard %d cannot go on, and its files are left as they are: %w", s.number, err); s.env.Exit != nil {
			s.env.Exit(err)
		}
		panic(err)
	}
	s.renumber()
	s.Readings.Publish()
	s.Verdicts.Publish()
	s.kept.Publish()
	s.appliedAt = s.env.Process.Now()
	if s.runningSince == 0 && s.Replica.GrewAt() > s.env.openedAt {
		s.runningSince = s.appliedAt
	}
	s.noteInherited()
	s.noteAges()
	s.endSegments(before)
	s.inspect(entry)
	s.beget()
	s.env.Applied(s.number)
	if s.term != nil {
		s.listConsumers()
		s.term.applied()
		s.SecondPass.count()
	}
}

// Backlogged implements replica.Backlogger.
func (s *Shard) Backlogged() bool {
	return s.Readings.Backlogged() || s.Verdicts.Backlogged() || s.kept.Backlogged()
}

// Lead implements replica.Machine.
func (s *Shard) Lead() {
	env, index, part := s.env, new(retry.Index), s.env.clusterPart(s.number)
	// The shard's clock runs on from when the last entry arrived. Counted from when
	// it was applied, every held copy would wait out the election twice.
	now := env.Process.Now()
	s.budget.SetPart(s.oneIn())
	leading := leader.New(s.state, min(s.appliedAt, s.Replica.GrewAt()), now, leader.Settings{
		Budget: s.budget, MaxHeld: env.maxHeld(), RecentBytes: int(float64(cmp.Or(env.RecentBytes, recentBytes)) * part),
		SparseBelow: uint64(sparseMeters * part), Noise: env.Pool.NoiseTest(), Earshot: env.Pool.Earshot(),
		Models: env.Predictor.Models, FleetKey: env.FleetKey, Pace: env.Pool.Pace, LookUp: env.Pool.LookUps(s.number), Sweeping: env.Sweeping, UnixMs: func() int64 { return env.Process.Wall().UnixMilli() },
		SecondLatestMs: env.Router.SecondLatestUnixMs, RunningSince: cmp.Or(s.runningSince, now),
		AgreedMs: env.Router.AgreedUnixMs, LatestEpoch: env.epoch.latest, Hampered: func() bool { return env.Router.Hampered() || env.Pool.MissedStrays() },
		KeepSettings: leader.KeepSettings{
			KeptRoom:      env.keptRoom(),
			LostHistories: func() int { return len(env.Layout.Get().Histories) },
			Shut:          func() bool { return topology.Shut(env.Layout.Get(), s.number) },
			Lengths:       func() frame.Lengths { return topology.Lengths(env.Layout.Get()) },
			InFleet:       func(addr frame.DevAddr) bool { return env.fleet.all.Load().covers(addr) },
		},
	})
	s.term = &term{env: env, number: s.number, group: s.Replica, leader: leading, retryRate: retryRate * part, riders: &s.riders, inquire: s.newInquirer().inquire}
	s.term.gather = func(round *retry.Round) { env.Process.Go(func() { s.gatherKept(index, round) }) }
	s.term.sealed = func() bool { return s.state.Children() != nil }
	s.term.awaitsHold = func(base uint64) bool { return shard.AwaitsSealedHold(s.state, base) }
	s.term.noteWait = s.waitNoter()
	s.term.begin()
	s.SecondPass.count()
	s.summarize()
	s.lead()
}

// Follow implements replica.Machine.
func (s *Shard) Follow() {
	s.follow()
	s.term.end()
	s.term = nil
	s.SecondPass.count()
}

func (s *Shard) serve(r routing.Request) { s.term.serve(r) }
func (s *Shard) flush() bool             { return s.term.flush() }

func (s *Shard) closeFeeds() {
	s.Readings.Close()
	s.Verdicts.Close()
	s.kept.Close()
}

// Generation changes whenever the feeds are emptied.
func (s *Shard) Generation() uint64 { return s.generation.Load() }

// Visit has the group's goroutine run read, and reports false if it is too busy to.
func (s *Shard) Visit(read func(*shard.State)) bool { return s.Replica.Do(func() { read(s.state) }) }

// renumber gives the feeds the state's forks and erasures, and must come before they show its records.
func (s *Shard) renumber() {
	s.showErasures()
	if readings, verdicts := s.state.Forks(); readings.Last() != s.Readings.Numbered().Forks().Last() {
		s.Readings.Renumber(readings)
		s.Verdicts.Renumber(verdicts)
	}
}

func (s *Shard) gatherKept(index *retry.Index, round *retry.Round) {
	reader := s.kept.NewReader()
	err := index.Gather(round, func(offset uint64) (iter.Seq2[uint64, []byte], error) {
		run, err := reader.Read(offset)
		return run.All(), err
	}, s.mender.kept.lostBefore.Load())
	// The leader asks again. Frames that expired meanwhile are no fault, and damage is mended.
	s.env.Logger.Debug("read kept frames", "shard", s.number, "error", err)
}
