package topology

import (
	"math"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// NodeRevocations returns the revocations that may be of nodes' credentials.
func NodeRevocations(t *api.Topology) (some []*api.Revocation) {
	for _, r := range t.Revoked {
		if pki.MayBarNode(r) {
			some = append(some, r)
		}
	}
	return some
}

// Barred returns what clients must know so as to trust no former node, and no data that was given up.
func Barred(t *api.Topology) []*api.Revocation {
	barred := NodeRevocations(t)
	for _, n := range t.Nodes {
		if n.State == removed {
			barred = append(barred, &api.Revocation{Identity: pki.NodeIdentity(n.Id).String(), IssuedUpToUnix: math.MaxInt64})
		}
	}
	for _, h := range t.Histories {
		if len(h.Groups) > 0 {
			barred = append(barred, pki.BarLostData(h.Name))
		}
	}
	return barred
}
