package fitness

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Peer is how another node has looked lately. It changes slowly, since each change moves leaders.
type Peer struct {
	// Fit says that it should be given groups to lead.
	Fit bool
	// Silent is for how long it has not answered.
	Silent time.Duration
	// Missing is for how long the other nodes have not heard it either. One that is only Silent is behind a cut link.
	Missing time.Duration
	// Estranged is for how long it has been Missing, or Silent while no node hears all the others.
	// Commands take no detour, so only giving it up lets them reach every leader again.
	Estranged time.Duration
	// Relief is the last that it was heard to take, or all while it is Overruled: while the others find it late.
	Relief    Relief
	Overruled bool
	healthy   time.Duration
	witness   witness
}

// Lost reports whether the peer has been silent for so long that its claims are void.
func (p Peer) Lost() bool { return p.Silent >= timing.PeerUnfit }

// FailingOver reports whether some peer has just fallen silent, so that its groups and stations are still finding other nodes.
func (a *Assessment) FailingOver() bool {
	for _, p := range a.Peers {
		if p.Silent > 0 && !p.Lost() && p.Relief.Weight() > 0 {
			return true
		}
	}
	return false
}

// judgePeers returns a new map, so that an Assessment never changes.
func judgePeers(was map[uint32]Peer, o *Observations, own Wait, speed float64, passed time.Duration) map[uint32]Peer {
	peers := make(map[uint32]Peer, len(o.Peers))
	for _, id := range o.Peers {
		p := was[id]
		beacon := o.Alive[id]
		heard, fit := beacon != nil, !beacon.GetUnfit()
		if p.Silent += passed; heard {
			p.Silent, p.Estranged, p.Relief = 0, 0, ReliefOf(beacon.Relief)
		} else {
			var wayRound bool
			heard, fit, wayRound = hearsay(id, o.Alive)
			if heard {
				p.Relief = reliefByHearsay(id, o.Alive)
			}
			if p.Estranged += passed; wayRound {
				p.Estranged = 0
			}
		}
		p.witness.look(beacon, o.RoundTrips[id], own, speed, passed)
		if p.Overruled = foundLate(id, o.Alive, int(min(p.witness.left, 1))); p.Overruled && p.Relief.Weight() > 0 {
			p.Relief, p.Fit, fit = Relief{allSteps, api.Resource_RESOURCE_CPU}, false, false
		}
		switch {
		case !heard:
			p.healthy, p.Missing = 0, p.Missing+passed
			p.Fit = p.Fit && p.Missing < timing.PeerUnfit
		case !fit:
			p.Fit, p.Missing, p.healthy = false, 0, 0
		default:
			p.healthy, p.Missing = p.healthy+passed, 0
			p.Fit = p.Fit || p.healthy >= timing.PeerFit
		}
		peers[id] = p
	}
	return peers
}

// hearsay is what at least half of the nodes in reach, counting this one, say of a peer that does not answer. Going by it, both
// ends of a cut link balance the leaders as everyone else does.
// If one of those nodes also hears all the rest, there is a way round, and neither end gives the other up.
func hearsay(id uint32, alive map[uint32]*peerpb.Beacon) (heard, fit, wayRound bool) {
	var findFit, findUnfit int
	for witness, beacon := range alive {
		if slices.Contains(beacon.HearsFit, id) {
			findFit++
		} else if slices.Contains(beacon.HearsUnfit, id) {
			findUnfit++
		} else {
			continue
		}
		wayRound = wayRound || hearsAll(witness, alive)
	}
	heard = 2*(findFit+findUnfit) > len(alive)
	return heard, findUnfit == 0, heard && wayRound
}

func reliefByHearsay(id uint32, alive map[uint32]*peerpb.Beacon) (most Relief) {
	for _, witness := range slices.Sorted(maps.Keys(alive)) {
		for _, heard := range alive[witness].HearsRelieved {
			if heard.Node == id && heard.Relief.GetSteps() > most.Steps {
				most = ReliefOf(heard.Relief)
			}
		}
	}
	return most
}

func hearsAll(witness uint32, alive map[uint32]*peerpb.Beacon) bool {
	for id := range alive {
		if id != witness && !Hears(alive[witness], id) {
			return false
		}
	}
	return true
}

// Hears reports whether the sender of a beacon, if there is one, hears a node.
func Hears(b *peerpb.Beacon, id uint32) bool {
	return slices.Contains(b.GetHearsFit(), id) || slices.Contains(b.GetHearsUnfit(), id)
}

// Heard is for a beacon. It has only what this node hears itself, so that no rumour keeps itself alive.
func Heard(alive map[uint32]*peerpb.Beacon) (fit, unfit []uint32, relieved []*peerpb.HeardRelief) {
	for _, id := range slices.Sorted(maps.Keys(alive)) {
		if relief := alive[id].Relief; relief != nil {
			relieved = append(relieved, &peerpb.HeardRelief{Node: id, Relief: relief})
		}
		if alive[id].Unfit {
			unfit = append(unfit, id)
		} else {
			fit = append(fit, id)
		}
	}
	return fit, unfit, relieved
}

// CutOff reports whether the peer is up, and only this node does not hear it.
func (p Peer) CutOff() bool { return p.Silent > 0 && p.Missing == 0 }

// lostPeers names none if this node hears only a minority, since the fault is then more likely its own.
func lostPeers(o *Observations, peers map[uint32]Peer) []uint32 {
	lost := slices.DeleteFunc(slices.Clone(o.Peers), func(peer uint32) bool { return o.Alive[peer] != nil && !peers[peer].Overruled })
	if 2*len(lost) > len(o.Peers) {
		return nil
	}
	return lost
}

// AnyFit reports whether one of the beacons is from a node that could take over.
func AnyFit(alive map[uint32]*peerpb.Beacon) bool {
	for _, beacon := range alive {
		if !beacon.Unfit {
			return true
		}
	}
	return false
}
