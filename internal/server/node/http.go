package node

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"
)

// serveHTTP serves health, readiness and metrics, which hold no readings or keys.
// It begins before all else: a node that waits for its peers, or reads a long log, is alive.
func (n *Node) serveHTTP() (stop func(), err error) {
	if n.HTTP == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", n.HTTP)
	if err != nil {
		return nil, err
	}
	metrics := sync.OnceValue(func() http.Handler { return n.metrics.Handler() })
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if !n.assembled.Load() {
			http.Error(w, "starting", http.StatusServiceUnavailable)
			return
		}
		metrics().ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !n.ready.Load() {
			http.Error(w, "not ready: reweave status says why", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	return func() { _ = server.Close() }, nil
}
