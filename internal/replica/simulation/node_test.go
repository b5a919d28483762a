package simulation

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/replica/wal"
)

// disk is a node's durable state. Its slices are never changed in place, so a copy is a backup.
type disk struct {
	records []storedRecord
	// The checkpoint, if point is not nil.
	point, state []byte
}

type storedRecord struct {
	at     consensus.Position
	data   []byte
	writer uint32
}

// node is a machine that outlives its processes.
type node struct {
	*world
	id   id
	disk disk
	// backups holds every state that the disk has had, and landmarks the
	// indexes of those around each vote and membership change.
	backups   []disk
	landmarks []int
	// bad says that the disk has lost something and the replica is not yet Trusted and whole.
	bad bool
	// process names its latest, on whichever machine.
	process uint32
	// pledge and absentee are in the machine's memory.
	pledge   []byte
	absentee consensus.Absentee
	// abodes are its other machines.
	abodes [2]abode
	// earlierRelease strips the rosters from all that it sends. It still judges its own pledge by those that it hears.
	earlierRelease bool
	// highestTerm is the highest that it ever wrote, whatever it remembers.
	highestTerm uint64

	fsync        time.Duration
	stalledUntil time.Duration
	// crawl, if not 0, replaces fsync. The node's other groups then keep the disk busy too.
	crawl                     time.Duration
	shedding, full, overgrown bool
	// starved says that all nodes know it to lack the CPU to lead.
	starved bool
	// backlogged says that the disk has no time for the machine's own files.
	backlogged bool
	// damaged says that some of those files are.
	damaged bool
	// appliedTo is the last entry that it has applied, rather than got in a snapshot, since it started.
	appliedTo uint64
	// replayTakes is the wait for each slice of a replay.
	replayTakes time.Duration
	life        *life

	takenEra uint64
}

// life is one run of a node's process. It does for its core what replica.Group does.
type life struct {
	*node
	core    *consensus.Core
	machine machine
	// unloaded is the checkpoint, until the machine has it.
	unloaded []byte

	head      consensus.Position
	unsynced  []storedRecord
	syncing   bool
	ticks     int64
	grewAt    time.Duration
	opensTerm bool // some record that waits for a sync does
	busy      bool // with a checkpoint or a snapshot
	paused    bool
	replayDue bool
	deferred  []func(*life)
	links     [maxNodes + 1]link

	leading  bool
	proposed [][]byte
	written  consensus.Promises
	gap      *consensus.Point // as last written
	config   []id             // the voters as last traced
}

func (n *node) bootstrap(members []id) {
	voters := n.placement().Voters()
	genesis := consensus.Genesis(voters, members[len(voters):]...)
	if n.restored {
		var point consensus.Point
		point, genesis = consensus.Seed(members, 1, 1)
		n.disk.point, n.disk.state = point.AppendTo(nil), n.newMachine(n.world).save()
	}
	n.disk.records = []storedRecord{{at: 1, data: genesis.AppendTo(nil)}}
}

func (n *node) status() consensus.Status {
	if n.life == nil || n.life.core == nil {
		return consensus.Status{Waiting: "down"}
	}
	return n.life.core.Status()
}

func (n *node) start() {
	if n.life != nil {
		return
	}
	n.note("start node %d", n.id)
	var stored consensus.Stored
	for _, r := range n.disk.records {
		stored.Replay(new(must(consensus.ParseRecord(r.data))), r.at)
		stored.Writer = r.writer
	}
	n.process += 2
	n.begin(stored)
}

func (n *node) begin(stored consensus.Stored) {
	l := &life{node: n, machine: n.newMachine(n.world), head: 1, grewAt: n.now}
	if k := len(n.disk.records); k > 0 {
		l.head = n.disk.records[k-1].at + 1
	}
	var p consensus.Point
	if n.disk.point != nil {
		p = must(consensus.ParsePoint(n.disk.point))
		l.unloaded = n.disk.state
	}
	n.life, n.appliedTo = l, 0
	if !n.damaged { // a host releases nothing until the machine has loaded, and can say that it is
		n.release(stored.Needs(p))
	}
	opts := consensus.Options{ID: n.id, Seed: n.Uint64(), Process: n.process, Spread: uint32(len(n.nodes)), TailBytes: 1 << 10, KeepVote: n.keepVote, Loading: l.unloaded != nil}
	opts.GivesUp, opts.Fork = func() bool { return n.givesUp }, n.fork
	opts.Absentee, opts.TakenEra = n.absentee, func(bool) uint64 { return n.takenEra }
	opts.RoundTrip, opts.Starved = func(id) time.Duration { return 0 }, func(node id) bool { return n.node(node).starved }
	if n.pledge != nil {
		opts.Pledge = new(must(consensus.ParsePledge(n.pledge)))
	}
	l.core = consensus.New(opts, l, stored, p)
	l.core.Place(n.placement(), n.preferred)
	l.later(n.upTo(consensus.TickInterval), l.tick)
}

