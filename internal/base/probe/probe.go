// Package probe serves the metrics and health of a node, agent, forwarder or sync.
package probe

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Subject is a running program. Anyone may read what it gives, which must hold no reading or key.
type Subject interface {
	// Metrics may return nil while the program starts.
	Metrics() prometheus.Gatherer
	// Problem says why the program is not doing its work, or is nil.
	Problem() error
}

// Member is a Subject whose peers rely on it. /readyz?settled asks it, and an earlier release answers that as strictly.
type Member interface {
	// Unsettled says why no peer may be stopped although the program does its work, or is nil.
	Unsettled() error
}

// Hub is a Subject that stations report to. Their metrics are at /metrics/stations, since they may be tens of thousands.
type Hub interface {
	StationMetrics() prometheus.Gatherer
}

// Serve answers /metrics, /healthz and /readyz until stop is called. With no address it does nothing.
func Serve(address string, subject Subject) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	server := &http.Server{Handler: pages(subject), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	return func() { _ = server.Close() }, nil
}

func pages(subject Subject) http.Handler {
	const scrapesAtOnce = 4
	metrics := sync.OnceValue(func() http.Handler {
		// A compressor would take a megabyte of a gateway's memory, for a page of two kilobytes.
		return promhttp.HandlerFor(subject.Metrics(), promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce, DisableCompression: true})
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if subject.Metrics() == nil {
			http.Error(w, "starting", http.StatusServiceUnavailable)
			return
		}
		metrics().ServeHTTP(w, r)
	})
	if hub, is := subject.(Hub); is {
		mux.Handle("GET /metrics/stations", promhttp.HandlerFor(hub.StationMetrics(), promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce}))
	}
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		err := subject.Problem()
		if member, is := subject.(Member); is && err == nil && r.URL.Query().Has("settled") {
			err = member.Unsettled()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}
