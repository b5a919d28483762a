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

// Serve answers /metrics, /healthz and /readyz until stop is called. With no address it does nothing.
func Serve(address string, subject Subject) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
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
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := subject.Problem(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	return func() { _ = server.Close() }, nil
}
