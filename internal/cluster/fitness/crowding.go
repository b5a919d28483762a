package fitness

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Stations are a fifth of a node's work, and move one by one with no gap in their reports. So they are what evens out nodes that
// differ a little. They go by room while a node is full, and otherwise by number. A station that is moved dials any other node.

// crowding is what a node remembers while it has too many stations.
type crowding struct {
	lasted time.Duration // less the waits after its moves
	wait   time.Duration // after the last move
	// open and lacking are the open nodes, and the fewest stations that those under their share have lacked.
	open, lacking int
}

// stationsToMove returns how many should go elsewhere now.
func (j *Judge) stationsToMove(o *Observations, passed time.Duration) int {
	if j.pace.Aside() {
		return o.Stations // the door stays open, for a station that can reach no other node
	}
	var open []*peerpb.Beacon
	for _, id := range o.Peers {
		if peer := o.Alive[id]; peer.GetOpen() && !j.peers[id].Overruled {
			open = append(open, peer)
		}
	}
	return max(j.stationsForRoom(o, open, passed), j.excessStations(o, open, passed))
}

// stationsForRoom moves in each second the part of its stations by which a full node is busier than the mean of
// the others. Their work is a smaller part of the whole, so it has moved little too many by the time that its room shows it.
func (j *Judge) stationsForRoom(o *Observations, open []*peerpb.Beacon, passed time.Duration) int {
	var room float64
	var wait time.Duration
	for _, peer := range open {
		room, wait = room+float64(peer.Room)/float64(len(open)), wait+WaitOf(peer).CPU/time.Duration(len(open))
	}
	busier := (room - j.cores.room()) / j.cores.taken
	full := isFull(j.cores.room(), j.cores.offered)
	if j.thronged = j.thronged && full; !j.started || !full || busier <= 1-roomyFrom || j.meter.mean.CPU <= wait {
		return 0
	}
	j.thronged = true
	j.leaving += float64(o.Stations) * min(busier, 1-equalFrom) * passed.Seconds()
	whole := int(j.leaving)
	j.leaving -= float64(whole)
	return whole
}

// excessStations moves stations, a few at a time, from a node that has far more
// than its share: as when another has just come back. Stations with a fixed list of
// servers may be unable to reach that one, so the waits double while it gains none.
func (j *Judge) excessStations(o *Observations, peers []*peerpb.Beacon, passed time.Duration) int {
	const patience, step, longest = 3 * time.Second, 500 * time.Millisecond, time.Hour
	peers = slices.DeleteFunc(peers, (*peerpb.Beacon).GetThronged)
	c := &j.crowding
	all, open := o.Stations, 1+len(peers)
	for _, peer := range peers {
		if all += int(peer.Stations); peer.Unfit {
			*c = crowding{}
		}
	}
	share, lacking := all/open, 0
	for _, peer := range peers {
		lacking += max(share-int(peer.Stations), 0)
	}
	excess := o.Stations - share
	if excess <= 4+share/10 {
		*c = crowding{}
		return 0
	}
	if open != c.open || lacking < c.lacking {
		*c = crowding{lasted: max(c.lasted, min(c.lasted+c.wait, patience-step)), open: open, lacking: lacking}
	}
	if c.lasted += passed; c.lasted < patience {
		return 0
	}
	c.wait = min(max(2*c.wait, step), longest)
	c.lasted -= c.wait
	return excess / 4
}
