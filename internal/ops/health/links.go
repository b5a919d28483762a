package health

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
)

// linksCut names the nodes that answer, yet do not hear each other. One that is starved of CPU is late on sound links.
func linksCut(status *api.ClusterStatus) []Problem {
	up := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *api.NodeStatus) bool { return n.Error != "" || reliefOf(n).Starved() })
	down := func(id uint32) bool {
		return !slices.ContainsFunc(up, func(n *api.NodeStatus) bool { return n.Id == id })
	}
	var links []string
	var stranded []uint32
	for _, n := range up {
		unheard := slices.DeleteFunc(slices.Sorted(slices.Values(n.Unheard)), down)
		if len(unheard) == 0 {
			continue
		}
		links = append(links, fmt.Sprintf("node %d does not hear %s", n.Id, nameNumbers("node", unheard)))
		bridges := func(via *api.NodeStatus) bool {
			return !slices.ContainsFunc(unheard, func(id uint32) bool { return id == via.Id || slices.Contains(via.Unheard, id) })
		}
		if !slices.ContainsFunc(up, bridges) {
			stranded = append(stranded, n.Id)
		}
	}
	if links == nil {
		return nil
	}
	p := Problem{Kind: "link_cut", State: Degraded, What: "Some nodes are up, but cannot reach each other.", Details: links,
		Risk: Safe, Data: "No data is lost: reports go by way of another node. Another failure may stop service.",
		Do: "Mend the network between them, and stop no node meanwhile."}
	if len(links) == len(up) { // or else stations and commands find the node that hears all
		p.What += " None hears all the others, so changes to meters and consumers may fail until one is marked dead."
		if stranded != nil {
			p.Risk, p.Data = AtRisk, fmt.Sprintf("There is no way round for %s, so some reports may be refused. %s", nameNumbers("node", stranded), spooled)
		}
	}
	return []Problem{p}
}
