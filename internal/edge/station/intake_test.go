package station

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// stuckIntake is one whose queue nobody serves.
type stuckIntake struct {
	*intake
	t      *testing.T
	socket *net.UDPConn
	sent   int
	lost   atomic.Uint64
}

func newStuckIntake(t *testing.T) *stuckIntake {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of drops")
	}
	s := &stuckIntake{t: t, socket: semtechtest.Listen(t)}
	s.intake = newIntake(func(n uint64) { s.lost.Add(n) })
	return s
}

func (s *stuckIntake) start() {
	socket := newReceiver(s.socket)
	go func() { _ = s.read(socket, func(semtech.Datagram, netip.AddrPort) *agent { return new(agent) }, nil) }()
}

func (s *stuckIntake) send(datagrams, bytes int) {
	for range datagrams {
		if _, err := s.socket.WriteTo(semtech.Datagram{Version: semtech.Version, JSON: make([]byte, bytes)}.Bytes(), s.socket.LocalAddr()); err != nil {
			s.t.Fatal(err)
		}
		s.sent++
	}
}

func (s *stuckIntake) accountsForAll() bool { return len(s.queue)+int(s.lost.Load()) == s.sent }

func TestWhatTheSocketDropsIsCounted(t *testing.T) {
	t.Parallel()
	s := newStuckIntake(t)
	if err := askForDrops(s.socket); errors.Is(err, syscall.ENOPROTOOPT) {
		t.Skip("QEMU does not tell of drops")
	} else if err != nil {
		t.Fatal(err)
	}
	s.send(1000, 60_000)
	s.start()
	await.Until(t, "a count of each", func() bool {
		if s.accountsForAll() {
			return true
		}
		s.send(1, 0) // since only a later datagram tells of them
		time.Sleep(tick)
		return s.accountsForAll()
	})
	knownbug.Expect(t, "shared-agent-overloaded", func() error {
		if lost := s.lost.Load(); lost > 0 {
			return fmt.Errorf("%d of %d datagrams are lost while the agent cannot read", lost, s.sent)
		}
		return nil
	})
}

func TestAPortHoldsABurstThatOneSocketCannotAndKeepsOtherAgentsOut(t *testing.T) {
	t.Parallel()
	s := newStuckIntake(t)
	sockets := openPort(t.Context(), s.socket, slog.New(slog.DiscardHandler))
	defer sockets.close()
	if other, err := net.ListenUDP("udp", s.socket.LocalAddr().(*net.UDPAddr)); err == nil {
		t.Errorf("a second agent could listen there too (%v)", other.Close())
	}
	limit, _ := os.ReadFile("/proc/sys/net/core/rmem_max")
	allowed, err := strconv.Atoi(strings.TrimSpace(string(limit)))
	if err != nil {
		t.Skip("the buffers' size is not known")
	}
	const gateways, bytes = 200, 3000
	each := 4*min(allowed, socketBuffer)/(gateways*bytes) + 1 // twice a socket's, which Linux doubles
	for range gateways {
		gateway := semtechtest.Listen(t)
		for range each {
			if _, err := gateway.WriteTo(semtech.Datagram{Version: semtech.Version, JSON: make([]byte, bytes)}.Bytes(), s.socket.LocalAddr()); err != nil {
				t.Fatal(err)
			}
		}
	}
	go func() {
		_ = s.readAll(sockets, func(semtech.Datagram, netip.AddrPort) *agent { return new(agent) }, nil)
	}()
	await.Until(t, "every datagram", func() bool { return len(s.queue) == gateways*each })
}

func TestTheQueueHoldsWhatCannotBeServedYetAndCountsTheRest(t *testing.T) {
	t.Parallel()
	const bytes, fit = 60_000, mostQueuedBytes / (60_000 + placeBytes)
	s := newStuckIntake(t)
	s.start()
	for giveUp := time.Now().Add(await.Patience); s.sent < fit+10; {
		for s.send(1, bytes); !s.accountsForAll(); time.Sleep(10 * time.Microsecond) {
			if time.Now().After(giveUp) {
				t.Fatalf("of %d, %d are queued and %d lost", s.sent, len(s.queue), s.lost.Load())
			}
		}
	}
	if len(s.queue) != fit || !s.isBehind() {
		t.Errorf("%d are queued, not %d", len(s.queue), fit)
	}
}

func TestAFrameFromTheQueueKeepsItsTimeAndAnOldJoinIsNotRelayed(t *testing.T) {
	t.Parallel()
	server, r := semtechtest.NewNetworkServer(t), &sharedRig{t: t, uplinks: map[frame.EUI64]*fakeUplink{}}
	config := Config{Gateway: 1, Forwarder: semtechtest.Listen(t), NetworkServer: server.Address(), SpoolDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	r.complete(&config)
	a, tasks := newAgent(config), new(errgroup.Group)
	ctx, cancel := context.WithCancel(t.Context())
	a.start(ctx, tasks, a.allowance())
	defer func() {
		cancel()
		a.close()
		_ = tasks.Wait()
		a.relay.wait()
	}()
	push := func(came time.Time, packets ...semtechtest.Packet) {
		body, _ := json.Marshal(map[string]any{"rxpk": packets})
		a.push(semtech.Datagram{Version: semtech.Version, Gateway: 1, JSON: body}, came)
	}
	join := func(mark byte) semtechtest.Packet { return heardAs(append(make([]byte, 22), mark), 1) }
	long := time.Now().Add(-semtech.LongestRoundTrip)
	push(long, join(1), confirmed(t, 2))
	push(time.Now(), join(3))
	await.Until(t, "two uplinks", func() bool { return len(server.Record().Uplinks) >= 2 })
	for _, u := range server.Record().Uplinks {
		if u.Data[len(u.Data)-1] == 1 {
			t.Error("the old join was relayed")
		}
	}
	r.wantReports(1, 2)
	if heard := r.uplink(1).offers()[0].heard; heard.Sub(long).Abs() > time.Millisecond {
		t.Errorf("the report is dated %v late", heard.Sub(long))
	}
}
