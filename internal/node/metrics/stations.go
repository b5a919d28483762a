package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/health"
)

// stationFaults has a bound, since every node exports the whole cluster's.
func (e emitter) stationFaults(faults []health.StationFault) {
	left := 500
	for _, f := range faults {
		if f.Raised() && left > 0 {
			left--
			e.gauge("reweave_station_fault", "1 for each gateway that raises an alarm of its own.", 1, "station", "fault", f.Station.String(), f.Fault)
		}
	}
}

// OfStations returns the metrics of each station that this node has heard in the last hour.
// So a station has its series at one node, however many it has used.
func OfStations(stations func() []*api.StationStatus, now func() time.Time) prometheus.Gatherer {
	describe := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc(name, help, []string{"station"}, nil)
	}
	reports := describe("reweave_station_reports_total", "Reports that this node has taken from a gateway.")
	damaged := describe("reweave_station_damaged_reports_total", "Those of them with a suspect mark or a bad radio CRC.")
	last := describe("reweave_station_last_report_timestamp_seconds", "When the gateway last offered this node a report.")
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) {
		oldest := now().Add(-time.Hour).UnixMilli()
		for _, s := range stations() {
			if eui := frame.EUI64(s.Station).String(); s.LastReportUnixMs >= oldest {
				ch <- prometheus.MustNewConstMetric(reports, prometheus.CounterValue, float64(s.Reports), eui)
				ch <- prometheus.MustNewConstMetric(damaged, prometheus.CounterValue, float64(s.Damaged), eui)
				ch <- prometheus.MustNewConstMetric(last, prometheus.GaugeValue, float64(s.LastReportUnixMs/1000), eui)
			}
		}
	}))
	return registry
}
