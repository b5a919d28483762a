package replica_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// patience is far more than anything here needs, even on a starved machine.
const patience = 60 * time.Second

// recorder is a machine that keeps the number at the start of each entry.
type recorder struct {
	mu         sync.Mutex
	numbers    []uint64
	resets     int
	loadError  error
	beforeLoad func() error // may be nil
	applied    func()       // if set, hears of each entry
	snapshots  atomic.Int32 // that it has been sent
	withholds  atomic.Bool
	trickles   atomic.Bool // its snapshots never end
}

func (l *recorder) Withholds() bool { return l.withholds.Load() }

func (l *recorder) Apply(data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.numbers = append(l.numbers, binary.LittleEndian.Uint64(data))
	if l.applied != nil {
		l.applied()
	}
}

func (l *recorder) all() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.numbers)
}

func (l *recorder) machine(*replica.Group) replica.Machine { return l }

func (l *recorder) Lead()        {}
func (l *recorder) Follow()      {}
func (l *recorder) Have() []byte { return nil }

func (l *recorder) Capture() replica.Image {
	if l.trickles.Load() {
		return tricklingImage{l.all(), l}
	}
	return recorderImage(l.all())
}

func (l *recorder) Load(r io.Reader) error {
	if l.loadError != nil {
		return l.loadError
	}
	if l.beforeLoad != nil {
		if err := l.beforeLoad(); err != nil {
			return err
		}
	}
	install, err := l.read(r)
	if err == nil {
		install()
	}
	return err
}

func (l *recorder) Receive(r io.Reader) (func(), error) {
	l.snapshots.Add(1)
	return l.read(r)
}

func (l *recorder) read(r io.Reader) (func(), error) {
	b, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	numbers := make([]uint64, len(b)/8)
	_, err = binary.Decode(b, binary.LittleEndian, numbers)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.numbers = numbers
	}, err
}

func (l *recorder) Reset() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.numbers = nil
	l.resets++
	return nil
}

type recorderImage []uint64

func (i recorderImage) Save(w io.Writer) error {
	return binary.Write(w, binary.LittleEndian, []uint64(i))
}
func (i recorderImage) Send(w io.Writer, _ []byte) error { return i.Save(w) }
func (i recorderImage) Release(bool)                     {}

// node is one life of a Host.
type node struct {
	*replica.Host
	groups    []*replica.Group
	recorders []*recorder
}

// cluster is Hosts on real files, joined by direct calls.
type cluster struct {
	loading time.Duration // between a host's opening and its groups' start
	process loop.Process  // of the hosts that start from now on
	// These are for them too, and may be nil.
	adjust     func(*replica.Config)
	beforeLoad func() error
	prepare    func(replica.GroupID, *replica.Group, *recorder)
	noStreams  atomic.Bool
	streams    atomic.Int32 // that have been dialled
	// unsent keeps from node 2 the entries that follow an index below it.
	unsent atomic.Uint64

	testing.TB
	dir       string
	diskBytes int64
	members   []replica.NodeID
	acked     [][]uint64 // by group
	next      uint64

	mu    sync.RWMutex
	nodes map[replica.NodeID]*node
	cut   replica.NodeID
}

func newCluster(t testing.TB, groups int, diskBytes int64, members ...replica.NodeID) *cluster {
	return newClusterIn(t, t.TempDir(), groups, diskBytes, members...)
}

func newClusterIn(t testing.TB, dir string, groups int, diskBytes int64, members ...replica.NodeID) *cluster {
	c := &cluster{
		TB: t, dir: dir, diskBytes: diskBytes, members: members,
		acked: make([][]uint64, groups), nodes: map[replica.NodeID]*node{},
	}
	genesis := map[replica.GroupID][]replica.NodeID{}
	for g := range groups {
		genesis[replica.GroupID(g)] = members
	}
	for _, id := range members {
		c.must(replica.Bootstrap(replica.Config{Dir: c.path(id)}, genesis))
	}
	t.Cleanup(func() {
		for id := range c.nodes {
			c.stop(id)
		}
	})
	c.start(members...)
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) path(id replica.NodeID, names ...string) string {
	return filepath.Join(c.dir, fmt.Sprint(id), filepath.Join(names...))
}

func (c *cluster) start(ids ...replica.NodeID) {
	for _, id := range ids {
		logger := slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", id)
		cfg := replica.Config{ID: id, Dir: c.path(id), Transport: link{c, id}, Logger: logger, Process: c.process, DiskBytes: c.diskBytes, KeepVote: timing.DemoteSilent}
		if c.adjust != nil {
			c.adjust(&cfg)
		}
		h, err := replica.Open(cfg)
		c.must(err)
		time.Sleep(c.loading)
		n := &node{Host: h}
		for g := range c.acked {
			n.recorders = append(n.recorders, &recorder{beforeLoad: c.beforeLoad})
			n.groups = append(n.groups, h.Start(replica.GroupID(g), func(group *replica.Group) replica.Machine {
				if c.prepare != nil {
					c.prepare(replica.GroupID(g), group, n.recorders[g])
				}
				return n.recorders[g]
			}))
			n.groups[g].Place(ofThree(c.members), 0)
		}
		c.mu.Lock()
		c.nodes[id] = n
		c.mu.Unlock()
	}
}

