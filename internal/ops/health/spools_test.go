package health

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestStatusTellsOfShortSpoolsAndOfTheirLosses(t *testing.T) {
	const hour = 3600
	told := func(eui uint64, ago time.Duration, spool *api.Spool) *api.StationStatus {
		return &api.StationStatus{Station: eui, SpoolUnixMs: now.Add(-ago).UnixMilli(), Spool: spool}
	}
	all := spoolsOf(&api.ClusterStatus{Nodes: []*api.NodeStatus{
		{Stations: []*api.StationStatus{
			told(1, 0, &api.Spool{HoldsS: new(uint32(30 * hour))}),
			told(2, 0, &api.Spool{HoldsS: new(uint32(8*hour - 1)), LostReports: 5, LostAgoS: 25 * hour}),
			told(3, 0, &api.Spool{LostReports: 1200, LostAgoS: hour}),
			told(4, 0, nil),
			told(5, 0, &api.Spool{HoldsS: new(uint32(8 * hour))}),
		}},
		{Stations: []*api.StationStatus{ // which it has not heard lately
			told(1, time.Hour, &api.Spool{HoldsS: new(uint32(hour))}),
			told(6, 25*time.Hour, &api.Spool{HoldsS: new(uint32(hour)), LostReports: 1}),
		}},
	}}, now)
	text := Report{Spools: all, Problems: all.problems()}.String()
	for _, want := range []string{
		"The spools of 1 of 4 stations hold under 8 hours of an outage, such as 0000000000000002 (7.9 h).",
		"1 of 4 stations have given up reports", "such as 0000000000000003 (1,200 reports)\n",
		"the shortest holds 7.9 hours, and the median one 8.0",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("status lacks %q:\n%s", want, text)
		}
	}
}
