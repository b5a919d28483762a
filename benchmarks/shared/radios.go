package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// answerEvery is how many frames the server gets for each downlink that it sends.
const answerEvery = 50

// radios are the gateways, each at a loopback address of its own, and their network server. A frame's tmst is its number.
type radios struct {
	agent    netip.AddrPort
	server   *net.UDPConn
	up, down []*net.UDPConn
	frames   []heard
	began    time.Time

	astray, relayed, asked, downlinks atomic.Int64
	mu                                sync.Mutex
	delays                            []time.Duration
}

type heard struct {
	gateway                     atomic.Uint64
	sentAt                      atomic.Int64
	reported, relayed, answered atomic.Bool
}

func listen(address netip.Addr) (*net.UDPConn, error) {
	return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
}

func addressOf(gateway int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(gateway / 250), byte(1 + gateway%250)})
}

// openRadios opens sockets that last as long as the process.
func openRadios(gateways, frames int) (*radios, error) {
	agent, err := localcluster.FreeAddress()
	if err != nil {
		return nil, err
	}
	r := &radios{agent: netip.MustParseAddrPort(agent), frames: make([]heard, frames), began: time.Now()}
	if r.server, err = listen(netip.MustParseAddr("127.0.0.1")); err != nil {
		return nil, err
	}
	_ = r.server.SetReadBuffer(8 << 20) // the system may allow less
	go r.serve()
	for g := range gateways {
		for _, sockets := range []*[]*net.UDPConn{&r.up, &r.down} {
			socket, err := listen(addressOf(g))
			if err != nil {
				return nil, err
			}
			*sockets = append(*sockets, socket)
		}
		_ = r.up[g].SetReadBuffer(1) // nobody reads the PUSH_ACKs
		go receive(r.down[g], func(d semtech.Datagram, _ netip.AddrPort) {
			if d.Kind == semtech.PullResp && r.arrived(uint32(gjson.GetBytes(d.JSON, "txpk.tmst").Uint()), play.StationEUI(uint32(g)), func(f *heard) *atomic.Bool { return &f.answered }) {
				r.downlinks.Add(1)
			}
		})
	}
	return r, nil
}

func (r *radios) euis() (all []uint64) {
	for g := range r.up {
		all = append(all, play.StationEUI(uint32(g)))
	}
	return all
}

func (r *radios) list() (text []byte) {
	for g, eui := range r.euis() {
		text = fmt.Appendf(text, "%016x,%v\n", eui, addressOf(g))
	}
	return text
}

func receive(socket *net.UDPConn, take func(semtech.Datagram, netip.AddrPort)) {
	for buf := make([]byte, 4096); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		if d, err := semtech.Parse(buf[:n]); err == nil {
			take(d, from)
		}
	}
}

func send(from *net.UDPConn, d semtech.Datagram, to netip.AddrPort) {
	d.Version = semtech.Version
	_, _ = from.WriteToUDPAddrPort(d.Bytes(), to) // a loss shows in the result
}

// arrived checks a frame's gateway, and reports whether this is the first time that it has come so far.
func (r *radios) arrived(number uint32, gateway uint64, seen func(*heard) *atomic.Bool) bool {
	if int(number) >= len(r.frames) || r.frames[number].gateway.Load() != gateway {
		r.astray.Add(1)
		return false
	}
	return !seen(&r.frames[number]).Swap(true)
}

// serve is the network server, which sends a gateway's downlinks to where its last PULL_DATA came from.
func (r *radios) serve() {
	routes := map[uint64]netip.AddrPort{}
	receive(r.server, func(d semtech.Datagram, from netip.AddrPort) {
		if send(r.server, d.Ack(), from); d.Kind == semtech.PullData {
			routes[d.Gateway] = from
		}
		for _, tmst := range gjson.GetBytes(d.JSON, "rxpk.#.tmst").Array() {
			number := uint32(tmst.Uint())
			if !r.arrived(number, d.Gateway, func(f *heard) *atomic.Bool { return &f.relayed }) {
				continue
			}
			r.mu.Lock()
			r.delays = append(r.delays, time.Since(r.began)-time.Duration(r.frames[number].sentAt.Load()))
			r.mu.Unlock()
			if r.relayed.Add(1)%answerEvery == 0 {
				r.asked.Add(1)
				send(r.server, semtech.Datagram{Kind: semtech.PullResp, JSON: fmt.Appendf(nil, `{"txpk":{"tmst":%d}}`, number)}, routes[d.Gateway])
			}
		}
	})
}

func (r *radios) keepAlive(ctx context.Context) {
	for round := 2 * time.Second; ; round = 10 * time.Second {
		for g, eui := range r.euis() {
			if send(r.down[g], semtech.Datagram{Kind: semtech.PullData, Gateway: eui}, r.agent); !loop.Sleep(ctx, loop.System, round/time.Duration(len(r.down))) {
				return
			}
		}
	}
}

// play has three gateways hear each transmission. The busiest hears about five times the mean.
func (r *radios) play(ctx context.Context, fleet sim.Fleet, meters uint32, rate int) {
	const copies, mostBehind = 3, 20 * time.Millisecond
	random, start := rand.New(rand.NewPCG(fleet.Seed, 1)), time.Now()
	var data []byte
	var nearest int
	for number := 0; number < len(r.frames) && ctx.Err() == nil; number++ {
		wait := time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(rate)))
		if time.Sleep(wait); wait < -mostBehind { // gateways do not make up for this program's pauses
			start = start.Add(-wait - mostBehind)
		}
		if sent := uint32(number / copies); number%copies == 0 {
			data = fleet.AppendFrame(data[:0], &sim.Transmission{Meter: sent % meters, FCnt: sent / meters})
			nearest = int(math.Pow(random.Float64(), 1.4) * float64(len(r.up)))
		}
		g := (nearest + number%copies) % len(r.up)
		report := &api.Report{
			Frame: data, Crc: sim.Copy{}.RadioCRC(fleet.Profile), FrequencyHz: 868_100_000, DataRate: 7 + random.Uint32N(6),
			RssiDbm: -120 + random.Int32N(50), SnrQuarterDb: random.Int32N(40), Tmst: uint32(number),
		}
		report.Radio, _ = sim.StockRadio(report, uint64(number)).MarshalVT() // it has no field that can fail
		eui := play.StationEUI(uint32(g))
		r.frames[number].gateway.Store(eui)
		r.frames[number].sentAt.Store(int64(time.Since(r.began)))
		send(r.up[g], semtech.Datagram{Token: uint16(number), Gateway: eui, JSON: semtech.PushJSON([]string{semtech.RXPK(report)}, "")}, r.agent)
	}
}

func (r *radios) sumUp(into *result, allAreRelayed bool) {
	into.Astray, into.Downlinks, into.Undelivered = r.astray.Load(), r.downlinks.Load(), r.asked.Load()-r.downlinks.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	if allAreRelayed {
		into.Unrelayed = int64(len(r.frames) - len(r.delays))
	}
	if slices.Sort(r.delays); len(r.delays) > 0 {
		ms := func(percent int) float64 { return r.delays[(len(r.delays)-1)*percent/100].Seconds() * 1000 }
		into.RelayP50, into.RelayP99, into.RelayMax = ms(50), ms(99), ms(100)
	}
}
