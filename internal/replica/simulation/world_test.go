package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/replica/consensus"
)

var (
	trace         = flag.Bool("trace", false, "print every fault and change of state")
	traceMessages = flag.Bool("messages", false, "with -trace, print every message too")
)

type id = consensus.NodeID

const (
	ms = time.Millisecond
	// A group moves among two more nodes than its size.
	trioNodes, maxNodes = quorum.MinSize + 2, quorum.MaxSize + 2
)

// voteTimes are how long an absent voter keeps its vote: the least, at which runs of a few seconds meet demotions, and the usual.
var voteTimes = [2]time.Duration{timing.DemoteSilent, timing.PledgesLast}

// plantedBug is a mistake that the simulation must notice.
type plantedBug int

const (
	noBug plantedBug = iota
	ackBeforeFsync
	voteBeforeCatchingUp
	forceDropsTail
	pledgeNeverRenewed
	vouchForBadDisk
	rostersNameNobody
	gapUntold
	skipTooFar
)

type event struct {
	at  time.Duration
	seq int
	run func()
}

type agenda []event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].seq < a[j].seq
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

// weather is how badly the network treats each message.
type weather struct {
	latency              time.Duration
	lost, repeated, late float64
}

// world is one group, its nodes, its network and its clients.
type world struct {
	*rand.Rand
	now    time.Duration
	agenda agenda
	seq    int

	newMachine func(*world) machine
	bug        plantedBug
	keepVote   time.Duration
	// restored says that the group begins in a lineage, as one from a backup does.
	restored bool
	zones    [maxNodes + 1]string
	// neverSkips says that no replica may skip entries, and snapshotTakes is the least time for a snapshot.
	neverSkips      bool
	snapshotTakes   time.Duration
	weather         weather
	nodes           []*node
	cut             [maxNodes + 1][maxNodes + 1]bool
	members         []id
	size, badDisks  int // the voters that it should have, and the disks that may be bad at once
	preferred, heir id
	// fork, if set, is each replica's Options.Fork.
	fork func(lineage uint64) []byte
	// onMilestone hears of each vote, election and membership change as it is written.
	onMilestone func(n *node, membership bool)
	// intercept sees each message, and says whether to take it off the network.
	intercept func(from, to id, m consensus.Message) bool

	clients
	ancestry
	// history and leaders hold what every replica must agree on.
	history map[[2]uint64]appliedEntry // by lineage and index
	leaders map[uint64]uint64          // the boot that led, by term
	forced  bool                       // so acknowledged writes that a survivor lacks may be lost
	givesUp bool                       // no lost disk returns after a Force
	vouched bool                       // so no more disks may go bad
	digest  uint32                     // of every message sent
	counts  counts
}

type appliedEntry struct {
	term uint64
	crc  uint32
}

// counts shows that runs reach the states they are meant to.
type counts struct {
	acks, terms, crashes, badDisks, snapshots, drops, changes, forces, decrees, moves, skips int
	// Of the acknowledgements from before a Force, those that it had to keep, and the others.
	inherited, forfeited int
	// digests adds up those of the runs. If a change leaves it alone, it has changed no message.
	digests uint32
}

func (c *counts) add(o counts) {
	*c = counts{
		c.acks + o.acks, c.terms + o.terms, c.crashes + o.crashes, c.badDisks + o.badDisks,
		c.snapshots + o.snapshots, c.drops + o.drops, c.changes + o.changes, c.forces + o.forces, c.decrees + o.decrees, c.moves + o.moves, c.skips + o.skips,
		c.inherited + o.inherited, c.forfeited + o.forfeited, c.digests + o.digests,
	}
}

