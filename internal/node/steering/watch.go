// Package steering has the loops that bring a node into line with its own health and
// the topology. Packages fitness and topology decide, and this one acts.
package steering

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Node is the parts of a node that are steered.
type Node struct {
	ID      uint32
	Process loop.Process
	Logger  *slog.Logger
	// MostReplicas returns how many its memory has room for, or 0 if that is unknown.
	MostReplicas func() uint32
	MemoryFull   func() bool
	Memory       uint64                            // the machine's, or 0
	CPUTime      func() time.Duration              // may be nil
	Supply       func(pressed bool) fitness.Supply // may be nil
	// ReviewSearch is searcher.Searcher.Review.
	ReviewSearch func(*api.Topology, map[uint32]*peerpb.Beacon) (ready bool)

	Layout   *layout.Layout
	Mesh     *mesh.Mesh
	Router   *routing.Router
	Intake   *intake.Intake
	Pool     *search.Pool
	Replicas *hosted.Set
	Metrics  *metrics.Node
}

// Watcher shows a fitness.Judge what the node sees, acts on its assessment, and tells the others.
type Watcher struct {
	Node
	assessment atomic.Pointer[fitness.Assessment]
	stopping   atomic.Bool
	mustered   chan struct{}

	judge    fitness.Judge
	beacon   peerpb.Beacon
	told     *peerpb.Beacon // the last one, without its measurements
	lastTick time.Duration
}

// NewWatcher returns one that holds the node unfit until it runs.
func NewWatcher(n Node) *Watcher {
	w := &Watcher{Node: n, beacon: peerpb.Beacon{Level: levels.Newest}, mustered: make(chan struct{})}
	w.assessment.Store(&fitness.Assessment{Unfit: "starting", Mustering: true})
	return w
}

// Assessment returns the latest.
func (w *Watcher) Assessment() *fitness.Assessment { return w.assessment.Load() }

// Mustered is closed once the node no longer keeps stations waiting for its shards to start.
func (w *Watcher) Mustered() <-chan struct{} { return w.mustered }

// Run judges until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	w.lastTick = w.Process.Now()
	ticker := loop.NewTicker(w.Process, timing.Watch)
	for w.tick(ctx); ctx.Err() == nil; {
		w.sendBeacon()
		if ticker.Wait(ctx, w.Router.Changed()) {
			w.tick(ctx)
		} else {
			loop.Sleep(ctx, w.Process, time.Millisecond) // groups change hands in flocks
		}
	}
}

// sendBeacon lets one that has only new measurements wait for the pulse.
func (w *Watcher) sendBeacon() {
	w.beacon.Leads = w.Router.Claims()
	news := proto.CloneOf(&w.beacon)
	news.Stations, news.FsyncUs, news.RoundTripUs, news.CpuWaitUs, news.Speed, news.MostReplicas = 0, 0, 0, nil, 0, 0
	news.Room, news.LoadPercent, news.BacklogAffordedMs, news.BacklogPackMs = 0, 0, nil, nil
	w.Mesh.Broadcast(mesh.Beacon, commandpb.Encode(&w.beacon), !proto.Equal(news, w.told))
	w.Mesh.Flush()
	w.told = news
}

func (w *Watcher) tick(ctx context.Context) {
	held := w.timeTick(ctx)
	top := w.Layout.Get()
	o := w.observe(top, held)
	a := w.judge.Assess(o, w.Process.Awake())
	was := w.assessment.Swap(a)

	b := &w.beacon
	b.TopologyVersion, b.DiskLow, b.Stations, b.Unreachable = top.Version, o.Disk.Full, uint32(o.Stations), o.Unreachable
	a.Wait.Tell(b)
	b.Speed, b.Room, b.Thronged = float32(a.Speed), float32(a.Room), a.Thronged
	b.Open, b.Unfit, b.Relief = a.Door == fitness.Open && !a.Relief.Aside(), a.Unfit != "", a.Relief.Proto()
	b.Prefixes, b.MostReplicas, b.MemoryFull, b.MemoryBytes = w.Replicas.Prefixes(), w.MostReplicas(), w.MemoryFull(), w.Memory
	b.HearsFit, b.HearsUnfit, b.HearsRelieved = fitness.Heard(o.Alive)
	b.FindsLate, b.IndexReady = a.FindsLate(), w.ReviewSearch(top, o.Alive)

	b.CloseLots = w.Intake.Decision().CloseLots
	wishes := []uint32{b.CloseLots}
	for _, peer := range o.Alive {
		wishes = append(wishes, peer.CloseLots)
	}
	w.Intake.CloseLots(admit.AgreeOnLots(wishes))
	w.giveTurns(timing.Watch+held, o.Alive)
	w.Intake.SetDoor(a.Door)
	w.Intake.SetLost(a.Lost)
	if was.Mustering && !a.Mustering {
		close(w.mustered)
	}
	w.Intake.SetRoundTrip(a.LeastRoundTrip)
	w.Intake.Move(a.MoveStations)
	if a.Door == fitness.Shut {
		w.Router.AbandonReports()
	}
	w.Replicas.Host().Shed(a.Shed)
	w.Replicas.Host().SetPrompt(a.Wait.Longest() < timing.Late)
	w.followReliefs(a, o.Weighed)
	w.Metrics.SetFsync(max(o.Disk.Fsync, o.Disk.Unsynced-timing.DiskLagging)) // a sync that hangs never enters the mean

	if a.Started && !was.Started {
		w.Logger.Info("ready", "after", w.Process.Now().Round(time.Millisecond).String())
	}
	if a.Door != was.Door {
		w.Logger.Info("the door to stations has changed", "door", a.Door.String(), "peers_heard", len(o.Alive), "unreachable_shards", o.Unreachable)
	}
	if a.Unfit != was.Unfit {
		w.Logger.Info("fitness to lead has changed", "fit", !b.Unfit, "cause", a.Unfit)
	}
	if a.Relief != was.Relief {
		w.Logger.Info("the work that it leaves to the others has changed", "steps", a.Relief.Steps, "cause", a.Relief.Cause.String(),
			"cores_used", a.Cores.Used, "cores_available", a.Cores.Available, "cpu_wait_ms", a.Wait.CPU.Milliseconds(), "disk_wait_ms", a.Wait.Disk.Milliseconds(), "link_wait_ms", a.Wait.Link.Milliseconds())
	}
}

