package roster

import (
	"math"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// play has a station report for some time to a node, and returns when that ends.
func play(r *Roster, counts *api.StationStatus, from time.Time, lasts, every time.Duration, reports, damaged uint64) time.Time {
	for at := every; at <= lasts; at += every {
		counts.Reports, counts.Damaged, counts.LastReportUnixMs = counts.Reports+reports, counts.Damaged+damaged, from.Add(at).UnixMilli()
		r.Observe([]*api.StationStatus{counts}, now)
	}
	return from.Add(lasts)
}

func wantRecent(t *testing.T, when string, r *Roster, perS, damaged float64) {
	t.Helper()
	got := described(r).Stations[0].Recent
	if math.Abs(float64(got.Reports/got.Seconds)/perS-1) > 0.05 || math.Abs(float64(got.Damaged/got.Reports)-damaged) > 0.05 || got.Reports < 0.9*leastRecent {
		t.Errorf("%s: %v", when, got)
	}
}

func TestRecentReportsFollowAStationAndOutlastItsNode(t *testing.T) {
	dir := t.TempDir()
	r, counts := open(t, dir), &api.StationStatus{Station: 7}
	at := play(r, counts, now, time.Hour, time.Second, 50, 5)
	wantRecent(t, "sound", r, 50, 0.1)
	at = play(r, counts, at, 3*time.Minute, time.Second, 50, 30)
	wantRecent(t, "three minutes after a fault", r, 50, 0.6)
	r.Observe([]*api.StationStatus{counts}, now)
	if err := r.Save(at); err != nil {
		t.Fatal(err)
	}
	wantRecent(t, "after a restart", open(t, dir), 50, 0.6)

	other := open(t, t.TempDir())
	other.Learn(2, &api.ClusterStatus{Nodes: []*api.NodeStatus{described(r)}}, at)
	at = play(other, &api.StationStatus{Station: 7}, at, time.Second, time.Second, 50, 0)
	wantRecent(t, "at its next node", other, 50, 0.6)

	quiet := open(t, t.TempDir())
	play(quiet, &api.StationStatus{Station: 8}, at, 72*time.Hour, 10*time.Minute, 2, 1)
	wantRecent(t, "with few meters", quiet, 2.0/600, 0.5)
}
