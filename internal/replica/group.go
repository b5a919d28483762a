package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// tailBytes of each group's applied log stay in memory, for a member that is only a little behind.
const tailBytes = 512 << 10

var errStopped = errors.New("the group has stopped")

// Group is this node's replica of one group. Its core and its machine run in turns,
// which never overlap: "the group's goroutine" is whichever worker gives the turn.
// Checkpoints and snapshots run beside it, and reach in through call.
type Group struct {
	id      GroupID
	host    *Host
	process loop.Process
	machine Machine
	logger  *slog.Logger
	mail    mailbox

	ctx                context.Context
	stop               context.CancelFunc
	halted             chan struct{} // closed after the last turn
	done               chan struct{}
	mayLoad, loadEnded chan struct{}
	// final is what the disk holds, once done is closed.
	final consensus.Stored
	// busy is held for as long as there is an Image, or the machine's state is being replaced.
	busy loop.Lock

	tickDue, beatDue   atomic.Bool
	forceDue, vouchDue atomic.Bool
	placement          atomic.Pointer[placement]
	heir               atomic.Uint32
	status             atomic.Pointer[Status]
	statusAt           atomic.Int64 // in awake time, so that a pause of the process expires nothing

	// needs is the oldest record that a restart would read, and retains the
	// oldest that a lagging member could use. Both are log positions.
	needs, retains  atomic.Uint64
	restated        atomic.Uint64 // bytes of the log, by the last checkpoint
	uncarried       atomic.Int64  // a number of bytes that its log since then was found to exceed
	loaded          atomic.Bool
	urgency         atomic.Int32 // a consensus.Urgency
	replayed        atomic.Bool  // a replayer is giving it a slice
	checkpointBytes atomic.Int64
	saved           atomic.Pointer[savedCheckpoint] // nil if it has no usable one
	shelves         atomic.Bool                     // see consensus.Core.Shelves
	unsound         atomic.Bool                     // see SaveAgain
	checkpointed    consensus.EntryID               // guarded by busy
	noRoomUntil     time.Duration                   // so is this

	backing backing
	lineal

	// The rest belongs to the group's goroutine.
	core *consensus.Core
	// grewAt is not in the core's ticks, which come late, in bursts, and not at all while it loads.
	grewAt time.Duration
	// spoilt says that the machine failed to load, or had nothing to load from, and has not been Reset yet.
	spoilt bool
	// loading says that the machine is not the group's to use yet.
	loading bool
	// life ends with the core, and with it the streams that serve that core.
	life      context.Context
	endLife   context.CancelFunc
	placed    *placement
	streaming map[NodeID]bool
	tasks     *loop.Group
	scratch   []byte
	letters   []letter
	jobs      []func()
}

type placement struct {
	quorum.Placement
	preferred NodeID
}

func newGroup(h *Host, id GroupID) *Group {
	g := &Group{
		id: id, host: h, process: h.cfg.Process, logger: h.cfg.Logger.With("group", id), streaming: map[NodeID]bool{},
		halted: make(chan struct{}), done: make(chan struct{}), busy: loop.NewLock(1), tasks: loop.NewGroup(h.cfg.Process),
		mayLoad: loop.NewBell(), loadEnded: make(chan struct{}), grewAt: h.lockedAt,
	}
	g.mail.slot = h.scheduler.slot(g.takeTurn)
	g.ctx, g.stop = context.WithCancel(h.ctx)
	loop.AfterFunc(g.ctx, g.process, g.mail.Wake)
	g.retains.Store(math.MaxUint64)
	g.status.Store(&Status{Waiting: "loading from disk"})
	return g
}

// Do runs f on the group's goroutine, once the group has loaded. It returns
// false if too much is waiting or the group has stopped; otherwise f will run.
func (g *Group) Do(f func()) bool { return g.mail.add(f, maxJobs) }

// call runs f on the group's goroutine and waits for it. It is not limited as Do
// is, since each of the group's few tasks makes one call at a time.
func (g *Group) call(f func()) error {
	ran := make(chan struct{})
	if !g.mail.add(func() { f(); close(ran) }, math.MaxInt) {
		return errStopped
	}
	loop.Await(g.process, ran)
	return nil
}