// crash is a loss of power, which takes the machine's memory too.
func (n *node) crash() {
	n.exit()
	n.pledge, n.absentee = nil, 0
}

// exit ends the process. Only a prefix of what was not synced survives.
func (n *node) exit() {
	if l := n.life; l != nil {
		n.note("end node %d", n.id)
		n.counts.crashes++
		n.life = nil
		l.persist(n.IntN(len(l.unsynced) + 1))
	}
}

// kill is an exit that the others notice at once.
func (n *node) kill() {
	n.exit()
	for _, other := range n.nodes {
		n.after(n.weather.latency+n.upTo(5*ms), func() {
			other.do(func(l *life) {
				l.links[n.id] = link{}
				l.core.PeerGone(n.id)
			})
		})
	}
}

func (n *node) pause() {
	if n.life != nil {
		n.note("pause node %d", n.id)
		n.life.paused = true
	}
}

func (n *node) resume() {
	if l := n.life; l != nil && l.paused {
		n.note("resume node %d", n.id)
		deferred := l.deferred
		l.paused, l.deferred = false, nil
		for _, f := range deferred {
			l.do(f)
		}
	}
}

// spoil replaces the disk of a node that is down.
func (n *node) spoil(how string, d disk) {
	n.note("spoil the disk of node %d: %s", n.id, how)
	n.counts.badDisks++
	d.records = slices.Clip(d.records)
	n.disk, n.bad = d, true
}

// do runs f in the node's process, if it has one.
func (n *node) do(f func(*life)) {
	if n.life != nil {
		n.life.do(f)
	}
}

func (l *life) do(f func(*life)) {
	switch {
	case l.life != l:
	case l.paused:
		l.deferred = append(l.deferred, f)
	default:
		f(l)
		l.core.Flush()
		if !l.replayDue && l.core.Urgency() != consensus.NoReplay {
			l.replayDue = true
			l.later(l.replayTakes, func() { l.replayDue = false; l.replay() })
		}
		if l.life == l && l.core.Superseded() {
			l.replace(l.core.Empty())
		}
	}
}

// replay is a slice of it. The first loads the checkpoint.
func (l *life) replay() {
	if l.unloaded == nil {
		l.core.Replay()
		return
	}
	l.machine.load(l.unloaded)
	l.unloaded = nil
	l.core.Loaded()
}

func (l *life) later(d time.Duration, f func()) { l.after(d, func() { l.do(func(*life) { f() }) }) }

// replace starts again with no data, as after a Drop or a Force elsewhere.
func (l *life) replace(stored consensus.Stored) {
	l.core.Halt()
	l.persist(len(l.unsynced))
	l.disk.point, l.disk.state = nil, nil
	l.begin(stored)
}

func (l *life) drop() {
	l.note("drop the replica on node %d", l.id)
	l.counts.drops++
	l.core.Halt()
	tombstone := l.core.Tombstone()
	var stored consensus.Stored
	stored.Replay(&tombstone, l.Write(&tombstone))
	l.replace(stored)
}

func (l *life) tick() {
	l.later(consensus.TickInterval, l.tick)
	l.core.Shed(l.shedding)
	l.core.Slow(l.crawl > 0)
	l.core.Full(l.full)
	l.core.Damaged(l.damaged && l.unloaded == nil)
	l.core.Overgrown(l.overgrown)
	l.core.MaySkip(!l.neverSkips)
	l.ticks++
	if l.ticks%consensus.HeartbeatEvery == 0 {
		l.ping()
	}
	l.core.Bequeath(l.heir)
	l.core.Tick(l.ticks%consensus.HeartbeatEvery == 0)
	if l.bad || *trace {
		s := l.core.Status()
		l.bad = l.bad && (!s.Trusted || s.Gap)
		if !slices.Equal(s.Voters, l.config) {
			l.config = s.Voters
			l.note("node %d: %+v", l.id, s)
		}
	}
}

func (l *life) Send(to id, m consensus.Message) { l.send(l.id, to, m) }

func (l *life) Zone(node id) string { return l.zones[node] }

func (l *life) Backlogged() bool { return l.backlogged }

