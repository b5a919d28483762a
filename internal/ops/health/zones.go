package health

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

const zoneMajority = "zone_majority"

// zoneProblems tells of a cluster that has had three zones, and can no longer lose one. A cluster that
// was built with fewer only gets a note, since an alert that stands for ever would hide every other.
func zoneProblems(r Report, top *api.Topology) (problems []Problem) {
	ever := map[string]bool{}
	for _, n := range top.GetNodes() { // removed ones too
		ever[n.Zone] = true
	}
	for _, c := range r.CrowdedZones {
		if len(ever) >= topology.Replicas {
			problems = append(problems, Problem{Kind: zoneMajority, State: Degraded, What: "A zone is missing: " + c.String() + ".",
				Risk: Safe, Data: "No data is lost, but one failure can now stop service.", Do: topology.CrowdingRemedy})
		}
	}
	return problems
}
