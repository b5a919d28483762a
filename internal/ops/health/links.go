package health

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
)

// linksCut names the nodes that answer, yet do not hear each other.
func linksCut(status *api.ClusterStatus) []Problem {
	down := func(id uint32) bool {
		return !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Id == id && n.Error == "" })
	}
	var links []string
	for _, n := range status.Nodes {
		if unheard := slices.DeleteFunc(slices.Sorted(slices.Values(n.Unheard)), down); len(unheard) > 0 {
			links = append(links, fmt.Sprintf("node %d does not hear %s", n.Id, nameNumbers("node", unheard)))
		}
	}
	if links == nil {
		return nil
	}
	return []Problem{{Kind: "link_cut", State: Degraded, What: "Some nodes are up, but cannot reach each other.", Details: links,
		Risk: Safe, Data: "No data is lost: reports go by way of another node. Another failure may stop service.",
		Do: "Mend the network between them, and stop no node meanwhile."}}
}