func (l *life) Keep(m *consensus.Pledge) {
	if m == nil {
		l.pledge = nil
	} else if l.bug != pledgeNeverRenewed || l.pledge == nil {
		l.pledge = m.AppendTo(nil)
	}
}

func (l *life) KeepAbsentee(a consensus.Absentee) { l.absentee = a }

func (l *life) Write(r *consensus.Record) consensus.Position {
	at := l.head
	l.head++
	l.noteRecord(r)
	if r.Gap != nil && r.Gap != l.gap && l.core != nil {
		l.note("node %d skips to %v", l.id, r.Gap.Applied)
		l.counts.skips++
	}
	l.gap = r.Gap
	l.unsynced = append(l.unsynced, storedRecord{at, r.AppendTo(nil), l.process})
	l.opensTerm = l.opensTerm || r.OpensTerm()
	l.sync()
	if l.bug == ackBeforeFsync {
		l.later(0, func() { l.core.Durable(at + 1) })
	}
	// A record with no entries, when nothing was promised, follows a membership change.
	voted := r.Promises != l.written
	membership := !voted && len(r.Entries) == 0 && l.core != nil && !l.busy ||
		slices.ContainsFunc(r.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 })
	l.written, l.highestTerm = r.Promises, max(l.highestTerm, r.Term)
	if voted || membership {
		l.landmarks = append(l.landmarks, len(l.backups)+len(l.unsynced)-1)
		if l.onMilestone != nil {
			l.onMilestone(l.node, membership)
		}
	}
	if membership && l.leading && len(r.Entries) > 0 {
		l.counts.changes++
	}
	if len(r.Entries) == 1 && r.Entries[0].GetType() == pb.EntryConfChange && r.Prev.Index > 0 {
		l.counts.decrees++
	}
	return at
}

func (l *life) sync() {
	if l.syncing || len(l.unsynced) == 0 && l.crawl == 0 {
		return
	}
	l.syncing = true
	n, end, opensTerm := len(l.unsynced), l.head, l.opensTerm
	l.opensTerm = false
	took := l.fsync/2 + l.upTo(l.fsync)
	if l.crawl > 0 {
		took = l.crawl - l.upTo(l.crawl/8)
	}
	var finish func()
	finish = func() {
		if l.now < l.stalledUntil {
			l.later(consensus.TickInterval, finish)
			return
		}
		l.persist(n)
		l.core.Durable(end)
		l.later(wal.Linger(took, opensTerm), func() {
			l.syncing = false
			l.sync()
		})
	}
	l.later(took, finish)
}

func (l *life) persist(n int) {
	for _, r := range l.unsynced[:n] {
		l.backups = append(l.backups, l.disk)
		l.disk.records = append(l.disk.records, r)
	}
	l.unsynced = l.unsynced[n:]
}

func (n *node) release(before consensus.Position) {
	for len(n.disk.records) > 0 && n.disk.records[0].at < before {
		n.disk.records = n.disk.records[1:]
	}
}

func (l *life) Read(at consensus.Position) (consensus.Record, error) {
	for _, records := range [][]storedRecord{l.disk.records, l.unsynced} {
		if i, ok := slices.BinarySearchFunc(records, at, func(r storedRecord, at consensus.Position) int { return int(r.at - at) }); ok {
			return consensus.ParseRecord(records[i].data)
		}
	}
	return consensus.Record{}, errors.New("no such record")
}

// save writes a checkpoint once the log so far is durable.
func (l *life) save(p consensus.Point, then func()) { l.saveState(p, l.machine.save(), then) }

func (l *life) saveState(p consensus.Point, state []byte, then func()) {
	end := l.head
	var poll func()
	poll = func() {
		if len(l.unsynced) > 0 && l.unsynced[0].at < end {
			l.later(l.fsync, poll)
			return
		}
		l.disk.point, l.disk.state = p.AppendTo(nil), state
		l.later(l.upTo(10*ms), then)
	}
	l.later(l.upTo(100*ms), poll)
}