// Propose appends data, of 1 to MaxEntry bytes, to the log, and copies it. It
// must be called on the group's goroutine. It returns false unless the machine
// leads, while leadership is being handed over, and when too much is uncommitted.
func (g *Group) Propose(data []byte) bool { return g.core != nil && g.core.Propose(data) }

// GrewAt returns the time, on the process's clock, by which the last entry had
// reached this replica. It must be called on the group's goroutine.
func (g *Group) GrewAt() time.Duration { return g.grewAt }

// Status is at most a tick old, and always current as to who leads. Whatever keeps
// the group from its turns, it stops saying that the replica is current, or has a leader.
func (g *Group) Status() Status {
	expired := g.process.Awake()-time.Duration(g.statusAt.Load()) > timing.StatusLasts
	s := *g.status.Load()
	if expired && len(s.Voters) > 0 {
		s.Leader, s.Outgoing, s.Leading, s.Current, s.Informed, s.Ready = 0, 0, false, false, false, false
		s.Waiting = "blocked: this replica has done nothing for over a second, as when its disk takes no writes"
	}
	// A starved replica is the last to learn that it no longer leads.
	s.Outpaced = s.Outpaced || g.host.starving() && g.othersCanServe(s.Voters)
	return s
}

// othersCanServe goes by who is lost only beside another starved voter, since a starved node loses sound peers too.
func (g *Group) othersCanServe(voters []NodeID) bool {
	others := slices.DeleteFunc(slices.Clone(voters), func(id NodeID) bool { return id == g.host.cfg.ID })
	anyStarved := slices.ContainsFunc(others, g.host.isStarved)
	return slices.ContainsFunc(others, func(id NodeID) bool { return !anyStarved || !g.host.isStarved(id) && !(world{g}).Lost(id) })
}

// Place sets where the group should live, and should be called on every member.
// Leadership moves to preferred whenever
// that one is fit to lead; 0 leaves it where it is.
func (g *Group) Place(p quorum.Placement, preferred NodeID) {
	if !validMembers(p.Nodes) {
		g.logger.Error("ignoring a placement with a repeated or zero node id", "members", p.Nodes)
		return
	}
	p.Nodes = slices.Clone(p.Nodes)
	g.placement.Store(&placement{p, preferred})
	g.mail.Wake()
}

// Bequeath names the member that should lead if the preferred one is lost. It only affects timing.
func (g *Group) Bequeath(heir NodeID) { g.heir.Store(uint32(heir)) }

// Force makes a group that cannot elect a leader go on with the replicas that
// can be reached, and so lose whatever only the others hold. One survivor's call
// is enough. It does nothing to a group with a leader.
func (g *Group) Force() {
	g.forceDue.Store(true)
	g.mail.Wake()
}

// Vouch passes on an operator's word that this replica's disk has lost nothing, so that
// a majority of such replicas can elect a leader. It does nothing to a group with one.
func (g *Group) Vouch() {
	g.vouchDue.Store(true)
	g.mail.Wake()
}

func (g *Group) run(stored consensus.Stored) {
	defer close(g.done)
	checkpoint, ok := g.openCheckpoint(&stored)
	if !ok {
		g.final = stored
		_, jobs := g.mail.take(nil, nil, true)
		for _, job := range jobs {
			job()
		}
		return
	}
	if checkpoint == nil {
		g.begin(stored, consensus.Point{})
		g.mail.open()
	} else {
		g.loading = true
		g.mail.hold()
		g.begin(stored, checkpoint.point)
		g.mail.open()
		g.load(checkpoint)
	}
	g.awaitEnd()
}

func (g *Group) awaitEnd() {
	loop.Await(g.process, g.halted)
	g.status.Store(&Status{Waiting: "stopped"})
	_ = g.tasks.Wait()            // none of them fails
	loop.Await(g.process, g.busy) // for good
	g.final = g.core.Stored
}

