package node

import (
	"context"
	"runtime"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/server/intake"
)

// watchEvery is the tick of the watcher. It times everything in ticks, so that
// a pause of this process is not taken for trouble elsewhere.
const watchEvery = 100 * time.Millisecond

// watcher judges this node's health, acts on it, and tells the others.
type watcher struct {
	*Node
	beacon      control.Beacon
	started     bool // it has been ready
	lastDoor    intake.Door
	lastCause   string // for being unfit
	serving     bool   // its door is not shut
	stranded    int    // ticks for which it has heard nobody, or others have reached shards that it cannot
	waking      int    // ticks for which peers' silence may be only this process's own stall
	unreachable uint32 // shards, at the last tick
	lastTick    time.Duration
	distance    distance
	slow        int // ticks for which its disk still counts as slow
	lagging     int // ticks in a row for which its disk has looked slow
	crowded     int // ticks for which it has had too many stations
}

func (n *Node) watch(ctx context.Context) {
	w := &watcher{Node: n, beacon: control.Beacon{Level: topology.Level}}
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for w.tick(); ; {
		w.beacon.Leads = n.view.claims()
		if body, err := w.beacon.MarshalVT(); err == nil {
			n.mesh.Broadcast(kindBeacon, body)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.view.changed:
			time.Sleep(time.Millisecond) // groups change hands in flocks
		case <-ticker.C:
			w.tick()
		}
	}
}

func (w *watcher) tick() {
	held := w.timeTick()
	top, alive, b := w.layout.get(), w.view.alive(), &w.beacon
	b.TopologyVersion, b.DiskLow, b.Stations, b.Unreachable = top.Version, w.disk.Load().full, uint32(w.intake.Streams()), 0
	for group := range w.shards {
		if !w.view.reachable(group) {
			b.Unreachable++
		}
	}
	if own := w.ownPrefixes.Load(); own != nil {
		b.Prefixes = own[:]
	}
	ready := w.replicasReady(top) && b.Unreachable == 0
	if ready && !w.started {
		w.started = true
		w.Logger.Info("ready", "after", w.now().Round(time.Millisecond).String())
	}
	w.findGoBetween(top, alive)
	b.RoundTripUs = w.distance.judge(w.roundTrips(top), held, alive)
	w.far.Store(w.distance.far())
	door := w.door(top, alive, w.view.goBetween.Load() != 0)
	if w.intake.SetDoor(door); door != w.lastDoor {
		w.lastDoor = door
		w.Logger.Info("the door to stations has changed", "door", door.String(), "peers_heard", len(alive), "unreachable_shards", b.Unreachable)
	}
	if b.Open = door == intake.Open && !w.distance.far(); door == intake.Shut {
		w.courier.abandonReports()
	}
	w.ready.Store(ready && door != intake.Shut && !w.stopping.Load())
	cause := w.whyUnfit(alive)
	if b.Unfit = cause != ""; cause != w.lastCause {
		w.lastCause = cause
		w.Logger.Info("fitness to lead has changed", "fit", !b.Unfit, "cause", cause, "fsync_us", b.FsyncUs, "round_trip_us", b.RoundTripUs)
	}
	w.unfit.Store(b.Unfit)
	// A node that is starting may have to lead, to bring the others back.
	w.host.Shed(b.Unfit && w.started && w.view.anyFitPeer())
	w.shareStations(alive)
}

// timeTick returns how long this process is being held up: by how much the tick
// is late, and the wait for a turn behind the goroutines that are ready to run.
func (w *watcher) timeTick() (held time.Duration) {
	runtime.Gosched()
	now := w.now()
	held, w.lastTick = max(0, now-w.lastTick-watchEvery), now
	if w.waking = max(0, w.waking-1); held > watchEvery {
		w.waking = 3
	}
	return held
}

func (n *Node) replicasReady(top *api.Topology) bool {
	for group, placement := range topology.Groups(top) {
		if !slices.Contains(placement.Nodes, n.id) {
			continue
		}
		h := n.hosted[group].Load()
		if h == nil {
			return false
		}
		if s := h.group.Status(); !s.Ready || !slices.Contains(s.Voters, replica.NodeID(n.id)) {
			return false
		}
	}
	return true
}

