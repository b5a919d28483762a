package hosted

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

// datedAfterHandover fails if a second pass, an hour after a report came, dates it before a handover that
// preceded it by some time. If no epoch ended between them, the shard then takes it for the former meter's.
func datedAfterHandover(by time.Duration, uncertain bool) error {
	const came, now = 10*time.Hour + 4*time.Minute, 11*time.Hour + 4*time.Minute
	known := &past{ageStep: ageStep(24 * time.Hour), now: now, unixMs: now.Milliseconds()}
	known.ages.note(milestone{came - by, positions{Verdicts: 1}}, known.ageStep)
	known.ages.note(milestone{came, positions{Verdicts: 2}}, known.ageStep)
	r := record.Report(record.AppendReport(nil, &api.Report{Frame: make([]byte, 30)}, 1, came.Milliseconds()))
	if uncertain {
		r.DoubtTime()
	}
	if waited := time.Duration(known.waitedS(1, r)) * time.Second; waited < now-came || waited >= now-came+by {
		return fmt.Errorf("a report that came an hour ago, and %v after a handover, is said to have waited %v", by, waited)
	}
	return nil
}

func TestASecondPassDatesAReportWithAnUncertainTimeByItsComing(t *testing.T) {
	for _, uncertain := range []bool{false, true} {
		if err := datedAfterHandover(time.Hour, uncertain); err != nil {
			t.Errorf("uncertain: %v: %v", uncertain, err)
		}
	}
}
