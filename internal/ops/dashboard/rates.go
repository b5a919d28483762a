package dashboard

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
)

// point holds the cluster's rates, each a second, between two polls.
type point struct {
	UnixMs    int64   `json:"unix_ms"`
	Clean     float64 `json:"clean"`
	Recovered float64 `json:"recovered"`
	// Rescued and Lost are less what late copies take back, but never negative.
	Rescued float64 `json:"rescued"`
	Lost    float64 `json:"lost"`
	// Found is by how much late readings outnumber new losses.
	Found float64 `json:"found"`
	// Failed counts reports that gave no reading, but for noise.
	Failed float64 `json:"failed"`
	// Overdue is the readings that fall overdue by their meters' intervals.
	Overdue float64 `json:"overdue"`
}

// load holds one node's rates, each a second.
type load struct {
	Cores   float64 `json:"cores"`
	Acked   float64 `json:"acked"`
	Refused float64 `json:"refused"`
}

// rates works out rates shard by shard, each from its own last sighting. A sum
// of totals would fall when a shard went out of sight, and leap on its return.
type rates struct {
	shards map[uint32]sighting
	nodes  map[uint32]*api.NodeStatus
}

type sighting struct {
	totals *api.ShardTotals
	at     time.Time
}

// update reports false at the first poll, which has nothing to compare with.
func (r *rates) update(cluster *api.ClusterStatus, assessed health.Report, now time.Time) (point, map[uint32]load, bool) {
	known := r.shards != nil
	if !known {
		r.shards = map[uint32]sighting{}
	}
	p := point{UnixMs: now.UnixMilli(), Overdue: assessed.Totals.OverduePerS}
	for _, g := range assessed.Groups {
		is := g.Furthest.GetTotals()
		if is == nil || is.Behind || len(g.Ready) == 0 { // a replica that catches up races through old counts
			continue
		}
		was, seen := r.shards[g.ID]
		r.shards[g.ID] = sighting{is, now}
		if !seen {
			continue
		}
		seconds := now.Sub(was.at).Seconds()
		before, after := was.totals.Tally(), is.Tally()
		p.Clean += rate(was.totals.ReadingsClean, is.ReadingsClean, seconds)
		p.Recovered += rate(was.totals.ReadingsRecovered, is.ReadingsRecovered, seconds)
		if g.Children != nil { // what a split hands to the children has not been taken back
			before.Rescued, before.Lost = min(before.Rescued, after.Rescued), min(before.Lost, after.Lost)
		}
		p.Rescued += rate(before.Rescued, after.Rescued, seconds) - rate(after.Rescued, before.Rescued, seconds)
		p.Lost += rate(before.Lost, after.Lost, seconds) - rate(after.Lost, before.Lost, seconds)
		p.Failed += rate(failed(was.totals), failed(is), seconds)
	}
	p.Rescued, p.Lost, p.Found = max(p.Rescued, 0), max(p.Lost, 0), max(-p.Lost, 0)

	loads, nodes := map[uint32]load{}, map[uint32]*api.NodeStatus{}
	for _, is := range cluster.Nodes {
		if is.Error != "" {
			continue
		}
		nodes[is.Id] = is
		if was := r.nodes[is.Id]; was != nil && is.UptimeS > was.UptimeS {
			seconds := is.UptimeS - was.UptimeS
			loads[is.Id] = load{max(0, is.CpuS-was.CpuS) / seconds,
				rate(was.ReportsAcked, is.ReportsAcked, seconds), rate(was.ReportsRefused, is.ReportsRefused, seconds)}
		}
	}
	r.nodes = nodes
	return p, loads, known
}

func rate(was, is uint64, seconds float64) float64 {
	if is <= was || seconds <= 0 {
		return 0
	}
	return float64(is-was) / seconds
}

func failed(t *api.ShardTotals) (reports uint64) {
	for reason, n := range t.Unrecoverable {
		if api.Reason(reason) != api.Reason_REASON_NOISE {
			reports += n
		}
	}
	return reports
}