// begin starts a core, with a new boot nonce, on a machine that is at p.
func (g *Group) begin(stored consensus.Stored, p consensus.Point) {
	g.life, g.endLife = context.WithCancel(g.ctx)
	g.placed, g.checkpointed = nil, p.Applied
	opts := consensus.Options{
		ID: g.host.cfg.ID, Seed: g.process.Uint64(), Spread: uint32(g.id), TailBytes: tailBytes, Pledge: g.pledge(), Absentee: g.absentee(), KeepVote: g.host.cfg.KeepVote,
		Process: g.host.log.Writer(),
		Explain: func(term uint64, cause consensus.Cause) { g.logger.Info("an election", "term", term, "cause", cause) },
		Loading: true, // so that nothing is applied before the machine can reach the core
	}
	opts.GivesUp, opts.RoundTrip = func() bool { return true }, g.host.cfg.RoundTrip
	opts.Starved = g.host.isStarved
	if taken := g.host.cfg.TakenEra; taken != nil {
		opts.TakenEra = func(empty bool) uint64 { return taken(g.id, empty) }
	}
	if m, ok := g.machine.(Mender); ok {
		opts.Truncated = func() bool { return !g.spoilt && m.Truncated() }
	}
	if m, ok := g.machine.(Forker); ok {
		opts.Fork = m.Fork
	}
	g.core = consensus.New(opts, world{g}, stored, p)
	g.backing.awaited.Store(nil)
	g.replayTo = g.core.Recoverable()
	if !g.loading {
		g.core.Loaded()
		g.serve(p)
	}
	g.mail.Wake()
}

// takeTurn returns false once the group has stopped.
func (g *Group) takeTurn() bool {
	stopped := g.ctx.Err() != nil
	if stopped {
		g.core.Halt()
	}
	last := stopped && !g.loading
	if last {
		defer close(g.halted)
	}
	g.letters, g.jobs = g.mail.take(g.letters, g.jobs, last)
	g.turn(g.letters, g.jobs)
	return !last
}

// turn does all that is waiting. Messages come before the tick, so that time
// spent starved of CPU is not taken for a leader's silence.
func (g *Group) turn(letters []letter, jobs []func()) {
	if p := g.placement.Load(); p != g.placed {
		g.placed = p
		g.core.Place(p.Placement, p.preferred)
	}
	g.core.Bequeath(NodeID(g.heir.Load()))
	g.core.Shed(g.host.shedding.Load())
	g.core.Relieve(g.host.relieved.Load())
	g.core.SetPrompt(g.host.prompt.Load())
	g.core.Durable(consensus.Position(g.host.log.Durable()))
	for i := range letters {
		g.core.Full(g.host.fullSince.Load() != 0)
		if l := &letters[i]; l.gone {
			g.core.PeerGone(l.from)
		} else if l.message.Kind != consensus.Skip || !g.Fosters() {
			g.core.Step(l.from, &l.message)
		}
	}
	for _, job := range jobs {
		job()
	}
	g.core.Flush()
	ticked := g.tickDue.Load()
	if ticked {
		g.tick()
	}
	// Nodes propose at the same moment. A leader that has only proposed leaves its
	// sync to the round for its peers' entries, or at worst for the first reply.
	if len(letters) > 0 || ticked || !g.core.Outnumbered() {
		g.host.syncDue.Store(true)
	}
	g.askForReplay()
	if !g.loaded.Load() {
		return
	}
	g.noteRecovery()
	if g.life.Err() == nil && g.core.Superseded() {
		g.rebuild()
	}
	if leader, leading := g.core.Leader(); ticked || leader != g.status.Load().Leader || leading != g.status.Load().Leading {
		g.publish()
	}
}

func (g *Group) tick() {
	g.tickDue.Store(false)
	if g.forceDue.Swap(false) {
		g.core.Force()
	}
	if g.vouchDue.Swap(false) {
		g.core.Vouch()
	}
	g.core.MaySkip(!g.withholds())
	if m, ok := g.machine.(Mender); ok {
		g.core.Damaged(m.Mending())
	}
	g.core.Slow(g.host.slow.Load())
	g.core.Overgrown(g.host.pace.overgrown.Load())
	g.core.Tick(g.beatDue.Swap(false))
	g.backing.to.Store(g.core.Backed())
	g.core.Released(consensus.Position(g.host.oldest.Load()))
	if at, ok := g.core.Retains(); ok {
		g.retains.Store(uint64(at))
	} else {
		g.retains.Store(math.MaxUint64)
	}
}

