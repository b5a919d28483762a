package pilot

import "fernmoor.example/reweave/internal/lab/sim/damage"

// On channels whose causes are known, the estimate has been off by this much. See journal/demodulated-damage.md.
const collisionsError = 0.06

// collisionShare estimates how many of the copies with known damage met a frame of their own spreading factor.
func (s *Sample) collisionShare() Estimate {
	var seen []damage.Seen
	for _, d := range s.library.shelves[shelf{copies: 1}] {
		for _, one := range d {
			seen = append(seen, damage.Seen{Mask: one.flip, SF: int(one.sf)})
		}
	}
	share, standardError := damage.CollisionShare(streamCollisions.rand(s.seed), seen)
	return Estimate{Value: share, Low: max(share-2*standardError-collisionsError, 0), High: min(share+2*standardError+collisionsError, 1)}
}
