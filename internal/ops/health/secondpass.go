package health

import (
	"cmp"

	"fernmoor.example/reweave/api"
)

// SecondPass describes the searching of reports again, after their keys or their siblings have come.
type SecondPass struct {
	// ReachS is how far back every replica can read.
	ReachS float64 `json:"reach_s"`
	// Owed counts the passes that are not done, and Reports those that the nodes have searched since they started.
	Owed    uint32 `json:"owed"`
	Reports uint64 `json:"reports"`
}

func (p *SecondPass) add(node *api.SecondPassStatus) {
	p.ReachS = cmp.Or(min(p.ReachS, node.GetReachS()), p.ReachS, node.GetReachS())
	p.Owed, p.Reports = p.Owed+node.GetOwed(), p.Reports+node.GetReports()
}
