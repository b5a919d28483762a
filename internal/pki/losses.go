package pki

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
)

// A node that was given up keeps its certificate, since it may return with an empty disk. So it is known by what it says:
// each node lists the losses that its cluster has accepted, oldest first, and one that runs on its old data lacks the last.

// lossPrefix begins no holder's identity, so no admin can revoke it, and an older release passes over it.
const lossPrefix = "loss:"

// ErrGivenUp reports a node whose data may be from before an accepted loss.
var ErrGivenUp = errors.New("another node has told of an accepted loss that this one does not know, so it may have been given up")

// BarLostData returns what a node's list of the barred says of the accepted loss that began a history.
func BarLostData(history uint64) *api.Revocation {
	return &api.Revocation{Identity: fmt.Sprintf("%s%x", lossPrefix, history)}
}

func lossesIn(barred []*api.Revocation) (names []string) {
	for _, r := range barred {
		if strings.HasPrefix(r.GetIdentity(), lossPrefix) {
			names = append(names, r.Identity)
		}
	}
	return names
}

// TrustsData returns ErrGivenUp if a node that is not barred has gone on from the history of one that gives this list.
// Histories that have parted do not outrank each other: an operator made each, and may have lost the first too.
func (c *Credential) TrustsData(barred []*api.Revocation) error {
	c.trust.mu.Lock()
	defer c.trust.mu.Unlock()
	known := lossesIn(barred)
	for _, w := range c.trust.words {
		later := lossesIn(w.Barred)
		if len(later) <= len(known) || !slices.Equal(later[:len(known)], known) || RestoreIn(w.Barred) != RestoreIn(barred) {
			continue
		}
		if _, discredited := c.trust.barrer(w.From); !discredited {
			return ErrGivenUp
		}
	}
	return nil
}
