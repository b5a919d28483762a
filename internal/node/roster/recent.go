package roster

import (
	"math"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// recentFades is the time in which a busy station's reports fade to 1/e.
	recentFades = time.Minute
	// leastRecent never fade with time, so that a quiet station has enough to be judged by.
	leastRecent = 200
)

// recent is an api.RecentReports. It changes only with a report, so it still has the usual rate of a station that has stopped.
type recent struct{ reports, damaged, seconds float64 }

func recentOf(r *api.RecentReports) recent {
	return recent{float64(r.Reports), float64(r.Damaged), float64(r.Seconds)}
}

// add takes the reports that came in the time since the last.
func (r *recent) add(reports, damaged uint64, gap time.Duration) {
	weight := max(math.Exp(-gap.Seconds()/recentFades.Seconds()), leastRecent/max(r.reports+float64(reports), leastRecent))
	*r = recent{weight*r.reports + float64(reports), weight*r.damaged + float64(damaged), weight*r.seconds + gap.Seconds()}
}

func (r recent) proto() *api.RecentReports {
	if r.reports == 0 {
		return nil
	}
	return &api.RecentReports{Reports: float32(r.reports), Damaged: float32(r.damaged), Seconds: float32(r.seconds)}
}
