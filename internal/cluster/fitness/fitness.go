// Package fitness is a node's one judge of itself and its peers: who should lead,
// and whether stations should stay. Observations and time go in, and an
// Assessment comes out, which the node acts on.
package fitness

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Observations are what a node sees at one moment.
type Observations struct {
	ID       uint32
	State    api.NodeState // its own, in the topology
	Stopping bool
	// Held is how long the process has just been held up, by a pause or for want of CPU.
	Held time.Duration
	// Queued is the longest that its leaders, its followers or its search have been waiting for a core.
	Queued   time.Duration
	Stations int
	// By the time Now, it has had so much CPU. That is 0 if it does not know.
	Now, CPU time.Duration
	Supply   Supply
	// Weighed says that every node shares the leaders out by weight, so that this one may give up a part of them.
	Weighed bool
	// Spared is the part of a node's usual replicas that this one has been relieved of.
	Spared float64

	// Of Shards, Unreachable have no leader that answers.
	Shards, Unreachable uint32
	// Detour says that a go-between reaches the leaders for it.
	Detour bool
	// Replicas has one for each group that is placed on it.
	Replicas []Replica

	Disk Disk
	// Peers are all the other nodes of the topology, but the removed ones.
	Peers []uint32
	// Alive has the last beacon of each peer that answers, and RoundTrips each that ever has. Each beacon that comes is a new object.
	Alive      map[uint32]*peerpb.Beacon
	RoundTrips map[uint32]time.Duration
}

// Assessment is what the node should do and say until the next.
type Assessment struct {
	// Started says that it has been ready, and Ready that another node may be stopped.
	Started, Ready bool
	// Serving says that clients may use it. Unlike Ready, it lasts while the node gains replicas, or a shard has no leader anywhere.
	Serving bool
	Door    Door
	// Mustering says that the Door is Shut only until the shards have started, which is worth a station's wait.
	Mustering bool
	// MoveStations is how many it should send elsewhere now.
	MoveStations int
	// Thronged says that it has done so for want of room, and is still full. Its peers then send it none back for their number's sake.
	Thronged bool
	// Unfit is the cause for which it should lead nothing, if any. Shed says that it should hand over.
	Unfit string
	Shed  bool
	// Wait is a mean over the last few looks, and Relief what it leaves to the others because of that.
	Wait   Wait
	Relief Relief
	Cores  Cores
	// Speed is its cores times their clock, for its peers to compare with theirs. It is 0 if that is unknown. Room is what it leaves unused.
	Speed, Room float64
	// Busy says that it uses most of its Supply, which must then be fresh. An old one would show room wherever its use has just fallen.
	Busy bool
	// LeastRoundTrip is the network's own, with no wait in any queue.
	LeastRoundTrip time.Duration
	Peers          map[uint32]Peer
	// Lost lists the peers that stations should hear are lost.
	Lost []uint32
}

// fullRemembered keeps shards from coming back to a full disk each time that a trim or a checkpoint frees a little.
const fullRemembered = 5 * time.Second

// Judge remembers what an Assessment needs of the past. Its zero value is a node that has just started.
type Judge struct {
	last           time.Duration
	started        bool
	ready, serving grace
	holdings       holdings
	muster         muster
	door           door
	full           time.Duration // for how long its disk still counts as full
	meter          meter
	cores          coreMeter
	pace           pace
	crowding       crowding
	thronged       bool
	leaving        float64 // the part of a station that is still to be moved for room
	peers          map[uint32]Peer
}

// Assess should be called every timing.Watch. The clock that gives now must leave
// out the process's own pauses, or they are taken for trouble elsewhere.
func (j *Judge) Assess(o *Observations, now time.Duration) *Assessment {
	passed := min(now-j.last, timing.Watch*3/2) // one late look is not a lasting trouble
	j.last = now
	ready := j.ready.judge(o.replicasReady(), o.Unreachable == 0, passed)
	j.started = j.started || ready
	serving := j.serving.judge(j.holdings.judge(o), j.started && o.reachesEnough(), passed)
	wait, cores := j.meter.measure(o), j.cores.measure(o)
	if j.cores.full() && wait.Link < wait.CPU { // Go reads the network last, so its round trips wait in the same queue
		wait.Link = 0
	}
	j.peers = judgePeers(j.peers, o, j.meter.mean, j.cores.speed, passed)
	j.pace.judge(o, wait, j.meter.mean, j.cores.standing(o), j.started)

	a := &Assessment{Started: j.started, Peers: j.peers, Lost: lostPeers(o, j.peers), Wait: j.meter.mean, Relief: j.pace.Relief, LeastRoundTrip: slices.Min(j.meter.trips[:])}
	a.Cores, a.Speed, a.Room, a.Busy = cores, j.cores.speed, j.cores.room(), !j.cores.idle()
	a.Door, a.Mustering = j.door.judge(o, passed), j.muster.judge(o, passed)
	if a.Mustering {
		a.Door = Shut
	}
	a.Serving = serving && a.Door != Shut && !o.Stopping
	a.Ready = ready && a.Serving
	a.MoveStations = j.stationsToMove(o, passed)
	a.Thronged = j.thronged
	j.full = max(0, j.full-passed)
	if o.Disk.Full {
		j.full = fullRemembered
	}
	switch {
	case o.Stopping:
		a.Unfit = "stopping"
	case !j.started:
		a.Unfit = "starting"
	case j.full > 0:
		a.Unfit = "full disk"
	case a.Relief.Weight() == 0:
		a.Unfit = "slow"
	}
	// A node that is starting may have to lead, to bring the others back. But one that takes long over
	// it is still replaying, with no CPU or disk to spare for the groups that it won early.
	a.Shed = a.Unfit != "" && (j.started || j.muster.lasted >= timing.Lull) && AnyFit(o.Alive)
	return a
}
