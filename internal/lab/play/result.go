package play

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
)

// Result is what a run measured. A ratio with nothing to count is 0.
type Result struct {
	Profile    frame.Profile `json:"profile"`
	FrameBytes int           `json:"frame_bytes"`
	Meters     int           `json:"meters"`
	Stations   int           `json:"stations"`
	// Registered counts the meters that this run had to store.
	Registered      int     `json:"registered"`
	RegisterSeconds float64 `json:"register_s"`
	// Earlier counts the readings that it sent for them before the log. They are in no other figure.
	Earlier          int64   `json:"earlier"`
	EarlierDelivered int64   `json:"earlier_delivered"`
	EarlierSeconds   float64 `json:"earlier_s"`
	// PlaySeconds runs from the start of the log until nothing more was owed.
	PlaySeconds float64 `json:"play_s"`
	// SecondPassesSeconds is how long it then waited for second passes, and SecondPassesOwed how many it left.
	SecondPassesSeconds float64 `json:"second_passes_s"`
	SecondPassesOwed    uint32  `json:"second_passes_owed"`

	audit.Result
	// RecoveredShare is the main figure: Recovered as a share of NoCleanCopy.
	RecoveredShare float64               `json:"recovered_share"`
	ByType         map[string]TypeResult `json:"by_type,omitzero"`
	IdealSplice    int64                 `json:"ideal_splice"`
	// AirtimePerReading is airtime sent over readings delivered. It is relative
	// to today's: plain frames, with damaged copies dropped.
	AirtimePerReading float64          `json:"airtime_per_reading"`
	FailedTagTrials   uint64           `json:"failed_tag_trials"`
	FailedMICTrials   uint64           `json:"failed_mic_trials"`
	RefusalsByReason  map[string]int64 `json:"refusals_by_reason"`
	Reconnects        int64            `json:"reconnects"`

	// FailoverMs is the longest wait for an acknowledgement among the reports
	// offered from 1 s before the kill to 5 s after it.
	KilledNode uint32  `json:"killed_node,omitzero"`
	SlowedNode uint32  `json:"slowed_node,omitzero"`
	Frozen     bool    `json:"frozen,omitzero"`
	CutOff     bool    `json:"cut_off,omitzero"`
	FailoverMs float64 `json:"failover_ms,omitzero"`
	// Shards counts those that take reports at the end. SplitSeconds is how long it took to split
	// them all, and SplitWaitMs the longest wait for an acknowledgement among the reports offered meanwhile.
	Shards       int     `json:"shards"`
	SplitSeconds float64 `json:"split_s,omitzero"`
	SplitWaitMs  float64 `json:"split_wait_ms,omitzero"`
	// Crashed describes the local nodes that ended by themselves.
	Crashed []string `json:"crashed,omitzero"`

	// These cover the whole cluster, also in a run of one share.
	ServerCPUSeconds float64   `json:"server_cpu_s"`
	NodeRSSMaxMB     float64   `json:"node_rss_max_mb"`
	Nodes            []NodeUse `json:"nodes"`
	// CPUMicrosPerReport is ServerCPUSeconds over Acked. One share has none.
	CPUMicrosPerReport float64 `json:"cpu_us_per_report,omitzero"`

	// How long after its scheduled time the player handed a report to its station.
	// That is part of every wait above, so if it is large the player was the limit.
	PlayerLateP99Ms  float64 `json:"player_late_p99_ms"`
	PlayerLateMaxMs  float64 `json:"player_late_max_ms"`
	PlayerCPUSeconds float64 `json:"player_cpu_s"`
	// PlayerMicrosPerReport covers the time from the start until the last report was offered.
	PlayerMicrosPerReport float64 `json:"player_us_per_report"`

	Timeline []Point `json:"timeline,omitzero"`
}

// TypeResult is the main figure for one device type of a mixed fleet.
type TypeResult struct {
	NoCleanCopy    int64   `json:"no_clean_copy"`
	Recovered      int64   `json:"recovered"`
	RecoveredShare float64 `json:"recovered_share"`
}

