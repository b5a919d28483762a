package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/node"
	"fernmoor.example/reweave/internal/pki"
)

func TestAnEmptyNodeThatWaitsForItsPeersIsAliveAndNotReady(t *testing.T) {
	silent, probes := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	probes.Close()
	credential := must(must(pki.NewAuthority()).Issue(pki.NodeIdentity(1), []string{silent.Addr().String()}, pki.DefaultValidity))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- Run(ctx, Config{Credential: credential, Settings: node.Settings{Dir: t.TempDir()}, HTTP: probes.Addr().String(), Logger: slog.New(slog.DiscardHandler)})
	}()
	for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable, "/metrics": http.StatusServiceUnavailable} {
		await.Until(t, path+" answers "+http.StatusText(want), func() bool {
			response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+probes.Addr().String()+path, nil)))
			return err == nil && response.Body.Close() == nil && response.StatusCode == want
		})
	}
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
