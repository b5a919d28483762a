// Package bridge connects gateways to a network server that takes only Basics Station. Such a server allows each gateway one
// connection, and both the gateway's agent and the forwarder send in its name. So both speak Semtech UDP to the bridge, which
// holds the connection. It acknowledges a datagram only once the server has read its frames, and so keeps nothing that it could lose.
package bridge

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/edge/bridge/lns"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

const (
	listEvery = 2 * time.Second
	// dialsAtOnce keeps a fleet's handshakes from crowding out the gateways that are connected.
	dialsAtOnce = 32
	bufferBytes = 4 << 20
)

// GatewayList has the addresses from which each gateway's agent may send.
type GatewayList = map[frame.EUI64][]netip.Prefix

// Config is what a bridge needs.
type Config struct {
	Socket *net.UDPConn // where the agents and the forwarder send; Run closes it
	Server lns.Server
	// List is called again and again. After its first call, an error changes nothing.
	List func() (GatewayList, error)
	// Forwarders may send frames in the name of any gateway of the list, and get no downlinks.
	Forwarders []netip.Prefix
	// Credential is called for each connection.
	Credential func(frame.EUI64) (lns.Credential, error)
	HTTP       string // where to serve metrics and health, or ""
	Log        *slog.Logger
}

type bridge struct {
	Config
	list    atomic.Pointer[GatewayList]
	dials   chan struct{}
	running sync.WaitGroup

	mu       sync.Mutex
	gateways map[frame.EUI64]*gateway // that have been heard of lately

	registry                                  *prometheus.Registry
	connected                                 atomic.Int64
	uplinks, unusable, downlinks, refused     prometheus.Counter
	refusalNote, dialNote, rateNote, downNote rate.Sometimes
}

func newBridge(config Config) *bridge {
	b := &bridge{Config: config, dials: make(chan struct{}, dialsAtOnce), gateways: map[frame.EUI64]*gateway{}, registry: prometheus.NewRegistry()}
	b.refusalNote.Interval, b.dialNote.Interval, b.rateNote.Interval, b.downNote.Interval = time.Minute, 10*time.Second, time.Minute, time.Minute
	with := promauto.With(b.registry)
	count := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "reweave_bridge_" + name, Help: help})
	}
	b.uplinks = count("uplinks_total", "Frames that were sent to the network server.")
	b.unusable = count("unusable_frames_total", "Frames for which the protocol has no message, or the server's plan no data rate.")
	b.downlinks = count("downlinks_total", "Downlinks that a gateway has taken.")
	b.refused = count("refused_datagrams_total", "Datagrams that were malformed, or from a source that may not send them.")
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_bridge_connected_gateways", Help: "Gateways that are connected to the network server."},
		func() float64 { return float64(b.connected.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_bridge_heard_gateways", Help: "Gateways that have sent in the last five minutes."},
		func() float64 { return float64(b.heard()) })
	return b
}

func (b *bridge) heard() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.gateways)
}

// Metrics is for probe.Subject, as is Problem.
func (b *bridge) Metrics() prometheus.Gatherer { return b.registry }

func (b *bridge) Problem() error {
	if b.connected.Load() == 0 && b.heard() > 0 {
		return errors.New("no gateway is connected to the network server")
	}
	return nil
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	b := newBridge(config)
	defer b.Socket.Close()
	list, err := b.List()
	if err != nil {
		return err
	}
	b.list.Store(&list)
	stopProbes, err := probe.Serve(b.HTTP, b)
	if err != nil {
		return err
	}
	defer stopProbes()
	defer b.running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	b.running.Go(func() {
		defer b.Socket.Close()
		b.followList(ctx)
	})
	_ = b.Socket.SetReadBuffer(bufferBytes) // the system may give less
	b.Log.Info("listening for agents and forwarders", "address", b.Socket.LocalAddr(), "gateways", len(list), "network_server", b.Server.URL.Host)
	for buffer := make([]byte, semtech.MaxDatagram); ; {
		n, from, err := b.Socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		b.take(ctx, slices.Clone(buffer[:n]), from)
	}
}

func (b *bridge) followList(ctx context.Context) {
	note := rate.Sometimes{Interval: time.Minute}
	for pause(ctx, listEvery) {
		if list, err := b.List(); err == nil {
			b.list.Store(&list)
		} else {
			note.Do(func() { b.Log.Error("keeping the last list of gateways that could be read", "error", err) })
		}
	}
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func contains(ranges []netip.Prefix, from netip.AddrPort) bool {
	address := from.Addr().Unmap().WithZone("")
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(address) })
}

func (b *bridge) isAgentOf(eui frame.EUI64, from netip.AddrPort) bool {
	return contains((*b.list.Load())[eui], from)
}

// take waits for no gateway. What one has no room for goes unanswered, and its sender sees to that.
func (b *bridge) take(ctx context.Context, data []byte, from netip.AddrPort) {
	d, err := semtech.Parse(data)
	eui := frame.EUI64(d.Gateway)
	_, listed := (*b.list.Load())[eui]
	switch {
	case err == nil && d.Gateway == semtech.ProbeGateway: // an answer would say that the server is up
		return
	case err != nil || !b.isAgentOf(eui, from) && (!listed || d.Kind != semtech.PushData || !contains(b.Forwarders, from)):
		b.refused.Inc()
		b.refusalNote.Do(func() {
			b.Log.Warn("dropping datagrams that are malformed, or whose gateway and source are not in --gateways or --forwarder", "gateway", eui, "from", from)
		})
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	g := b.gateways[eui]
	if g == nil {
		g = newGateway(b, eui)
		b.gateways[eui] = g
		b.running.Go(func() {
			g.run(ctx)
			b.mu.Lock()
			defer b.mu.Unlock()
			delete(b.gateways, eui)
		})
	}
	g.heardAt.Store(new(time.Now()))
	select {
	case g.inbox <- datagram{d, from, time.Now()}:
	default:
	}
}

func (b *bridge) write(d semtech.Datagram, to netip.AddrPort) {
	_, _ = b.Socket.WriteToUDPAddrPort(d.Bytes(), to) // UDP promises no more
}