// violation is the panic that ends a run.
type violation string

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) note(format string, args ...any) {
	if *trace {
		fmt.Printf("%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func newWorld(seed uint64, newMachine func(*world) machine) *world {
	return &world{
		Rand: rand.New(rand.NewPCG(seed, 1)), newMachine: newMachine, weather: weather{latency: ms}, keepVote: voteTimes[0], size: quorum.MinSize, badDisks: 1,
		history: map[[2]uint64]appliedEntry{}, leaders: map[uint64]uint64{},
		ancestry: ancestry{map[consensus.EntryID]consensus.EntryID{}, map[uint64]map[consensus.EntryID]bool{}},
	}
}

// play runs a script on a new group, lets it recover, and returns what went wrong.
func (w *world) play(nodes int, members []id, script func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			if _, ours := p.(violation); !ours {
				p = fmt.Sprintf("panic: %v\n%s", p, debug.Stack())
			}
			err = fmt.Errorf("at %v: %v\n%s", w.now, p, w.describe())
		}
	}()
	w.members = members
	for i := range nodes {
		n := &node{world: w, id: id(i + 1), fsync: 2 * ms}
		if slices.Contains(members, n.id) {
			n.bootstrap(members)
		}
		w.nodes = append(w.nodes, n)
	}
	w.start(w.nodes...)
	w.startClients()
	script()
	w.recoverAndCheck()
	return nil
}

func (w *world) describe() string {
	var b strings.Builder
	fmt.Fprintf(&b, "placed on %v, preferring %d\n", w.members, w.preferred)
	for _, n := range w.nodes {
		fmt.Fprintf(&b, "node %d: bad disk %t, %+v\n", n.id, n.bad, n.status())
	}
	return b.String()
}

func (w *world) node(i id) *node { return w.nodes[i-1] }

func (w *world) anyNode() *node { return w.nodes[w.IntN(len(w.nodes))] }

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d) + 1)) }

func (w *world) after(d time.Duration, run func()) {
	const tooMany = 500_000 // many times what a run needs
	w.seq++
	if w.seq > tooMany {
		w.fail("stuck: the replicas keep each other busy without end")
	}
	heap.Push(&w.agenda, event{w.now + d, w.seq, run})
}

// until runs events until done holds, which it says, or limit has passed.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.agenda) == 0 || w.agenda[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.agenda).(event)
		w.now = e.at
		e.run()
	}
	return true
}

func (w *world) wait(d time.Duration) { w.until(d, func() bool { return false }) }

// await fails the run unless done holds within limit. It looks once a tick.
func (w *world) await(what string, limit time.Duration, done func() bool) {
	for end := w.now + limit; !done(); w.wait(consensus.TickInterval) {
		if w.now > end {
			w.fail("stuck: %s did not happen within %v", what, limit)
		}
	}
}

func (w *world) send(from, to id, m consensus.Message) {
	if w.bug == voteBeforeCatchingUp && (m.Kind == consensus.VoteReply || m.Kind == consensus.PreVoteReply) {
		m.Trust = quorum.Trusted
	}
	if w.bug == gapUntold && m.Kind == consensus.AppendReply {
		m.Flags &= 1 // only whether it refuses
	}
	if l := w.node(from).life; w.bug == skipTooFar && m.Kind == consensus.Heartbeat && l.core != nil && !l.core.Status().Gap && w.now-w.lastAck > 2*time.Second {
		w.send(from, to, consensus.Message{
			Kind: consensus.Skip, Trust: m.Trust, Boot: m.Boot, Echo: m.Echo, Term: m.Term, Entries: []*pb.Entry{{Data: l.core.Point().AppendTo(nil)}},
		})
	}
	if *traceMessages {
		w.note("%d to %d: %+v", from, to, m)
	}
	w.checkMessage(w.node(from), &m)
	if w.intercept != nil && w.intercept(from, to, m) {
		return
	}
	if w.node(from).earlierRelease {
		m = withoutRoster(&m)
	} else if w.bug == rostersNameNobody && (m.Kind == consensus.Hello || consensus.PreVote <= m.Kind && m.Kind <= consensus.VoteReply) {
		m = withoutRoster(&m)
		m.Entries = []*pb.Entry{{Data: []byte{1, 0, 0, 0, 0}}} // one that is empty, and claims to be complete
	}
	wire := m.AppendTo(nil)
	w.digest = crc32.Update(w.digest, crc32.IEEETable, wire)
	for again := !w.cut[from][to] && !w.chance(w.weather.lost); again; again = w.chance(w.weather.repeated) {
		delay := w.weather.latency/2 + w.upTo(w.weather.latency/8)
		if w.chance(w.weather.late) {
			delay += w.upTo(10 * time.Second >> w.IntN(10))
		}
		w.after(delay, func() { // so it may reach a later life of the node
			w.node(to).do(func(l *life) {
				l.core.Step(from, new(must(consensus.ParseMessage(wire))))
			})
		})
	}
}

