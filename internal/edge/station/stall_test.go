//go:build unix

package station

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

// keepsRelaying requires answers to far more datagrams than any queue holds, and then a join's downlink.
func keepsRelaying(t *testing.T, r rig, server *semtechtest.NetworkServer, between func()) {
	r.Pull()
	await.Until(t, "the route", func() bool { return server.Record().Routes == 1 })
	for i := 0; i < heardQueue+100 && !t.Failed(); i++ {
		r.Push(heardAs([]byte{1}, 0))
		between()
	}
	r.Push(heardAs(make([]byte, 23), 1))
	if _, came := r.Downlink(await.Patience); !came {
		t.Error("the join was not answered")
	}
}

func TestRelayingOutlastsAStuckOutbox(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()})
	r.uplink.mu.Lock()
	defer r.uplink.mu.Unlock()
	keepsRelaying(t, r, server, func() {})
}

// The spool's segment is a pipe, which blocks its reader as a stalled disk does.
// So does the log.
func TestRelayingAndReportsOutlastAStalledDisk(t *testing.T) {
	dir, server := t.TempDir(), semtechtest.NewNetworkServer(t)
	segment := filepath.Join(dir, "0000000000000000.spool1")
	if err := syscall.Mkfifo(segment, 0o600); err != nil {
		t.Fatal(err)
	}
	logReader, logWriter := io.Pipe()
	defer logReader.Close()
	r := start(t, Config{SpoolDir: dir, NetworkServer: server.Address(), Log: slog.New(slog.NewTextHandler(logWriter, nil))})
	stall, err := os.OpenFile(segment, os.O_WRONLY, 0) // returns once the agent is reading
	if err != nil {
		t.Fatal(err)
	}
	defer stall.Close()
	r.PushJSON("something to complain of")
	keepsRelaying(t, r, server, func() { r.uplink.ack(r.uplink.offers()...) })
	r.Push(heardAs(onAir(t, frame.Lean, 0x26000001), 0))
	await.Until(t, "the last report", func() bool {
		offers := r.uplink.offers()
		return len(offers) > 0 && len(offers[len(offers)-1].report.Frame) > 1
	})
}
