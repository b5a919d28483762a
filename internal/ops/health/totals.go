package health

import (
	"cmp"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/ops/report"
)

// Totals are the cluster's counts since it was made, with each shard once.
type Totals struct {
	report.Figures
	// Partial means that they may be too low, since some shard has no replica that is known to be up to date.
	Partial bool `json:"partial,omitempty"`
	tally   *api.Tally
	// Overdue are the missing readings that are not among the lost: their meters' intervals show them, and no gap in a counter does. They may still come.
	Overdue uint64 `json:"overdue"`
	// OverduePerS is how many have lately fallen overdue in a second.
	OverduePerS float64 `json:"overdue_per_s"`

	// Scheduled counts the meters that have an interval, and Silent those of them that have missed their last two readings.
	Scheduled uint64 `json:"scheduled_meters"`
	Silent    uint64 `json:"silent_meters"`
	// SilentUnscheduled counts the meters with no interval that have had a reading, but none yesterday or today.
	SilentUnscheduled uint64 `json:"silent_unscheduled_meters"`

	Sessions  uint64 `json:"sessions"`
	Held      uint64 `json:"held_copies"`
	Clean     uint64 `json:"readings_clean"`
	Recovered uint64 `json:"readings_recovered"`
	// AppKeyChanges counts how often a live session has been given another AppSKey.
	AppKeyChanges uint64 `json:"app_key_changes"`
	// Kept counts the intact frames that wait for their keys or a second frame, and those that did.
	Kept struct {
		Waiting   uint64 `json:"waiting"`
		Delivered uint64 `json:"delivered"`
		Expired   uint64 `json:"expired"`
		Dropped   uint64 `json:"dropped"`
	} `json:"kept_frames"`
	// Unrecoverable counts reports, not readings, by reason.
	Unrecoverable      map[string]uint64 `json:"reports_unrecoverable"`
	AirtimeUs          uint64            `json:"airtime_us"`
	AirtimeRecoveredUs uint64            `json:"airtime_recovered_us"`
	AirtimeAsPlainUs   uint64            `json:"airtime_as_plain_us"`
}

// byProgress orders replicas by their totals. The entries that one has applied say little, since its totals may date from before a replay.
func byProgress(a, b *api.ReplicaStatus) int {
	progress := func(r *api.ReplicaStatus) []uint64 {
		var current uint64
		if r.Totals != nil && !r.Totals.Behind {
			current = 1
		}
		return []uint64{r.Totals.GetVerdicts() + r.Totals.GetReadingsClean() + r.Totals.GetReadingsRecovered(), current, r.Applied}
	}
	return slices.Compare(progress(a), progress(b))
}

func totalsOf(status *api.ClusterStatus) (t Totals) {
	counted := map[uint32][]*api.ReplicaStatus{}
	for _, node := range status.Nodes {
		for _, r := range node.Replicas {
			if r.Totals != nil {
				counted[r.Group] = append(counted[r.Group], r)
			}
		}
	}
	for number := range shardmap.First(status.Topology) {
		t.addFamily(status.Topology.Shards, counted, uint32(number))
	}
	return t
}

// addFamily adds a shard and those that came from it. A split moves sessions, losses and rescues to the children, and
// nodes answer at different moments. So it takes either the parent from before its split, or the parent from after it and the children.
func (t *Totals) addFamily(shards []*api.Placement, counted map[uint32][]*api.ReplicaStatus, number uint32) {
	p, replicas := shards[number], counted[number]
	if len(p.GetChildren()) > 0 {
		whole := func(r *api.ReplicaStatus) bool { return r.Totals.Sessions > 0 }
		sealed := slices.DeleteFunc(slices.Clone(replicas), whole)
		unseen := slices.ContainsFunc(p.Children, func(child uint32) bool { return counted[child] == nil })
		if len(sealed) == len(replicas) || len(sealed) > 0 && !unseen {
			replicas = sealed
			for _, child := range p.Children {
				t.addFamily(shards, counted, child)
			}
		} else {
			replicas = slices.DeleteFunc(slices.Clone(replicas), func(r *api.ReplicaStatus) bool { return !whole(r) })
		}
	}
	if len(replicas) > 0 {
		t.add(slices.MaxFunc(replicas, byProgress).Totals)
	}
	t.Partial = t.Partial || !slices.ContainsFunc(replicas, func(r *api.ReplicaStatus) bool { return r.Ready && !r.Totals.Behind })
}

func (t *Totals) add(shard *api.ShardTotals) {
	t.tally = cmp.Or(t.tally, new(api.Tally))
	t.tally.Add(shard.Tally())
	t.Figures = report.FiguresOf(t.tally)
	t.Overdue = t.Missing - t.Lost
	t.OverduePerS += shard.GetOverduePerS()
	t.Sessions += shard.GetSessions()
	t.AppKeyChanges += shard.GetAppKeyChanges()
	t.Scheduled += shard.GetScheduledMeters()
	t.Silent += shard.GetSilentMeters()
	t.SilentUnscheduled += shard.GetSilentUnscheduledMeters()
	t.Held += shard.GetHeld()
	t.Kept.Waiting += shard.GetKeptWaiting()
	t.Kept.Delivered += shard.GetKeptDelivered()
	t.Kept.Expired += shard.GetKeptExpired()
	t.Kept.Dropped += shard.GetKeptDropped()
	t.Clean += shard.GetReadingsClean()
	t.Recovered += shard.GetReadingsRecovered()
	t.AirtimeUs += shard.GetAirtimeUs()
	t.AirtimeRecoveredUs += shard.GetAirtimeRecoveredUs()
	t.AirtimeAsPlainUs += shard.GetAirtimeAsPlainUs()
	if t.Unrecoverable == nil {
		t.Unrecoverable = map[string]uint64{}
	}
	for reason, reports := range shard.GetUnrecoverable() {
		if reports > 0 {
			t.Unrecoverable[ReasonName(api.Reason(reason))] += reports
		}
	}
}

// ReasonName is a reason's name in JSON and in metrics, such as too_damaged.
func ReasonName(r api.Reason) string {
	return strings.ToLower(strings.TrimPrefix(r.String(), "REASON_"))
}
