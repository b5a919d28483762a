package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// network has sound stations, which report 50 times a second with a tenth damaged.
func network(stations int) (*api.ClusterStatus, []*api.StationStatus) {
	s := sound()
	for i := range stations {
		s.Nodes[0].Stations = append(s.Nodes[0].Stations, &api.StationStatus{Station: uint64(i), Connected: true,
			LastReportUnixMs: now.UnixMilli(), Recent: &api.RecentReports{Reports: 3000, Damaged: 300, Seconds: 60}})
	}
	return s, s.Nodes[0].Stations
}

func stop(connected bool, ago time.Duration, stations ...*api.StationStatus) {
	for _, s := range stations {
		s.Connected, s.LastReportUnixMs = connected, now.Add(-ago).UnixMilli()
	}
}

func damage(share float32, stations ...*api.StationStatus) {
	for _, s := range stations {
		s.Recent.Damaged = share * s.Recent.Reports
	}
}

func kindsIn(problems []Problem) string {
	var names []string
	for _, p := range problems {
		names = append(names, p.Kind)
	}
	return strings.Join(names, " ")
}

func TestAStationIsJudgedAgainstTheOthers(t *testing.T) {
	set := func(s *api.ClusterStatus, kind string, value float64) {
		s.Topology.Alarms = &api.Alarms{Thresholds: []*api.Threshold{{Kind: kind, Value: value}}}
	}
	type all = []*api.StationStatus
	for name, c := range map[string]struct {
		change func(*api.ClusterStatus, all)
		want   string
		raised int
	}{
		"all are sound": {func(*api.ClusterStatus, all) {}, "", 0},
		"two are dead, and one damages": {func(_ *api.ClusterStatus, ss all) { stop(false, 3*time.Minute, ss[:2]...); damage(0.6, ss[2]) },
			"station_down station_damaging", 3},
		"one has been dead for a week": {func(_ *api.ClusterStatus, ss all) { stop(false, 7*24*time.Hour, ss[0]) }, "station_down", 1},
		"one is dialling again":        {func(_ *api.ClusterStatus, ss all) { stop(false, time.Minute, ss[0]) }, "", 0},
		"the same, with a threshold":   {func(s *api.ClusterStatus, ss all) { stop(false, time.Minute, ss[0]); set(s, StationDown, 45) }, "station_down", 1},
		"one is retired": {func(s *api.ClusterStatus, ss all) {
			stop(false, time.Hour, ss[7])
			s.Topology.Revoked = []*api.Revocation{{Identity: "station:0000000000000007", IssuedUpToUnix: now.Unix()}}
		}, "", 0},
		"a backhaul is down": {func(_ *api.ClusterStatus, ss all) { stop(false, time.Hour, ss[:20]...) }, "stations_gone", 0},
		"one hears nothing":  {func(_ *api.ClusterStatus, ss all) { stop(true, 20*time.Minute, ss[0]) }, "station_deaf", 1},
		"one has few meters": {func(_ *api.ClusterStatus, ss all) {
			stop(true, 20*time.Minute, ss[0])
			ss[0].Recent = &api.RecentReports{Reports: 200, Seconds: 86400}
		}, "", 0},
		"all meters rest but one": {func(_ *api.ClusterStatus, ss all) { stop(true, 50*time.Minute, ss[1:]...) }, "", 0},
		"a storm is everywhere":   {func(_ *api.ClusterStatus, ss all) { damage(0.7, ss...) }, "", 0},
		"a storm is in a region":  {func(_ *api.ClusterStatus, ss all) { damage(0.7, ss[:12]...) }, "", 0},
		"one has had bad luck": {func(_ *api.ClusterStatus, ss all) {
			ss[0].Recent = &api.RecentReports{Reports: 32, Damaged: 13, Seconds: 600}
		}, "", 0},
		"it has moved to another node, and is mended": {func(s *api.ClusterStatus, _ all) {
			s.Nodes[1].Stations = []*api.StationStatus{{Station: 3, LastReportUnixMs: now.Add(-time.Hour).UnixMilli(), Recent: &api.RecentReports{Reports: 9000, Damaged: 9000}}}
		}, "", 0},
	} {
		status, stations := network(60)
		c.change(status, stations)
		r := Assess(status, now)
		raised := slices.DeleteFunc(slices.Clone(r.FaultyStations), func(f StationFault) bool { return !f.Raised() })
		if got := kindsIn(r.Problems); got != c.want || len(raised) != c.raised || (r.State == Healthy) != (c.want == "") || r.OfNodes().State != Healthy {
			t.Errorf("%s: %d stations raise an alarm, and the status is\n%v", name, len(raised), r)
		}
	}
}

