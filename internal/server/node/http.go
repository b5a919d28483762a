package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

// serveHTTP serves health, readiness and metrics, which hold no readings or keys.
func (n *Node) serveHTTP(ctx context.Context) error {
	if n.HTTP == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.HTTP)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.metrics.Handler())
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
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return nil
}