// door sends stations away when another node would serve them better. They are
// first asked to move, which loses nothing if the trouble passes, and their
// reports are refused only if it lasts. A node that hears all its peers is never
// stranded: it only learns of a new leader a moment before or after they do.
func (w *watcher) door(top *api.Topology, alive map[uint32]*control.Beacon, detour bool) intake.Door {
	const leaveAfter, shutAfter = 6, 12
	cutOff := slices.ContainsFunc(w.peerIDs(top), func(peer uint32) bool { return alive[peer] == nil })
	better := false
	for _, peer := range alive {
		better = better || peer.Unreachable < w.beacon.Unreachable
	}
	switch w.stranded++; {
	case len(alive) == 0 && w.waking == 0:
		w.stranded = max(w.stranded, leaveAfter) // the mesh has waited already
	case len(alive) > 0 && (!better || !cutOff || detour):
		w.stranded = 0
	case len(alive) > 0 && w.beacon.Unreachable != w.unreachable && w.stranded <= leaveAfter:
		// Elections are under way, as after a peer's restart, and each node's count is of another moment.
		w.stranded = 1
	}
	w.unreachable = w.beacon.Unreachable
	w.serving = w.stranded < shutAfter && (w.serving || w.stranded == 0 && int(w.beacon.Unreachable) < w.shards)
	switch state := topology.Find(top, w.id).GetState(); {
	case !w.serving:
		return intake.Shut
	case w.stranded >= leaveAfter, w.stopping.Load(), state == api.NodeState_NODE_STATE_DRAINING, state == api.NodeState_NODE_STATE_REMOVED:
		return intake.Leaving
	}
	return intake.Open
}

// peerIDs lists the other nodes, whether or not they answer.
func (n *Node) peerIDs(top *api.Topology) (ids []uint32) {
	for _, node := range top.Nodes {
		if node.Id != n.id && node.State != api.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// whyUnfit returns the cause for which this node should lead nothing, if any.
func (w *watcher) whyUnfit(alive map[uint32]*control.Beacon) string {
	health := w.host.Health()
	w.metrics.SetFsync(health.FsyncLatency)
	switch slow := w.slowDisk(health, w.intake.Busy(), alive); {
	case w.stopping.Load():
		return "stopping"
	case !w.started:
		return "starting"
	case w.beacon.DiskLow:
		return "full disk"
	case slow:
		return "slow or failing disk"
	case w.distance.far():
		return "slow network"
	}
	return ""
}

// slowDisk reports whether this node's disk has lately been failing, or far
// slower than a peer's. A leader's disk is in the way of every acknowledgement,
// and a follower's only if it is the quicker one. A busy node's syncs also wait
// for a core, and its leaders would only overload its peers, so it must be slower still.
func (w *watcher) slowDisk(health replica.Health, busy bool, alive map[uint32]*control.Beacon) bool {
	const slow, busySlow, patience, remember = 100 * time.Millisecond, time.Second, 20, 100
	mine := max(health.FsyncLatency, health.UnsyncedFor/4)
	w.beacon.FsyncUs = uint32(min(mine, time.Hour).Microseconds())
	slower := false
	for _, peer := range alive {
		slower = slower || mine > slow && w.beacon.FsyncUs/8 > peer.FsyncUs
	}
	if w.lagging++; !slower || busy && mine < busySlow {
		w.lagging = 0
	}
	w.slow = max(0, w.slow-1)
	if health.Stalled != nil && len(alive) > 0 || w.lagging >= patience {
		w.slow = remember
	}
	return w.slow > 0
}

// shareStations moves stations, a few at a time, from a node that has far more
// than its share: as when another has just come back.
func (w *watcher) shareStations(alive map[uint32]*control.Beacon) {
	const patience, step = 30, 5
	mine := int(w.beacon.Stations)
	if w.distance.far() {
		// The door stays open, for a station that can reach no other node.
		w.intake.Move(mine)
		return
	}
	all, open := mine, 1
	for _, peer := range alive {
		if peer.Open {
			if peer.Unfit {
				w.crowded = 0
			}
			all, open = all+int(peer.Stations), open+1
		}
	}
	excess := mine - all/open
	if w.crowded++; excess <= 4+all/open/10 {
		w.crowded = 0
	}
	if w.crowded >= patience && w.crowded%step == 0 {
		w.intake.Move(excess / 4)
	}
}
