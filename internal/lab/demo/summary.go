package demo

import (
	"fmt"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/play"
)

func grouped(n int64) string { return message.NewPrinter(language.English).Sprint(n) }

func (d *Demo) summarise(r play.Result) {
	d.say("\nStations heard %s readings, in %s reports.", grouped(r.Readings), grouped(r.Reports))
	d.say("  Would be lost today    %8s   no station had a clean copy", grouped(r.NoCleanCopy))
	d.say("  Recovered within 10 s  %8s   %.0f%% of those; perfect splicing would give %s", grouped(r.Recovered), 100*r.RecoveredShare, grouped(r.IdealSplice))
	d.say("  Airtime per reading    %8.2f   of today's, with %s frames of %d bytes", r.AirtimePerReading, r.Profile, r.FrameBytes)
	d.say("  When node %d was killed, the longest wait for an acknowledgement was %.2f s.", r.KilledNode, r.FailoverMs/1000)

	d.say("\nThe promises, checked against what the meters really sent:")
	var counted int64
	promise := func(what, evidence string, kinds ...audit.Kind) {
		verdict, breaches := "kept  ", r.Count(kinds...)
		counted += breaches
		if breaches > 0 {
			verdict, evidence = "BROKEN", grouped(breaches)+" times"
		}
		d.say("  %s  %-42s %s", verdict, what, evidence)
	}
	promise("1. No reading is wrong.", grouped(r.Delivered)+" compared, byte for byte",
		audit.Wrong, audit.FrameChanged, audit.VerdictWrongMeter)
	promise("2. No acknowledged report is lost.", grouped(r.Acked)+" acknowledged, all accounted for",
		audit.CleanMissed, audit.AckedUnresolved, audit.VerdictWithoutReading, audit.OffsetSkipped)
	promise("3. No reading is delivered twice.", "0 duplicates",
		audit.Duplicate, audit.OffsetRepeated, audit.OffsetChanged)
	promise("4. Each report is resolved within 10 s.", fmt.Sprintf("the slowest took %.1f s", r.ResolveMaxMs/1000),
		audit.ResolvedLate, audit.DeliveredLate, audit.Unanswered)
	for _, v := range r.Violations {
		counted -= v.Count
	}
	if counted < 0 {
		d.say("  The audit found %s other faults.", grouped(-counted))
	}
	d.say("\nThe readings and the radio damage are simulated. The nodes, disks, connections and the kill are real.")
}
