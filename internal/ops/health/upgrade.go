package health

import (
	"fmt"

	"fernmoor.example/reweave/internal/cluster/levels"
)

// upgradeProblems tells of an upgrade that has begun and is not final.
func upgradeProblems(r Report) []Problem {
	var newest uint32
	for _, n := range r.Nodes {
		newest = max(newest, n.Level)
	}
	if newest <= r.Level {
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