func withoutRoster(m *consensus.Message) consensus.Message {
	return consensus.Message{
		Kind: m.Kind, Flags: m.Flags, Trust: m.Trust, Boot: m.Boot, Echo: m.Echo, Term: m.Term,
		Log: m.Log, Commit: m.Commit, Hint: m.Hint, Config: m.Config, Entries: m.Entries,
	}
}

// checkMessage holds the senders to the rules of elections, whether or not harm would come of a breach.
func (w *world) checkMessage(from *node, m *consensus.Message) {
	if w.bug != noBug {
		return // a planted bug has to show in what clients see
	}
	switch m.Kind {
	case consensus.Append:
		if boot, taken := w.leaders[m.Term]; taken && boot != m.Boot {
			w.fail("two leaders: node %d also leads in term %d", from.id, m.Term)
		}
		w.leaders[m.Term] = m.Boot
	case consensus.Vote:
		if !w.forced && !slices.ContainsFunc(w.nodes, func(n *node) bool { return n != from && n.highestTerm >= m.Term-1 }) {
			w.fail("node %d campaigns in term %d, and nobody else has reached the one before", from.id, m.Term)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) isolate(n id, in, out bool) {
	w.note("cut off node %d: in %t, out %t", n, in, out)
	for _, other := range w.nodes {
		w.cut[other.id][n], w.cut[n][other.id] = w.cut[other.id][n] || in, w.cut[n][other.id] || out
	}
}

func (w *world) heal() {
	w.note("heal")
	clear(w.cut[:])
}

func (w *world) start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

// place changes the placement, which each node learns in its own time.
func (w *world) place(preferred id, members ...id) {
	w.note("place on %v, preferring %d", members, preferred)
	w.members, w.preferred = members, preferred
	for _, n := range w.nodes {
		w.after(w.upTo(100*w.weather.latency), func() { n.do(func(l *life) { l.core.Place(w.placement(), w.preferred) }) })
	}
}

func (w *world) placement() quorum.Placement { return quorum.Placement{Nodes: w.members, Size: w.size} }

// leader returns the running node that leads in the highest term, or nil.
func (w *world) leader() (best *node) {
	for _, n := range w.nodes {
		if n.life != nil && n.life.leading && (best == nil || n.life.core.Term > best.life.core.Term) {
			best = n
		}
	}
	return best
}

// settled says whether the group is where it was placed, and ready there.
func (w *world) settled() bool {
	voters := slices.Sorted(slices.Values(w.placement().Voters()))
	for _, member := range w.members {
		s := w.node(member).status()
		if !s.Ready || !slices.Equal(s.Voters, voters) || len(s.Voters)+len(s.Learners) != len(w.members) ||
			slices.Contains(voters, w.preferred) && s.Leader != w.preferred {
			return false
		}
	}
	return true
}

func (w *world) settle() { w.await("settling", 20*time.Second, w.settled) }

func (w *world) mend() {
	w.onMilestone, w.intercept, w.weather, w.snapshotTakes = nil, nil, weather{latency: ms}, 0
	w.heal()
	for _, n := range w.nodes {
		n.fsync, n.crawl, n.stalledUntil, n.shedding, n.full, n.backlogged = 2*ms, 0, 0, false, false, false
		n.replayTakes, n.overgrown = 0, false
		n.resume()
		n.start()
	}
}

// recoverAndCheck ends every fault. The group must then heal with no help, and hold everything.
func (w *world) recoverAndCheck() {
	w.mend()
	w.await("recovery", 30*time.Second, w.settled)
	w.finishClients()
}
