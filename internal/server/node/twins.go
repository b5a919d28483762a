package node

import (
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// twinAlerts tells of meters that the first release stored with one address and
// network key. Each shard's leader tells of its own.
func (n *Node) twinAlerts() []string {
	var sessions uint64
	var example *api.KeyConflict
	for _, s := range n.hostedShards() {
		if totals := s.summary.Load().totals; totals.GetKeyConflicts() > 0 && s.group.Status().Leading {
			sessions, example = sessions+totals.KeyConflicts, totals.KeyConflict
		}
	}
	if sessions == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d meters share an address and network key with another, and deliver nothing. "+
		"One pair is %s and %s. Remove the one whose EUI is wrong, with `reweave meters remove`.",
		sessions, frame.EUI64(example.DevEui), frame.EUI64(example.OtherDevEui))}
}