// Err returns nil if every promise was kept and no node crashed.
func (r Result) Err() error {
	err := r.Result.Err()
	for _, crash := range r.Crashed {
		err = errors.Join(err, errors.New(crash))
	}
	return err
}

func ratio[T int64 | float64](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

// WriteText writes the result for people.
func (r Result) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	line("profile\t%s, %d bytes on air", r.Profile, r.FrameBytes)
	line("fleet\t%d meters, %d stations", r.Meters, r.Stations)
	line("reports\t%d, of which %d acknowledged and %d refused at least once", r.Reports, r.Acked, r.Refused)
	line("readings\t%d, of which %d delivered", r.Readings, r.Delivered)
	line("with no clean copy\t%d (%.1f%%)", r.NoCleanCopy, 100*ratio(r.NoCleanCopy, r.Readings))
	line("  recovered within 10 s\t%d (%.1f%%)", r.Recovered, 100*r.RecoveredShare)
	for _, name := range slices.Sorted(maps.Keys(r.ByType)) {
		of := r.ByType[name]
		line("    %s\t%d of %d (%.1f%%)", name, of.Recovered, of.NoCleanCopy, 100*of.RecoveredShare)
	}
	line("  ideal splicing\t%d (%.1f%%)", r.IdealSplice, 100*ratio(r.IdealSplice, r.NoCleanCopy))
	line("airtime per delivered reading\t%.3f of today's", r.AirtimePerReading)
	if r.FromEarlierRuns > 0 {
		line("late readings of earlier runs\t%d", r.FromEarlierRuns)
	}
	line("wrong, duplicate\t%d, %d", r.Wrong, r.Duplicates)
	line("clean yet missed, unresolved\t%d, %d", r.CleanMissed, r.AckedUnresolved)
	line("failed trials of a tag, of a MIC\t%d, %d", r.FailedTagTrials, r.FailedMICTrials)
	line("acknowledgement, ms\tp50 %.1f, p99 %.1f, p99.9 %.1f, longest %.1f", r.AckP50Ms, r.AckP99Ms, r.AckP999Ms, r.AckMaxMs)
	line("delivery, ms\tp50 %.1f, p99 %.1f, p99.9 %.1f, longest %.1f", r.DeliverP50Ms, r.DeliverP99Ms, r.DeliverP999Ms, r.DeliverMaxMs)
	line("  confirmed and clean\tp50 %.1f, p99 %.1f", r.ConfirmedCleanP50Ms, r.ConfirmedCleanP99Ms)
	line("  confirmed and repaired\tp50 %.1f, p99 %.1f", r.ConfirmedRepairedP50Ms, r.ConfirmedRepairedP99Ms)
	line("verdict, ms\tp99 %.1f, longest %.1f", r.ResolveP99Ms, r.ResolveMaxMs)
	if r.SlowedNode != 0 {
		line("node %d slowed\tacknowledgements waited up to %.0f ms", r.SlowedNode, r.FailoverMs)
	}
	if r.KilledNode != 0 {
		fate := "killed"
		if r.Frozen {
			fate = "frozen"
		} else if r.CutOff {
			fate = "cut off"
		}
		line("node %d %s\tacknowledgements waited up to %.0f ms", r.KilledNode, fate, r.FailoverMs)
	}
	if r.SplitSeconds > 0 {
		line("split into %d shards\tin %.1f s, and acknowledgements waited up to %.0f ms", r.Shards, r.SplitSeconds, r.SplitWaitMs)
	}
	for _, n := range r.Nodes {
		line("node %d\t%.1f CPU-s, at most %.0f MB", n.ID, n.CPUSeconds, n.RSSMaxMB)
	}
	if r.CPUMicrosPerReport > 0 {
		line("CPU of all nodes\t%.1f µs a report", r.CPUMicrosPerReport)
	}
	line("the player itself\t%.1f µs a report under load; late by %.1f ms at p99, %.1f at most", r.PlayerMicrosPerReport, r.PlayerLateP99Ms, r.PlayerLateMaxMs)
	return w.Flush()
}
