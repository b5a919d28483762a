package health

import (
	"cmp"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/report"
)

// Totals are the cluster's counts since it was made, with each shard once.
// A shard none of whose replicas answered is left out.
type Totals struct {
	report.Figures
	tally    *api.Tally
	verdicts uint64
	// Overdue estimates the readings that are missing, though no gap in a counter shows them yet. They may still come.
	Overdue uint64 `json:"overdue"`

	// Scheduled counts the meters that have an interval, and Silent those of them that have missed their last two readings.
	Scheduled uint64 `json:"scheduled_meters"`
	Silent    uint64 `json:"silent_meters"`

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

func (t *Totals) add(shard *api.ShardTotals) {
	t.tally = cmp.Or(t.tally, new(api.Tally))
	t.tally.Add(shard.Tally())
	t.Figures = report.FiguresOf(t.tally)
	t.verdicts += shard.GetVerdicts()
	t.Sessions += shard.GetSessions()
	t.AppKeyChanges += shard.GetAppKeyChanges()
	t.Scheduled += shard.GetScheduledMeters()
	t.Silent += shard.GetSilentMeters()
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
