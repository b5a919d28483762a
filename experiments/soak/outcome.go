package main

import (
	"fmt"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/lab/play"
)

type outcome struct {
	play.Result
	Recoveries []recovery         `json:"recoveries"`
	Memory     map[uint32]*memory `json:"memory_gb"`
}

func (o *outcome) print() {
	verdict := "clean"
	if o.Err() != nil {
		verdict = "FAILED"
	}
	fmt.Printf("audit    %s: %d reports, %d acknowledged, %d readings delivered; slowest verdict %.1f s\n", verdict, o.Reports, o.Acked, o.Delivered, o.ResolveMaxMs/1000)
	fmt.Printf("refused  %d reports, %d times: %v\n", o.Refused, o.Refusals, o.RefusalsByReason)
	fmt.Printf("repair   %.1f%% of %d readings with no clean copy", 100*o.RecoveredShare, o.NoCleanCopy)
	for _, name := range slices.Sorted(maps.Keys(o.ByType)) {
		fmt.Printf("; %s %.1f%%", name, 100*o.ByType[name].RecoveredShare)
	}
	fmt.Printf("\nreceipt  p50 %.0f, p99 %.0f, longest %.0f ms; the load itself was %.0f ms late at p99\n", o.AckP50Ms, o.AckP99Ms, o.AckMaxMs, o.PlayerLateP99Ms)
	fmt.Printf("delivery p50 %.0f, p99 %.0f ms\n", o.DeliverP50Ms, o.DeliverP99Ms)
	fmt.Printf("cpu      %.0f µs a report\n", o.CPUMicrosPerReport)
	fmt.Print("faults   seconds until a failure was to spare again")
	for _, r := range o.Recoveries {
		fmt.Printf("; %s %.0f", r.Fault, r.Seconds)
	}
	fmt.Println()
	for _, n := range o.Nodes {
		fmt.Printf("node %d   GB in each sixth %.2f, peak %.2f\n", n.ID, *o.Memory[n.ID], n.RSSMaxMB/1000)
	}
	fmt.Printf("memory   %+.1f%% on node %d, which never restarts, from the second sixth to the last; the limit is %.0f%%\n",
		100*o.Memory[neverRestarted].growth(), neverRestarted, 100*mostGrowth)
}