func (g *Group) publish() {
	if last := time.Duration(g.statusAt.Load()); last > 0 && g.process.Awake()-last > timing.StatusLasts {
		g.core.WasBlocked()
	}
	g.shelves.Store(g.core.Shelves())
	now := g.core.Status()
	was := g.status.Swap(&now)
	g.statusAt.Store(int64(g.process.Awake()))
	g.mail.urgent.Store(now.Leader == 0 || now.Leader == g.host.cfg.ID && !now.Leading)
	if now.Lineage != was.Lineage && was.Term != 0 {
		g.logger.Warn("the group was forced to go on without some members", "lineage", now.Lineage)
	}
	if now.Gap && !was.Gap {
		g.logger.Info("skipped entries so that the group can commit; a snapshot will fill the gap", "applied", now.Applied, "commit", now.Commit)
	}
	if now.Leader != was.Leader {
		g.host.pace.unsettled.Store(true)
	}
	if now.Leader != was.Leader || !slices.Equal(now.Voters, was.Voters) {
		g.logger.Debug("leader or voters changed", "leader", now.Leader, "term", now.Term, "voters", now.Voters)
	}
}

// rebuild replaces a core that a newer lineage has halted with an empty one once nothing else uses the machine.
func (g *Group) rebuild() {
	g.endLife()
	aside := g.core.Point().Applied.Index > 0 && !g.spoilt
	g.tasks.Go(func() {
		for g.Fosters() && g.ctx.Err() == nil {
			loop.Sleep(g.ctx, g.process, retryInterval)
		}
		if !g.process.Wait(g.ctx, g.busy, loop.Forever) {
			return
		}
		defer g.busy.Release()
		if aside && !g.setAsideUnlessWaived() {
			return
		}
		g.insist(g.ctx, "discard the replica's data", func() (err error) {
			stopped := g.call(func() {
				err = g.erase()
				if err == nil && g.ctx.Err() == nil {
					g.logger.Warn("discarded this replica's data; it will be rebuilt from the others")
					g.begin(g.core.Empty(), consensus.Point{})
				}
			})
			return errors.Join(stopped, err)
		})
	})
}

// world is the core's view of the host and the machine.
type world struct{ *Group }

func (w world) Apply(data []byte) {
	if w.usable() {
		w.applyTimed(data)
	}
}

func (w world) Lead() {
	if w.usable() {
		w.publish()
		w.machine.Lead()
	}
}

func (w world) Follow() {
	if !w.spoilt {
		w.machine.Follow()
	}
}

func (w world) Lost(node NodeID) bool { return w.host.cfg.Lost != nil && w.host.cfg.Lost(node) }

func (w world) Zone(node NodeID) string {
	if w.host.cfg.Zone == nil {
		return ""
	}
	return w.host.cfg.Zone(node)
}

func (w world) Grew() { w.grewAt = w.process.Now() }

func (w world) Send(to NodeID, m consensus.Message) {
	w.scratch = m.AppendTo(appendGroup(w.scratch[:0], w.id))
	switch transport := w.host.cfg.Transport; {
	case m.Kind == consensus.Append && len(m.Entries) > 0 && m.Log.Index < m.Commit:
		transport.QueueBacklog(to, w.scratch)
	case m.Kind == consensus.Heartbeat || m.Kind == consensus.HeartbeatReply:
		transport.Enclose(to, w.scratch)
	default:
		transport.Queue(to, w.scratch)
	}
}

func (w world) Write(r *consensus.Record) consensus.Position {
	return w.host.write(w.id, r, w.mail.slot)
}

func (w world) Read(at consensus.Position) (consensus.Record, error) {
	payload, err := w.host.log.Read(uint64(at))
	if err != nil {
		w.logger.Warn("cannot read a record back from the log", "error", err)
		return consensus.Record{}, fmt.Errorf("group %d: %w", w.id, err)
	}
	_, r, err := parseGrouped(payload, consensus.ParseRecord)
	return r, err
}
