package dashboard

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/report"
)

// labelsOfListed looks up the meters that a status lists. It remembers none, so an erasure takes them off the page.
// If the answer is slow, the page shows the EUIs alone.
func labelsOfListed(ctx context.Context, source report.Labeller, cluster *api.ClusterStatus) map[frame.EUI64]report.Labels {
	const patience = 300 * time.Millisecond
	var euis []uint64
	for _, n := range cluster.Nodes {
		for _, m := range n.WorstMeters {
			euis = append(euis, m.DevEui)
		}
		for _, r := range n.RecentRecoveries {
			euis = append(euis, r.DevEui)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, _ := source.Labels(ctx, euis...)
	labels := map[frame.EUI64]report.Labels{}
	for i, l := range found {
		if l.GetExternalId() != "" || len(l.GetTags()) > 0 {
			labels[frame.EUI64(euis[i])] = report.NewLabels(l.ExternalId, l.Tags)
		}
	}
	return labels
}
