package health

import (
	"maps"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestTrafficProblems(t *testing.T) {
	trend := func(t *api.Trend) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			t.Seconds = 600
			s.Nodes[0].Replicas[0].Trend = &api.Trend{Seconds: 5} // it has just started
			s.Nodes[1].Replicas[0].Trend, s.Nodes[2].Replicas[0].Trend = t, t
		}
	}
	unknown := func(reports, of uint64) *api.Trend {
		t := &api.Trend{Verdicts: of, Unrecoverable: make([]uint64, api.Reason_REASON_UNKNOWN_METER+1)}
		t.Unrecoverable[api.Reason_REASON_UNKNOWN_METER] = reports
		return t
	}
	// Ten stations have left node 1, and the first few have turned up at node 2.
	stations := func(moved int, ago time.Duration, revoked ...*api.Revocation) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			for i := range 10 {
				s.Nodes[0].Stations = append(s.Nodes[0].Stations, &api.StationStatus{Station: uint64(i), LastReportUnixMs: now.Add(-ago).UnixMilli()})
				s.Nodes[1].Stations = append(s.Nodes[1].Stations, &api.StationStatus{Station: uint64(i), Connected: i < moved})
			}
			s.Topology.Revoked = revoked
		}
	}
	wrongKey := &api.Trend{Verdicts: 18e6, Unrecoverable: make([]uint64, api.Reason_REASON_BAD_TAG+1)}
	wrongKey.Unrecoverable[api.Reason_REASON_BAD_TAG] = 20 * 600
	tooOld := &api.Trend{Verdicts: 800, Unrecoverable: make([]uint64, api.Reason_REASON_COUNTER_TOO_OLD+1)}
	tooOld.Unrecoverable[api.Reason_REASON_COUNTER_TOO_OLD] = 800
	unconfirmed := &api.Trend{Verdicts: 800, Unrecoverable: make([]uint64, api.Reason_REASON_UNCONFIRMED+1)}
	unconfirmed.Unrecoverable[api.Reason_REASON_UNCONFIRMED] = 800
	silent := func(reports uint64) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			s.Nodes[0].UptimeS = 1060
			s.Nodes[0].Stations = []*api.StationStatus{{Connected: true, Reports: reports, LastReportUnixMs: now.Add(-time.Minute).UnixMilli()}}
		}
	}
	// Every node stopped nine minutes ago, and has just started. Its stations were last heard some time before it stopped.
	afterAnOutage := func(quietBefore time.Duration) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			stopped := now.Add(-9 * time.Minute)
			for _, n := range s.Nodes {
				n.UptimeS, n.StoppedUnixMs, n.EarlierReports, n.EarlierS = 2, stopped.UnixMilli(), 60_000, 600
				n.Stations = []*api.StationStatus{{LastReportUnixMs: stopped.Add(-quietBefore).UnixMilli()}}
			}
		}
	}
	backlog := func(ago time.Duration) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			trend(&api.Trend{Delivered: 120, Lost: 880})(s)
			s.Nodes[0].Stations = []*api.StationStatus{{Connected: true, LastReportUnixMs: now.UnixMilli(), LastBacklogUnixMs: now.Add(-ago).UnixMilli()}}
		}
	}
	inRepair := func(ago time.Duration, damaged uint64) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			backlog(ago)(s)
			s.Nodes[0].SecondPass = &api.SecondPassStatus{Owed: 1}
			s.Nodes[1].Replicas[0].Trend.Unrecoverable = []uint64{api.Reason_REASON_TOO_DAMAGED: damaged}
		}
	}
	oneOfMany := func(spoolBytes uint64) func(*api.ClusterStatus) {
		return func(s *api.ClusterStatus) {
			backlog(time.Second)(s)
			s.Nodes[0].Stations[0].Spool = &api.Spool{UsedBytes: spoolBytes}
			for i := range uint64(30) {
				s.Nodes[0].Stations = append(s.Nodes[0].Stations, &api.StationStatus{Station: 1 + i, Connected: true})
			}
		}
	}
	for name, c := range map[string]struct {
		change func(*api.ClusterStatus)
		says   string
	}{
		"a fifth unknown":       {trend(unknown(200, 1000)), "20% of reports (200) gave no reading: unknown_meter"},
		"a few wrong keys":      {trend(wrongKey), "0.06% of reports (12,000) gave no reading: bad_tag"},
		"all fall silent":       {silent(20_000), "No station has reported for 1m0s.\n"},
		"the cluster was off":   {afterAnOutage(0), ""},
		"silent before that":    {afterAnOutage(time.Minute), "No station has reported for 1m2s"},
		"a backlog":             {backlog(time.Second), "A backlog is catching up, from 1 station"},
		"it did not help":       {backlog(time.Minute), "88% of readings (880) were lost"},
		"it is in repair":       {inRepair(time.Minute, 2000), "A backlog is being repaired"},
		"too little to repair":  {inRepair(time.Minute, 100), "88% of readings (880) were lost"},
		"a pass for other ends": {inRepair(time.Hour, 2000), "88% of readings (880) were lost"},
		"one long backlog":      {oneOfMany(70 * 880), "A backlog is catching up, from 1 station"},
		"one short backlog":     {oneOfMany(70 * 100), "88% of readings (880) were lost"},
		"a quiet network":       {silent(100), ""},
		"some neighbours":       {trend(unknown(50, 1000)), ""},
		"too few to tell":       {trend(unknown(5, 6)), ""},
		"lost readings":         {trend(&api.Trend{Delivered: 300, Lost: 100}), "25% of readings (100) were lost"},
		"the usual loss":        {trend(&api.Trend{Delivered: 9600, Lost: 400}), ""},
		"a dead forwarder":      {trend(&api.Trend{StalledS: map[string]float64{"ops/mqtt": 90}}), "ops/mqtt has left readings waiting for 1m30s"},
		"a restarting one":      {trend(&api.Trend{StalledS: map[string]float64{"ops/mqtt": 9}}), ""},
		"half are gone":         {stations(5, time.Hour), "5 of the last day's 10 stations"},
		"one is gone":           {stations(9, time.Hour), "1 of 10 stations is down"},
		"they are moving":       {stations(0, time.Second), ""},
		"they left long ago":    {stations(5, 48*time.Hour), "5 of 10 stations are down"},
		"one of two retired":    {stations(8, time.Hour, &api.Revocation{Identity: "station:0000000000000009", IssuedUpToUnix: now.Add(-time.Hour).Unix()}), "1 of 9 stations is down"},
		"one was reissued":      {stations(8, time.Hour, &api.Revocation{Identity: "station:0000000000000009", IssuedUpToUnix: now.Add(-2 * time.Hour).Unix()}), "2 of the last day's 10 stations"},
		"counters too low":      {trend(unconfirmed), "gave no reading: unconfirmed"},
		"counters too high":     {trend(tooOld), "Those meters' readings are being lost"},
	} {
		status := sound()
		c.change(status)
		r := Assess(status, now)
		if (r.State == Healthy) != (c.says == "") || !strings.Contains(r.String(), c.says) || r.OfNodes().State != Healthy {
			t.Errorf("%s: want %q, got\n%v", name, c.says, r)
		}
		for _, p := range r.Problems {
			if p.Risk == "" || p.Data == "" {
				t.Errorf("%s: %q does not say whether data is at risk", name, p.What)
			}
		}
	}
}

