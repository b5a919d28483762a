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
	// Unrecoverable counts copies that were too damaged. Noise is no lost reading.
	Unrecoverable float64 `json:"unrecoverable"`
	// AirtimeSaved is a share; see health.AirtimeSaved.
	AirtimeSaved float64 `json:"airtime_saved"`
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
func (r *rates) update(cluster *api.ClusterStatus, groups []health.Group, now time.Time) (point, map[uint32]load, bool) {
	known := r.shards != nil
	if !known {
		r.shards = map[uint32]sighting{}
	}
	p := point{UnixMs: now.UnixMilli()}
	var spent, recovered, asPlain float64
	for _, g := range groups {
		is := g.Furthest.GetTotals()
		if is == nil || len(g.Ready) == 0 { // a replica that catches up races through old counts
			continue
		}
		was, seen := r.shards[g.ID]
		r.shards[g.ID] = sighting{is, now}
		if !seen {
			continue
		}
		seconds := now.Sub(was.at).Seconds()
		p.Clean += rate(was.totals.ReadingsClean, is.ReadingsClean, seconds)
		p.Recovered += rate(was.totals.ReadingsRecovered, is.ReadingsRecovered, seconds)
		p.Unrecoverable += rate(tooDamaged(was.totals), tooDamaged(is), seconds)
		spent += rate(was.totals.AirtimeUs, is.AirtimeUs, seconds)
		recovered += rate(was.totals.AirtimeRecoveredUs, is.AirtimeRecoveredUs, seconds)
		asPlain += rate(was.totals.AirtimeAsPlainUs, is.AirtimeAsPlainUs, seconds)
	}
	p.AirtimeSaved = health.AirtimeSaved(spent, recovered, asPlain)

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

func tooDamaged(t *api.ShardTotals) uint64 {
	if len(t.Unrecoverable) <= int(api.Reason_REASON_TOO_DAMAGED) {
		return 0
	}
	return t.Unrecoverable[api.Reason_REASON_TOO_DAMAGED]
}