// stop takes nodes off the network together, as if killed, and tells the others.
func (c *cluster) stop(ids ...replica.NodeID) {
	var stopped []*node
	c.mu.Lock()
	for _, id := range ids {
		stopped = append(stopped, c.nodes[id])
		delete(c.nodes, id)
	}
	c.mu.Unlock()
	for i, n := range stopped {
		c.must(n.Close())
		for _, other := range c.nodes {
			other.PeerGone(ids[i])
		}
	}
}

func (c *cluster) isolate(id replica.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = id
}

func (c *cluster) place(preferred replica.NodeID, members ...replica.NodeID) {
	c.members = members
	for _, n := range c.nodes {
		for _, g := range n.groups {
			g.Place(ofThree(members), preferred)
		}
	}
}

// backUp copies a stopped node's disk, and returns the function that puts the copy back.
func (c *cluster) backUp(id replica.NodeID) (restore func()) {
	copied := c.TempDir()
	c.must(os.CopyFS(copied, os.DirFS(c.path(id))))
	return func() {
		c.must(os.RemoveAll(c.path(id)))
		c.must(os.CopyFS(c.path(id), os.DirFS(copied)))
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for id, n := range c.nodes {
				for _, g := range n.groups {
					c.Logf("node %d: %+v", id, g.Status())
				}
			}
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitStatus waits until ok holds for every group on each of the nodes.
func (c *cluster) awaitStatus(what string, ok func(replica.Status) bool, ids ...replica.NodeID) {
	c.Helper()
	for _, id := range ids {
		for _, g := range c.nodes[id].groups {
			c.await(fmt.Sprintf("node %d %s", id, what), func() bool { return ok(g.Status()) })
		}
	}
}

// write commits count entries of size bytes to every group.
func (c *cluster) write(count, size int) {
	c.Helper()
	for g := range c.acked {
		for want := len(c.acked[g]) + count; len(c.acked[g]) < want; {
			c.await("a leader takes proposals", func() bool { return c.tryWrite(g, min(16, want-len(c.acked[g])), size) })
		}
	}
}

func (c *cluster) tryWrite(g, count, size int) bool {
	for id, n := range c.nodes {
		before := n.groups[g].Status()
		if !before.Leading || id == c.cut {
			continue
		}
		proposed := make(chan []uint64, 1)
		if !n.groups[g].Do(func() {
			var numbers []uint64
			for data := make([]byte, size); len(numbers) < count; numbers = append(numbers, c.next) {
				c.next++
				binary.LittleEndian.PutUint64(data, c.next)
				if !n.groups[g].Propose(data) {
					break
				}
			}
			proposed <- numbers
		}) {
			continue
		}
		numbers := <-proposed
		if len(numbers) == 0 {
			continue
		}
		applied := func() bool { return slices.Contains(n.recorders[g].all(), numbers[len(numbers)-1]) }
		c.await("the proposals end", func() bool { return applied() || n.groups[g].Status().Term != before.Term })
		if applied() {
			c.acked[g] = append(c.acked[g], numbers...)
			return true
		}
	}
	return false
}

// check waits until the members are Ready and agree on a recorder with all that was acknowledged.
func (c *cluster) check(ids ...replica.NodeID) {
	c.Helper()
	c.awaitStatus("is ready", func(s replica.Status) bool { return s.Ready }, ids...)
	c.write(1, 8)
	for g, acked := range c.acked {
		var agreed []uint64
		for _, id := range ids {
			l := c.nodes[id].recorders[g]
			c.await("the last write arrives", func() bool { return slices.Contains(l.all(), acked[len(acked)-1]) })
			if agreed == nil {
				agreed = l.all()
			}
			if !slices.Equal(agreed, l.all()) {
				c.Fatalf("group %d: node %d has %d entries that differ from the %d of node %d", g, id, len(l.all()), len(agreed), ids[0])
			}
		}
		for _, number := range acked {
			if !slices.Contains(agreed, number) {
				c.Fatalf("group %d lost acknowledged entry %d", g, number)
			}
		}
	}
}

type link struct {
	*cluster
	from replica.NodeID
}

func (l link) reach(to replica.NodeID) *node {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.cut == l.from || l.cut == to || l.nodes[l.from] == nil {
		return nil
	}
	return l.nodes[to]
}

func (link) Flush() {}

func (l link) Enclose(to replica.NodeID, msg []byte)      { l.Queue(to, msg) }
func (l link) QueueBacklog(to replica.NodeID, msg []byte) { l.Queue(to, msg) }

func (l link) Queue(to replica.NodeID, msg []byte) {
	if before := l.unsent.Load(); to == 2 && before > 0 {
		const groupBytes = 4
		if m, err := consensus.ParseMessage(msg[groupBytes:]); err == nil && m.Kind == consensus.Append && m.Log.Index < before {
			return
		}
	}
	if n := l.reach(to); n != nil {
		n.Deliver(l.from, slices.Clone(msg))
	}
}

func (l link) Dial(_ context.Context, to replica.NodeID) (net.Conn, error) {
	n := l.reach(to)
	if n == nil || l.noStreams.Load() {
		return nil, errors.New("unreachable")
	}
	l.streams.Add(1)
	near, far := net.Pipe()
	go n.ServeStream(l.from, far)
	return near, nil
}

func ofThree(members []replica.NodeID) quorum.Placement {
	return quorum.Placement{Nodes: members, Size: quorum.MinSize}
}
