package health

import (
	"cmp"
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/report"
)

// Forwarder is a process that some node hears.
type Forwarder struct {
	Process string `json:"process"`
	Share   string `json:"share,omitempty"`
	// State is active, starting, standing by or stopping.
	State string `json:"state"`
	// Problem says why it cannot reach its target.
	Problem string `json:"problem,omitempty"`
}

func forwardersOf(status *api.ClusterStatus, consumer string) (all []Forwarder) {
	seen := map[uint64]bool{}
	for _, node := range status.Nodes {
		for _, f := range node.Forwarders {
			if f.Name == consumer && !seen[f.Id] {
				all, seen[f.Id] = append(all, forwarderOf(f)), true
			}
		}
	}
	slices.SortFunc(all, func(a, b Forwarder) int {
		return cmp.Or(cmp.Compare(a.Share, b.Share), cmp.Compare(a.State, b.State), cmp.Compare(a.Process, b.Process))
	})
	return all
}

func forwarderOf(said *api.Forwarder) Forwarder {
	f := Forwarder{Process: said.Process, State: "active", Problem: said.Problem}
	switch {
	case said.Waiting && said.Standby:
		f.State = "standing by"
	case said.Waiting:
		f.State = "stopping"
	case said.Holder == 0:
		f.State = "starting"
	}
	if said.ShareCount > 1 {
		f.Share = fmt.Sprintf("%d/%d", said.ShareIndex+1, said.ShareCount)
	}
	return f
}

func (f Forwarder) String() string {
	text := "Forwarder " + f.Process + " is " + f.State
	if f.Share != "" {
		text += " for share " + f.Share
	}
	if f.Problem != "" {
		text += ", and cannot reach its target: " + f.Problem
	}
	return report.Printable(text)
}
