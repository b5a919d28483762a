package node

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/fitness"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/mesh"
)

// watcher shows a fitness.Judge what the node sees, acts on its assessment, and tells the others.
type watcher struct {
	*Node
	judge    fitness.Judge
	beacon   control.Beacon
	lastTick time.Duration
}

func (n *Node) watch(ctx context.Context) {
	w := &watcher{Node: n, beacon: control.Beacon{Level: topology.Level}, lastTick: n.now()}
	ticker := loop.NewTicker(n.Process, timing.Watch)
	for w.tick(ctx); ctx.Err() == nil; {
		w.beacon.Leads = n.router.Claims()
		n.mesh.Broadcast(mesh.Beacon, control.Encode(&w.beacon))
		if ticker.Wait(ctx, n.router.Changed()) {
			w.tick(ctx)
		} else {
			loop.Sleep(ctx, n.Process, time.Millisecond) // groups change hands in flocks
		}
	}
}

func (w *watcher) tick(ctx context.Context) {
	held := w.timeTick(ctx)
	top := w.layout.get()
	o := w.observe(top, held)
	a := w.judge.Assess(o, w.Process.Awake())
	was := w.assessment.Swap(a)

	b := &w.beacon
	b.TopologyVersion, b.DiskLow, b.Stations, b.Unreachable = top.Version, o.Disk.Full, uint32(o.Stations), o.Unreachable
	b.FsyncUs, b.RoundTripUs = uint32(a.Fsync.Microseconds()), uint32(a.RoundTrip.Microseconds())
	b.Open, b.Unfit = a.Door == fitness.Open && !a.Far, a.Unfit != ""
	if own := w.ownPrefixes.Load(); own != nil {
		b.Prefixes = own[:]
	}

	w.intake.SetDoor(a.Door)
	w.intake.SetRoundTrip(a.LeastRoundTrip)
	w.intake.Move(a.MoveStations)
	if a.Door == fitness.Shut {
		w.router.AbandonReports()
	}
	w.host.Shed(a.Shed)
	w.metrics.SetFsync(o.Disk.Fsync)

	if a.Started && !was.Started {
		w.Logger.Info("ready", "after", w.now().Round(time.Millisecond).String())
	}
	if a.Door != was.Door {
		w.Logger.Info("the door to stations has changed", "door", a.Door.String(), "peers_heard", len(o.Alive), "unreachable_shards", o.Unreachable)
	}
	if a.Unfit != was.Unfit {
		w.Logger.Info("fitness to lead has changed", "fit", !b.Unfit, "cause", a.Unfit, "fsync_us", b.FsyncUs, "round_trip_us", b.RoundTripUs)
	}
}

// timeTick returns how long this process is being held up: by how much the tick
// is late, and the wait for a turn behind the goroutines that are ready to run.
func (w *watcher) timeTick(ctx context.Context) (held time.Duration) {
	loop.Sleep(ctx, w.Process, 0)
	now := w.now()
	held, w.lastTick = max(0, now-w.lastTick-timing.Watch), now
	return held
}

func (w *watcher) observe(top *api.Topology, held time.Duration) *fitness.Observations {
	health, alive := w.host.Health(), w.router.Alive()
	w.beacon.GoBetween = w.router.FindGoBetween(w.peerIDs(top), alive)
	o := &fitness.Observations{
		State: topology.Find(top, w.ID).GetState(), Stopping: w.stopping.Load(), Held: held,
		Busy: w.intake.Busy(), Stations: w.intake.Streams(),
		Shards: uint32(w.shards), Detour: w.router.HasDetour(), ReplicasReady: w.replicasReady(top),
		Disk:  fitness.Disk{Full: w.disk.Load().full, Failing: health.Stalled != nil, Fsync: health.FsyncLatency, Unsynced: health.UnsyncedFor},
		Peers: w.peerIDs(top), Alive: alive, RoundTrips: map[uint32]time.Duration{},
	}
	for group := range w.shards {
		if !w.router.Reachable(group) {
			o.Unreachable++
		}
	}
	for _, peer := range o.Peers {
		if trip, known := w.mesh.RoundTrip(peer); known {
			o.RoundTrips[peer] = trip
		}
	}
	return o
}

func (n *Node) replicasReady(top *api.Topology) bool {
	for group, placement := range topology.Groups(top) {
		if !slices.Contains(placement.Nodes, n.ID) {
			continue
		}
		h := n.hosted[group].Load()
		if h == nil {
			return false
		}
		if s := h.reported(); !s.Ready || !slices.Contains(s.Voters, replica.NodeID(n.ID)) {
			return false
		}
	}
	return true
}

// peerIDs lists the other nodes, whether or not they answer.
func (n *Node) peerIDs(top *api.Topology) (ids []uint32) {
	for _, node := range top.Nodes {
		if node.Id != n.ID && node.State != api.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, node.Id)
		}
	}
	return ids
}
