package topology

import (
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// Crowding is a zone that holds a majority of the replicas of some groups.
type Crowding struct {
	Zone   string `json:"zone"`
	Groups int    `json:"groups"`
}

// CrowdingRemedy says what ends any Crowding, since place spreads each group over as many zones as there are.
const CrowdingRemedy = "A cluster outlives the loss of a zone only if it has nodes in three, and with five replicas, two or more in two of them: add one with `reweave cluster add --zone`."

func (c Crowding) String() string {
	return fmt.Sprintf("zone %q holds a majority of the replicas in %d of the groups, so the loss of that zone would stop them", c.Zone, c.Groups)
}

// Crowded lists such zones by name. Nodes that were given no zone are not taken to share one.
func Crowded(t *api.Topology) (all []Crowding) {
	groups := map[string]int{}
	for _, placement := range Groups(t) {
		replicas := map[string]int{}
		for _, id := range placement.GetNodes() {
			zone := Find(t, id).GetZone()
			replicas[zone]++
			if zone != "" && replicas[zone] == quorum.Majority(SizeOf(placement)) {
				groups[zone]++
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(groups)) {
		all = append(all, Crowding{zone, groups[zone]})
	}
	return all
}

// NewlyCrowded lists the zones that hold a majority of more groups after a change than before it.
func NewlyCrowded(before, after *api.Topology) []Crowding {
	was := Crowded(before)
	return slices.DeleteFunc(Crowded(after), func(c Crowding) bool {
		return slices.ContainsFunc(was, func(old Crowding) bool { return old.Zone == c.Zone && old.Groups >= c.Groups })
	})
}

// SameZone returns the addresses of the other active nodes in a node's zone, if it has one.
func SameZone(t *api.Topology, id uint32) (addresses []string) {
	zone := Find(t, id).GetZone()
	for _, n := range Active(t) {
		if zone != "" && n.Zone == zone && n.Id != id {
			addresses = append(addresses, n.Address)
		}
	}
	return addresses
}