// followReliefs keeps readers, searches and groups from the nodes that are slow. Release 0.7 would choose other gatherers.
func (w *Watcher) followReliefs(a *fitness.Assessment, weighed bool) {
	reliefs := map[uint32]fitness.Relief{w.ID: a.Relief}
	for id, peer := range a.Peers {
		if peer.Relief.Steps > 0 {
			reliefs[id] = peer.Relief
		}
	}
	if weighed {
		w.Router.Excuse(reliefs)
	}
	var starved []replica.NodeID
	for id, relief := range reliefs {
		if relief.Starved() {
			starved = append(starved, replica.NodeID(id))
		}
	}
	w.Replicas.Host().Relieve(a.Relief.Aside(), starved)
}

// timeTick returns how long this process is being held up: by how much the tick
// is late, and the wait for a turn behind the goroutines that are ready to run.
func (w *Watcher) timeTick(ctx context.Context) (held time.Duration) {
	loop.Sleep(ctx, w.Process, 0)
	now := w.Process.Now()
	held, w.lastTick = max(0, now-w.lastTick-timing.Watch), now
	return held
}

func (w *Watcher) observe(top *api.Topology, held time.Duration) *fitness.Observations {
	health, alive, live := w.Replicas.Host().Health(), w.Router.Alive(), w.Router.Map().Live()
	w.beacon.GoBetween = w.Router.FindGoBetween(topology.Peers(top, w.ID), alive)
	o := &fitness.Observations{
		ID: w.ID, State: topology.Find(top, w.ID).GetState(), Stopping: w.stopping.Load(), Held: held,
		Queued: max(w.Replicas.Queued(), w.Pool.Wait()), Stations: w.Intake.Streams(), Weighed: topology.Has(top, levels.WeighedWork),
		Shards: uint32(len(live)), Detour: w.Router.HasDetour(), Replicas: w.placedReplicas(top),
		Disk:  fitness.Disk{Full: w.Replicas.Disk().Full, Failing: health.Stalled != nil || hosted.Unreadable(w.Replicas) || hosted.ReadsHang(w.Replicas), Fsync: health.FsyncLatency, Unsynced: health.UnsyncedFor},
		Peers: topology.Peers(top, w.ID), Alive: alive, RoundTrips: map[uint32]time.Duration{},
		Spared: 1 - float64(topology.Share(topology.Find(top, w.ID)))/topology.FullShare,
	}
	if o.Now = w.lastTick; w.CPUTime != nil {
		o.CPU = w.CPUTime()
	}
	if w.Supply != nil {
		o.Supply = w.Supply(o.Pressed() || w.Assessment().Busy)
	}
	for _, group := range live {
		if !w.Router.Reachable(group) {
			o.Unreachable++
		}
	}
	for _, peer := range o.Peers {
		if trip, known := w.Mesh.RoundTrip(peer); known {
			o.RoundTrips[peer] = trip
		}
	}
	return o
}

func (w *Watcher) placedReplicas(top *api.Topology) (placed []fitness.Replica) {
	for group, placement := range topology.Groups(top) {
		if !slices.Contains(placement.Nodes, w.ID) || !begun(w.Router.Map(), group) {
			continue
		}
		r := fitness.Replica{Group: group, Leaderless: !w.Router.Reachable(group)}
		if h := w.Replicas.Get(group); h != nil {
			s := h.Reported()
			r.Current, r.Ready = s.Current || s.Ready, s.Ready && slices.Contains(s.Voters, replica.NodeID(w.ID))
		}
		placed = append(placed, r)
	}
	return placed
}

// HandOver waits, for a bounded time, until this node leads nothing and its
// stations have left.
func (w *Watcher) HandOver(ctx context.Context) {
	w.Logger.Info("handing over")
	w.stopping.Store(true)
	for deadline := w.Process.Now() + timing.HandOver; w.Process.Now() < deadline && fitness.AnyFit(w.Router.Alive()); {
		if len(w.Router.Claims()) == 0 && w.Intake.Streams() == 0 || !loop.Sleep(ctx, w.Process, 20*time.Millisecond) {
			return
		}
	}
}

// begun is false for a shard whose parent has yet to be sealed.
func begun(shards *shardmap.Map, group int) bool {
	if !shards.Has(group) {
		return true
	}
	parent, ok := shards.Parent(group)
	return !ok || shards.Sealed(parent)
}
