package main

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/edge/station"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

// gateways is a play.Sink that has a mock packet forwarder and a whole agent for each station. The backhaul's
// delay is put between those two, which takes as much of a receive window as it would beyond the agent.
type gateways struct {
	meters          *meters
	auditor         *audit.Auditor
	all             []*gateway
	stop            context.CancelFunc
	agents          sync.WaitGroup
	downlinks, late atomic.Uint64
}

type gateway struct {
	play.Uplink
	up, down *net.UDPConn
	agent    netip.AddrPort
	mu       sync.Mutex
	origins  map[reception]audit.Origin
}

type reception struct {
	tmst uint32
	head [8]byte
}

func receptionOf(r *api.Report) reception { return reception{r.Tmst, [8]byte(r.Frame)} }

// start returns once every agent has a node. The caller closes them, also after an error.
func (gs *gateways) start(ctx context.Context, cluster *localcluster.Cluster, sites []sim.Site, spools, server string) error {
	const atOnce, spoolBytes = 64, 64 << 20
	ctx, gs.stop = context.WithCancel(ctx)
	quiet := slog.New(slog.DiscardHandler)
	var starts errgroup.Group
	starts.SetLimit(atOnce)
	for i, site := range sites {
		g := &gateway{Uplink: play.Uplink{Auditor: gs.auditor, EUI: play.StationEUI(uint32(i))}, origins: map[reception]audit.Origin{}}
		gs.all, g.OriginOf = append(gs.all, g), g.originOf
		starts.Go(func() error {
			credential, badCredential := cluster.Issue(pki.StationIdentity(g.EUI))
			socket, badSocket := g.open(ctx)
			if err := cmp.Or(badCredential, badSocket); err != nil {
				return err
			}
			learned, began := new(station.Learned), make(chan error, 2)
			connect := g.Around(station.Cluster(credential, nil, learned, nil, quiet))
			gs.agents.Go(func() {
				began <- station.Run(ctx, station.Config{
					Forwarder: socket, NetworkServer: server, Gateway: frame.EUI64(g.EUI), Triage: station.Triage{Learned: learned},
					SpoolDir: filepath.Join(spools, strconv.Itoa(i)), SpoolBytes: spoolBytes, Log: quiet,
					Connect: func(answered func([]uint64, station.Answer)) (station.Uplink, error) {
						uplink, err := connect(answered)
						began <- err
						return uplink, err
					},
				})
			})
			if err := <-began; err != nil {
				return err
			}
			go receive(g.down, func(d semtech.Datagram, _ netip.AddrPort) { gs.transmit(g, d) })
			go g.keepAlive(ctx)
			g.SetPosition(&api.Position{Latitude: site.Lat, Longitude: site.Lon})
			return g.Uplink.Uplink.(*client.Station).WaitConnected(ctx)
		})
	}
	return starts.Wait()
}

// open returns the agent's socket. The gateway's own last as long as ctx.
func (g *gateway) open(ctx context.Context) (agent *net.UDPConn, err error) {
	for _, conn := range []**net.UDPConn{&g.up, &g.down, &agent} {
		if *conn, err = listen(); err != nil {
			return nil, err
		}
	}
	context.AfterFunc(ctx, func() { g.up.Close(); g.down.Close() })
	g.agent = agent.LocalAddr().(*net.UDPAddr).AddrPort()
	return agent, g.up.SetReadBuffer(1) // nobody reads the PUSH_ACKs
}

func (g *gateway) keepAlive(ctx context.Context) {
	for pause := 50 * time.Millisecond; loop.Sleep(ctx, loop.System, pause); pause = min(2*pause, 10*time.Second) {
		send(g.down, semtech.Datagram{Kind: semtech.PullData, Gateway: g.EUI}, g.agent)
	}
}

func (gs *gateways) close() {
	if gs.stop != nil {
		gs.stop()
	}
	gs.agents.Wait()
}

// Sent implements play.Sink.
func (gs *gateways) Sent(t audit.Transmission) audit.Origin {
	meter, _ := gs.meters.fleet.Meter(frame.EUI64(t.DevEUI))
	gs.meters.encoded(sim.ReadingID{Meter: meter, FCnt: t.FCnt}, t.PHYPayload)
	return gs.auditor.Sent(t)
}

// Offer implements play.Sink.
func (gs *gateways) Offer(index uint32, r *api.Report, origin audit.Origin, _ time.Time) {
	g := gs.all[index]
	g.mu.Lock()
	g.origins[receptionOf(r)] = origin
	g.mu.Unlock()
	send(g.up, semtech.Datagram{Kind: semtech.PushData, Gateway: g.EUI, JSON: semtech.PushJSON([]string{semtech.RXPK(r)}, "")}, g.agent)
}

func (g *gateway) originOf(r *api.Report) (audit.Origin, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.origins[receptionOf(r)], nil
}

func (gs *gateways) transmit(g *gateway, d semtech.Datagram) {
	var body pullResp
	if d.Kind != semtech.PullResp || json.Unmarshal(d.JSON, &body) != nil {
		return
	}
	ack := semtech.Datagram{Token: d.Token, Kind: semtech.TxAck, Gateway: g.EUI}
	if gs.downlinks.Add(1); !gs.meters.answer(flipDirection(body.Txpk.Data), g.EUI, body.Txpk.Tmst) {
		gs.late.Add(1)
		ack.JSON = tooLate
	}
	time.AfterFunc(2*gs.meters.oneWay, func() { send(g.down, ack, g.agent) })
}
