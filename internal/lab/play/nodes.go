package play

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// NodeUse is what one node has used since the play began.
type NodeUse struct {
	ID              uint32  `json:"id"`
	CPUSeconds      float64 `json:"cpu_s"`
	RSSMB           float64 `json:"rss_mb"`
	RSSMaxMB        float64 `json:"rss_max_mb"`
	FailedTagTrials uint64  `json:"failed_tag_trials"`
	FailedMICTrials uint64  `json:"failed_mic_trials"`
}

const bytesPerMB = 1e6

// nodeWatch adds up the nodes' own counts, which begin afresh when one restarts.
// What a node does between its last sample and its death is missed. The CPU and
// memory of local nodes are read from the kernel instead, and miss nothing.
type nodeWatch struct {
	admin *client.Client
	local *localcluster.Cluster // may be nil

	mu        sync.Mutex
	last      map[uint32]*api.NodeStatus
	use       map[uint32]NodeUse
	cpuBefore map[uint32]time.Duration // of local nodes
}

func watchNodes(ctx context.Context, admin *client.Client, local *localcluster.Cluster) (*nodeWatch, error) {
	w := &nodeWatch{admin: admin, local: local, last: map[uint32]*api.NodeStatus{}, use: map[uint32]NodeUse{}, cpuBefore: map[uint32]time.Duration{}}
	err := w.sampleWithin(ctx, client.DefaultPatience) // the run cannot start without it
	for id := range w.use {
		w.use[id] = NodeUse{ID: id}
	}
	for _, n := range w.localNodes() {
		w.cpuBefore[n.ID] = n.Usage().CPU
	}
	return w, err
}

func (w *nodeWatch) localNodes() []*localcluster.Node {
	if w.local == nil {
		return nil
	}
	return w.local.Nodes()
}

func (w *nodeWatch) sample(ctx context.Context) error { return w.sampleWithin(ctx, 5*time.Second) }

func (w *nodeWatch) sampleWithin(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cluster, err := w.admin.GetStatus(ctx, &api.StatusRequest{})
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, now := range cluster.GetNodes() {
		if now.Error != "" {
			continue
		}
		last, use := w.last[now.Id], w.use[now.Id]
		if now.UptimeS < last.GetUptimeS() {
			last = nil
		}
		use.ID, use.RSSMB = now.Id, float64(now.ResidentBytes)/bytesPerMB
		use.RSSMaxMB = max(use.RSSMaxMB, use.RSSMB)
		use.CPUSeconds += max(0, now.CpuS-last.GetCpuS())
		use.FailedTagTrials += now.FailedTagTrials - min(now.FailedTagTrials, last.GetFailedTagTrials())
		use.FailedMICTrials += now.FailedMicTrials - min(now.FailedMicTrials, last.GetFailedMicTrials())
		w.last[now.Id], w.use[now.Id] = now, use
	}
	return err
}

// nodes lists each node's use, in order of id.
func (w *nodeWatch) nodes() []NodeUse {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := maps.Clone(w.use)
	for _, n := range w.localNodes() {
		if kernel := n.Usage(); kernel.PeakResident > 0 {
			all[n.ID] = NodeUse{
				ID: n.ID, CPUSeconds: (kernel.CPU - w.cpuBefore[n.ID]).Seconds(), FailedTagTrials: all[n.ID].FailedTagTrials, FailedMICTrials: all[n.ID].FailedMICTrials,
				RSSMB: float64(kernel.Resident) / bytesPerMB, RSSMaxMB: float64(kernel.PeakResident) / bytesPerMB,
			}
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b NodeUse) int { return int(a.ID) - int(b.ID) })
}
