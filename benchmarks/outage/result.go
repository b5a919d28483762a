package main

import (
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
)

type result struct {
	play.Result
	Outage  figures               `json:"outage"`
	Cohorts map[string]audit.Fate `json:"cohorts"`
}

// figures are described in ../README.md.
type figures struct {
	Recovered     float64 `json:"recovered"`
	NoCleanCopy   int64   `json:"no_clean_copy"`
	LiveRecovered float64 `json:"live_recovered"`

	InNoSpool           float64 `json:"in_no_spool"`
	Undelivered         float64 `json:"undelivered,omitzero"`
	Spooled             int64   `json:"spooled,omitzero"`
	GivenUp             int64   `json:"given_up"`
	SpoolBytesPerReport float64 `json:"spool_bytes_per_report,omitzero"`

	ClearedSeconds       float64 `json:"cleared_s,omitzero"`
	ClearedMedianSeconds float64 `json:"cleared_median_s,omitzero"`
	HourClearsMinutes    float64 `json:"hour_clears_min,omitzero"`
	WorstDeliverP99Ms    float64 `json:"worst_deliver_p99_ms"`

	KilledSeconds float64 `json:"killed_s,omitzero"`
	DrainedAtKill float64 `json:"drained_at_kill,omitzero"`

	SecondPassesSeconds float64 `json:"second_passes_s"`
	SecondPassesOwed    uint32  `json:"second_passes_owed"`
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

func (d *day) result(played play.Result) result {
	spooled, first, live := d.auditor.Fate(backlog, backlog), d.auditor.Fate(firstLive, firstLive), d.auditor.Fate(firstLive, laterLive)
	f, subject := d.figures, first
	f.SecondPassesSeconds, f.SecondPassesOwed = played.SecondPassesSeconds, played.SecondPassesOwed
	if d.Outage > 0 {
		subject = spooled
		f.InNoSpool, f.Undelivered = 1-share(spooled.Offered, spooled.Sent), 1-share(spooled.Delivered, spooled.Sent)
	}
	if d.Outage > 0 && d.Speedup == 1 {
		f.HourClearsMinutes = f.ClearedSeconds / d.Outage.Minutes()
	}
	f.Recovered, f.NoCleanCopy, f.LiveRecovered = share(subject.Recovered, subject.NoCleanCopy), subject.NoCleanCopy, share(live.Recovered, live.NoCleanCopy)
	for _, p := range played.Timeline {
		if p.Seconds <= max(f.ClearedSeconds, d.Live.Seconds())+1 { // after that, only the slowest repairs are still coming
			f.WorstDeliverP99Ms = max(f.WorstDeliverP99Ms, p.DeliverP99Ms)
		}
	}
	return result{played, f, map[string]audit.Fate{"backlog": spooled, "first_live": first, "live": live}}
}