// checkpoint saves the machine and releases the log, sparing lagging members or not.
func (l *life) checkpoint(spare bool) {
	if l.busy || l.unloaded != nil {
		return
	}
	l.busy = true
	l.core.Flush()
	grewAt := l.grewAt
	p, at, err := l.core.Checkpoint()
	if l.grewAt != grewAt {
		l.fail("a checkpoint made node %d take old entries for new, so their copies would be held afresh", l.id)
	}
	if errors.Is(err, consensus.ErrDeferring) {
		l.busy = false
		return
	} else if err != nil {
		panic(err)
	}
	release := func() {
		if wanted, ok := l.core.Retains(); ok && spare {
			at = min(at, wanted)
		}
		l.busy = false
		l.release(at)
		l.later(l.upTo(consensus.TickInterval), func() { l.core.Released(at) })
	}
	state, giveUp := l.machine.save(), l.now+5*timing.Heartbeat
	var awaitBacking func()
	awaitBacking = func() {
		switch {
		case l.neverSkips || l.core.Backed() >= p.Applied.Index:
			l.saveState(p, state, release)
		case l.now < giveUp:
			l.later(10*ms, awaitBacking)
		default:
			l.busy = false
		}
	}
	awaitBacking()
}

func (l *life) Save() {
	if l.busy || l.unloaded != nil {
		l.later(ms, l.Save)
		return
	}
	l.busy = true
	p := l.core.Point()
	l.save(p, func() {
		l.busy = false
		l.core.Saved(p)
	})
}

func (l *life) SendSnapshot(to id, offer consensus.Message) {
	report := func(ok bool) { l.later(ms, func() { l.core.SnapshotSent(to, ok) }) }
	l.after(l.upTo(200*ms), func() {
		r := l.world.node(to).life
		if r == nil || r.paused || r.busy || l.cut[l.id][to] || l.cut[to][l.id] || !r.core.Offered(l.id, &offer) {
			if r != nil {
				r.do(func(*life) {}) // it may have met a newer lineage
			}
			report(false)
			return
		}
		r.busy = true
		point, state := l.core.Point().AppendTo(nil), l.machine.save()
		whole := !l.busy && l.life == l && !l.chance(4*l.weather.lost)
		transfer, began, takes := l.upTo(time.Second), l.now, l.snapshotTakes
		var arrive func()
		arrive = func() {
			if l.now-began < l.snapshotTakes && l.life == l && r.life == r {
				l.after(200*ms, arrive)
				return
			}
			whole = whole && (l.life == l || l.now-began >= takes)
			report(whole)
			r.do(func(*life) { r.receive(must(consensus.ParsePoint(point)), state, whole) })
		}
		l.after(transfer, arrive)
	})
}

func (l *life) receive(p consensus.Point, state []byte, whole bool) {
	if !whole || !l.core.Wants(p) {
		l.busy = false
		l.core.Abandon()
		return
	}
	l.note("node %d receives a snapshot at %v", l.id, p.Applied)
	l.counts.snapshots++
	l.machine.load(state)
	l.save(p, func() {
		l.core.Installed(p)
		l.busy = false
	})
}

func (l *life) Apply(data []byte) {
	if l.unloaded != nil {
		l.fail("node %d applied an entry before it had loaded its checkpoint", l.id)
	}
	if l.leading {
		if len(l.proposed) == 0 || !bytes.Equal(l.proposed[0], data) {
			l.fail("node %d leads and applied an entry that it did not propose next", l.id)
		}
		l.proposed = l.proposed[1:]
	}
	if l.core != nil { // and not replaying at start, which the final comparison covers
		at := l.core.Point().Applied
		key, entry := [2]uint64{consensus.Lineage(l.core.Term), at.Index}, appliedEntry{at.Term, crc32.ChecksumIEEE(data)}
		if earlier, ok := l.history[key]; ok && earlier != entry {
			l.fail("diverged: node %d applied %v at index %d, and another %v", l.id, entry, at.Index, earlier)
		}
		l.history[key], l.applying, l.appliedTo = entry, at, at.Index
	}
	if l.bug == forceDropsTail && l.core != nil && consensus.Lineage(l.applying.Term) != consensus.Lineage(l.core.Term) {
		return
	}
	l.machine.apply(data)
	if l.leading {
		l.consume(l.machine, l.core.Term)
	}
}

func (l *life) Grew() { l.grewAt = l.now }

func (l *life) Lead() {
	term := l.core.Term
	l.note("node %d leads in term %d", l.id, term)
	if l.leading {
		l.fail("node %d was told to lead twice", l.id)
	}
	l.counts.terms++
	l.leading, l.proposed = true, nil
	l.machine.lead(l.now - l.grewAt)
	l.checkHoldsAcknowledged(l.machine, term, term)
}

func (l *life) Follow() {
	l.note("node %d no longer leads", l.id)
	l.leading = false
	l.machine.follow()
}

func (l *life) propose(data []byte) bool {
	ok := l.core.Propose(data)
	if ok {
		l.proposed = append(l.proposed, data)
	}
	return ok
}