func TestAFleetThatSendsInBurstsIsSilentOnlyAfterItsLongestPause(t *testing.T) {
	for pause, want := range map[time.Duration]State{5 * time.Minute: Healthy, 15 * time.Minute: Healthy, 17 * time.Minute: Degraded} {
		// For a day, 10,000 meters have all sent at each quarter of an hour.
		s := sound()
		s.Nodes[0].UptimeS, s.Nodes[0].SilenceAfterS = (24 * time.Hour).Seconds(), 16*60
		s.Nodes[0].Stations = []*api.StationStatus{{Connected: true, Reports: 96 * 10_000, LastReportUnixMs: now.Add(-pause).UnixMilli()}}
		wantReport(t, Assess(s, now), want, "; 0 missing")

		s.Nodes[0].SilenceAfterS = 0
		if r := Assess(s, now); r.State != Degraded || r.Totals.Overdue > 0 || strings.Contains(r.Problems[0].What, "missing") {
			t.Errorf("want a silence, and no claim of what is missing:\n%s", r)
		}
	}
}

func TestProblemsOfOneKindAreToldApartForAsLongAsTheyLast(t *testing.T) {
	identities := func(stalledS float64, free string) map[string]bool {
		status, all := sound(), map[string]bool{}
		status.Nodes[0].Replicas[0].Trend = &api.Trend{Seconds: 600, StalledS: map[string]float64{"ops/job1": stalledS, "ops/job2": stalledS}}
		status.Nodes[0].Alerts = []string{"the disk has " + free + " free", "the disk is slow"}
		status.Nodes[1].Alerts = []string{"the disk is slow"}
		for _, p := range Assess(status, now).Problems {
			all[p.Identity()] = true
		}
		return all
	}
	if first, later := identities(90, "1.2 GB"), identities(4000, "900 MB"); len(first) != 5 || !maps.Equal(first, later) {
		t.Errorf("five problems were %v, and then %v", first, later)
	}
}
