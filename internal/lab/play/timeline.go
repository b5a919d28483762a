package play

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// Point describes one interval of a run. The waits are those that ended in it.
type Point struct {
	Seconds       float64 `json:"t_s"` // the interval's end, from the start of the log
	OfferedPerS   float64 `json:"offered_per_s"`
	AckedPerS     float64 `json:"acked_per_s"`
	RefusalsPerS  float64 `json:"refusals_per_s"`
	DeliveredPerS float64 `json:"delivered_per_s"`
	RebuiltPerS   float64 `json:"rebuilt_per_s"`
	AckP99Ms      float64 `json:"ack_p99_ms"`
	AckMaxMs      float64 `json:"ack_max_ms"`
	DeliverP99Ms  float64 `json:"deliver_p99_ms"`
	DeliverMaxMs  float64 `json:"deliver_max_ms"`
	// NoCleanCopy and Recovered go by a reading's first offer, and are known only once the run has ended.
	NoCleanCopy     int64  `json:"no_clean_copy"`
	Recovered       int64  `json:"recovered"`
	FailedMICTrials uint64 `json:"failed_mic_trials"`
	// In order of node id.
	NodeCores []float64 `json:"node_cores"`
	NodeRSSMB []float64 `json:"node_rss_mb"`

	end time.Time
}

func (p Point) String() string {
	return fmt.Sprintf("%5.0f s  offered %7.0f/s  acknowledged %7.0f/s  refused %6.0f/s  delivered %6.0f/s  p99 %.0f and %.0f ms  cores %.1f  MB %.0f",
		p.Seconds, p.OfferedPerS, p.AckedPerS, p.RefusalsPerS, p.DeliveredPerS, p.AckP99Ms, p.DeliverP99Ms, p.NodeCores, p.NodeRSSMB)
}

// timeline turns running totals into Points.
type timeline struct {
	points    []Point
	at        time.Duration
	counts    audit.Result
	cpu       map[uint32]float64
	micTrials uint64
}

func (t *timeline) add(start, now time.Time, counts audit.Result, waits audit.Interval, nodes []NodeUse) Point {
	at := now.Sub(start)
	seconds, before := (at - t.at).Seconds(), t.counts
	rate := func(now, before int64) float64 { return float64(now-before) / seconds }
	p := Point{
		Seconds: at.Seconds(), end: now,
		OfferedPerS: rate(counts.Reports, before.Reports), AckedPerS: rate(counts.Acked, before.Acked),
		RefusalsPerS: rate(counts.Refusals, before.Refusals), DeliveredPerS: rate(counts.Delivered, before.Delivered),
		RebuiltPerS: rate(counts.DeliveredRebuilt, before.DeliveredRebuilt),
		AckP99Ms:    waits.AckP99Ms, AckMaxMs: waits.AckMaxMs, DeliverP99Ms: waits.DeliverP99Ms, DeliverMaxMs: waits.DeliverMaxMs,
	}
	cpu := map[uint32]float64{}
	for _, n := range nodes {
		cpu[n.ID], p.FailedMICTrials = n.CPUSeconds, p.FailedMICTrials+n.FailedMICTrials
		p.NodeCores, p.NodeRSSMB = append(p.NodeCores, (n.CPUSeconds-t.cpu[n.ID])/seconds), append(p.NodeRSSMB, n.RSSMB)
	}
	p.FailedMICTrials, t.micTrials = p.FailedMICTrials-t.micTrials, p.FailedMICTrials
	t.points, t.at, t.counts, t.cpu = append(t.points, p), at, counts, cpu
	return p
}

// addUnclean counts each reading in the interval of its first offer.
func addUnclean(points []Point, all iter.Seq[audit.Unclean]) {
	for u := range all {
		if i, _ := slices.BinarySearchFunc(points, u.Offered, func(p Point, at time.Time) int { return p.end.Compare(at) }); i < len(points) {
			if points[i].NoCleanCopy++; u.Recovered {
				points[i].Recovered++
			}
		}
	}
}
