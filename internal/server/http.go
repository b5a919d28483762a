package server

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"
)

// serveHTTP serves health, readiness and metrics, which hold no readings or keys.
// It begins before all else: a node that waits for its peers, or reads a long log, is alive.
func (s *server) serveHTTP() (stop func(), err error) {
	if s.HTTP == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", s.HTTP)
	if err != nil {
		return nil, err
	}
	metrics := sync.OnceValue(func() http.Handler { return s.node.Load().Metrics().Handler() })
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if s.node.Load() == nil {
			http.Error(w, "starting", http.StatusServiceUnavailable)
			return
		}
		metrics().ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if n := s.node.Load(); n == nil || !n.Ready() {
			http.Error(w, "not ready: reweave status says why", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	probes := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = probes.Serve(listener) }() // it ends with Close
	return func() { _ = probes.Close() }, nil
}
