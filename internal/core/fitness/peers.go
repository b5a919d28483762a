package fitness

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/timing"
)

// Peer is how another node has looked lately. It changes slowly, since each change moves leaders.
type Peer struct {
	// Fit says that it should be given groups to lead.
	Fit bool
	// Silent is for how long it has not answered.
	Silent  time.Duration
	healthy time.Duration
}

// Lost reports whether the peer has been silent for so long that its claims are void.
func (p Peer) Lost() bool { return p.Silent >= timing.PeerUnfit }

// judgePeers returns a new map, so that an Assessment never changes.
func judgePeers(was map[uint32]Peer, o *Observations, passed time.Duration) map[uint32]Peer {
	peers := make(map[uint32]Peer, len(o.Peers))
	for _, id := range o.Peers {
		p := was[id]
		switch beacon := o.Alive[id]; {
		case beacon == nil:
			p.healthy, p.Silent = 0, p.Silent+passed
			p.Fit = p.Fit && !p.Lost()
		case beacon.Unfit:
			p = Peer{}
		default:
			p.healthy, p.Silent = p.healthy+passed, 0
			p.Fit = p.Fit || p.healthy >= timing.PeerFit
		}
		peers[id] = p
	}
	return peers
}

// lostPeers names none if this node hears only a minority, since the fault is then more likely its own.
func lostPeers(o *Observations) []uint32 {
	lost := slices.DeleteFunc(slices.Clone(o.Peers), func(peer uint32) bool { return o.Alive[peer] != nil })
	if 2*len(lost) > len(o.Peers) {
		return nil
	}
	return lost
}

// AnyFit reports whether one of the beacons is from a node that could take over.
func AnyFit(alive map[uint32]*control.Beacon) bool {
	for _, beacon := range alive {
		if !beacon.Unfit {
			return true
		}
	}
	return false
}