func TestAcknowledgements(t *testing.T) {
	const day = 24 * time.Hour
	until := func(in time.Duration) int64 { return now.Add(in).Unix() }
	for name, c := range map[string]struct {
		known        *api.Acknowledgement
		gone, quiets string
	}{
		"one of two stations": {&api.Acknowledgement{Kind: StationDown, Subject: frame.EUI64(1).String()}, "", StationDown},
		"both":                {&api.Acknowledgement{Kind: StationDown}, StationDown, StationDown},
		"it has ended":        {&api.Acknowledgement{Kind: StationDown, UntilUnix: until(-time.Second)}, "", ""},
		"strangers, for good": {&api.Acknowledgement{Kind: "unknown_meter"}, "unknown_meter", "unknown_meter"},
		"a loss, for a week":  {&api.Acknowledgement{Kind: readingsLost, UntilUnix: until(7 * day)}, readingsLost, readingsLost},
		"a loss, for a year":  {&api.Acknowledgement{Kind: readingsLost, UntilUnix: until(365 * day)}, "", ""},
		"a loss, for good":    {&api.Acknowledgement{Kind: readingsLost}, "", ""},
		"a node":              {&api.Acknowledgement{Kind: "node_down", UntilUnix: until(day)}, "", ""},
		"a filling disk":      {&api.Acknowledgement{Kind: "node_alert", UntilUnix: until(day)}, "", ""},
	} {
		status, stations := network(60)
		stop(false, time.Hour, stations[:2]...)
		kill(status, 3)
		status.Nodes[0].Alerts = []string{"Its disk is nearly full."}
		status.Nodes[0].Replicas[0].Trend = &api.Trend{Seconds: 600, Delivered: 10, Lost: 90, Verdicts: 100, Unrecoverable: []uint64{api.Reason_REASON_UNKNOWN_METER: 90}}
		status.Topology.Alarms = &api.Alarms{Acknowledgements: []*api.Acknowledgement{c.known}, Thresholds: []*api.Threshold{{Kind: readingsLost, Value: 1}}}
		want := slices.DeleteFunc([]string{"node_down", "node_alert", readingsLost, "unknown_meter", StationDown}, func(kind string) bool { return kind == c.gone })
		if r := Assess(status, now); kindsIn(r.Problems) != strings.Join(want, " ") || kindsIn(r.Acknowledged) != c.quiets {
			t.Errorf("%s: the status is\n%v", name, r)
		}
	}
}

func TestEachThresholdIsReadAsItIsPrinted(t *testing.T) {
	for _, shown := range AlarmsOf(nil, now).Thresholds {
		kind, _ := KindNamed(strings.ToUpper(strings.ReplaceAll(shown.Kind, "_", "-")))
		if value, err := kind.ParseThreshold(shown.Value); err != nil || value != kind.usual {
			t.Errorf("%v was read as %v: %v", shown, value, err)
		}
		for _, bad := range []string{"", "5", "0s", "0%", "-3m", "NaN%", "101%", "8d"} {
			if value, err := kind.ParseThreshold(bad); err == nil {
				t.Errorf("%s took %q as %v", kind.Name, bad, value)
			}
		}
	}
}

func BenchmarkAssessStations(b *testing.B) {
	for _, count := range []int{1800, 18_000} {
		status, stations := network(count)
		stop(false, time.Hour, stations[:count/20]...)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				Assess(status, now)
			}
		})
	}
}
