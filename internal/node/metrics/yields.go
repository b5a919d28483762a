package metrics

import "github.com/prometheus/client_golang/prometheus"

// WatchYields exports what each class of priced searches has cost and found. Call it once.
func (n *Node) WatchYields(yields func(tell func(class string, made, skipped, found uint64))) {
	desc := prometheus.NewDesc("reweave_priced_searches_total", "Priced searches that were made, that were not worth their price, and that found a frame.",
		[]string{"class", "outcome"}, nil)
	n.registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		yields(func(class string, made, skipped, found uint64) {
			for outcome, count := range map[string]uint64{"made": made, "skipped": skipped, "found": found} {
				out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), class, outcome)
			}
		})
	}))
}
