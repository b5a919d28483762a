package health

import (
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/report"
)

// Shards sums up a cluster's shards and their splits.
type Shards struct {
	// Live ones take reports, and include those that are Splitting until their children begin.
	Live      int      `json:"live"`
	Sealed    int      `json:"sealed"`
	Splitting []uint32 `json:"splitting,omitempty"`
	// Advice says why a split is advisable, if it is.
	Advice string `json:"advice,omitempty"`
	// ReadersMissingSplits would be stopped by a split, which is therefore refused.
	ReadersMissingSplits []string `json:"readers_missing_splits,omitempty"`
}

const (
	// With fewer shards to lead, nodes get uneven shares, and a failed node's load falls on one or two others.
	leastShardsPerNode = 3
	// A larger shard is slow to rebuild and to split.
	mostSessionsPerShard = 3_000_000
)

func shardsOf(groups []Group, status *api.ClusterStatus) (s Shards) {
	var large []uint32
	for _, g := range groups {
		if g.splitting {
			s.Splitting = append(s.Splitting, g.ID)
		}
		switch {
		case g.Sealed:
			s.Sealed++
		case !g.Metadata:
			if s.Live++; g.Furthest.GetTotals().GetSessions() > mostSessionsPerShard {
				large = append(large, g.ID)
			}
		}
	}
	for _, node := range status.Nodes {
		s.ReadersMissingSplits = append(s.ReadersMissingSplits, node.ReadersMissingSplits...)
	}
	slices.Sort(s.ReadersMissingSplits)
	s.ReadersMissingSplits = slices.Compact(s.ReadersMissingSplits)
	switch nodes := len(topology.Active(status.Topology)); {
	case s.Splitting != nil || 2*s.Live > topology.MaxShards:
	case large != nil:
		s.Advice = fmt.Sprintf("there are over %s sessions in %s, and so large a shard is slow to rebuild", count(mostSessionsPerShard), nameNumbers("shard", large))
	case nodes > topology.NodesNeeded(status.Topology) && s.Live < leastShardsPerNode*nodes:
		s.Advice = fmt.Sprintf("%d nodes cannot share %d shards evenly through a failure", nodes, s.Live)
	}
	return s
}

func (s Shards) notes() (text string) {
	if s.Splitting != nil {
		text += fmt.Sprintf("\nNote: splits are under way in %s. They go on by themselves.\n", nameNumbers("shard", s.Splitting))
	}
	if s.Advice != "" {
		text += fmt.Sprintf("\nNote: %s. `reweave cluster split` divides shards in two, under load.\n", s.Advice)
	}
	if s.Advice != "" && s.ReadersMissingSplits != nil {
		text += fmt.Sprintf("  First upgrade these consumers, which would miss the new shards: %s.\n", report.Printable(strings.Join(s.ReadersMissingSplits, ", ")))
	}
	return text
}
