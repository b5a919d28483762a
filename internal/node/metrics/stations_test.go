package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernmoor.example/reweave/api"
)

func scrapeStations(all ...*api.StationStatus) string {
	w, stations := httptest.NewRecorder(), OfStations(func() []*api.StationStatus { return all }, time.Now)
	promhttp.HandlerFor(stations, promhttp.HandlerOpts{}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics/stations", nil))
	return w.Body.String()
}

func TestOnlyTheNodeThatHearsAStationExportsIt(t *testing.T) {
	text := scrapeStations(&api.StationStatus{Station: 1, Reports: 9, Damaged: 4, LastReportUnixMs: time.Now().UnixMilli()},
		&api.StationStatus{Station: 2, Connected: true}, &api.StationStatus{Station: 3, Reports: 9, LastReportUnixMs: time.Now().Add(-2 * time.Hour).UnixMilli()})
	if !strings.Contains(text, `reweave_station_damaged_reports_total{station="0000000000000001"} 4`) || strings.Count(text, "{station=") != 3 {
		t.Error(text)
	}
}

func BenchmarkScrape18000Stations(b *testing.B) {
	all := make([]*api.StationStatus, 18_000)
	for i := range all {
		all[i] = &api.StationStatus{Station: uint64(i), LastReportUnixMs: time.Now().UnixMilli()}
	}
	for b.Loop() {
		scrapeStations(all...)
	}
}
