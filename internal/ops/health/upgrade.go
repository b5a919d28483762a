package health

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/topology"
)

// awaitsRaise reports whether a node of one level refuses reports in a cluster of another.
func awaitsRaise(node, cluster uint32) bool {
	return node > levels.Lowest && !topology.TakesReports(cluster)
}

// levelProblems must come first, since a node that is too old also looks like a broken link, or one that is down.
func levelProblems(r Report, status *api.ClusterStatus) []Problem {
	if !slices.ContainsFunc(r.Nodes, func(n Node) bool { return awaitsRaise(n.Level, r.Level) }) {
		return nil
	}
	p := Problem{Kind: "level_too_old", State: Degraded, Risk: AtRisk, Data: spooled,
		What: fmt.Sprintf("The cluster is still at level %d of formats, so the upgraded nodes take no reports for the shards that they lead.", r.Level),
		Do:   fmt.Sprintf("The cluster takes up level %d by itself, once the metadata group has a leader, and no node runs a release of a lower level.", levels.Lowest)}
	if old := topology.Outdated(status.Nodes); len(old) > 0 {
		p.Do = fmt.Sprintf("Upgrade or stop %s, to which the upgraded nodes do not connect. ", nameNumbers("node", old)) + p.Do
	}
	if slices.ContainsFunc(r.Groups, func(g Group) bool { return g.awaitsLevel }) {
		p.State = Unavailable
	}
	return []Problem{p}
}

// upgradeProblems tells of an upgrade that has begun and is not final.
func upgradeProblems(r Report) []Problem {
	var newest uint32
	for _, n := range r.Nodes {
		newest = max(newest, n.Level)
	}
	if newest <= r.Level || awaitsRaise(newest, r.Level) {
		return nil
	}
	var left []uint32
	for _, n := range r.Nodes {
		if n.Error == "" && n.Level < newest {
			left = append(left, n.ID)
		}
	}
	p := Problem{Kind: "upgrade_not_final", State: Degraded, Upgrade: true, Risk: AtRisk, Details: levels.Level(r.Level).Lacks(),
		Data: "The faults above remain until the upgrade is final. Until then any node can go back to the earlier release with its data.",
		What: fmt.Sprintf("Every node that answers is upgraded to level %d, and the upgrade waits to be made final.", newest),
		Do:   "When you no longer need a way back, run `reweave cluster finalize`."}
	if len(left) > 0 {
		p.What = fmt.Sprintf("An upgrade to level %d is half done: the earlier release still runs on %s.", newest, nameNumbers("node", left))
		p.Do = "Upgrade the rest, one at a time. " + p.Do
	}
	return []Problem{p}
}
