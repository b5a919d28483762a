package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

func init() { scenarios["full-list-of-doubts-stops-forwarding"] = fillsTheList }

func (r *rig) station(n int) *client.Station {
	eui := fmt.Sprintf("%016x", gatewayEUI(n))
	r.run("credential", "issue", "station", eui, "--out", r.dir)
	return must(client.NewStation(must(client.LoadCredential(r.path("station-"+eui+".pem"))), client.StationOptions{}))
}

// countingServer answers every gateway but one, and keeps only a count of frames.
func (r *rig) countingServer(ignored int) (address string, frames *atomic.Int64) {
	address, frames = r.address(), new(atomic.Int64)
	conn := must(net.ListenUDP("udp", must(net.ResolveUDPAddr("udp", address))))
	conn.SetReadBuffer(4 << 20)
	go func() {
		for buf := make([]byte, 65535); ; {
			if n, from, _ := conn.ReadFromUDP(buf); n >= 12 && buf[3] == 0 && (buf[4] != 0 || int(buf[11]) != ignored) {
				conn.WriteToUDP([]byte{buf[0], buf[1], buf[2], 1}, from)
				frames.Add(int64(strings.Count(string(buf[12:n]), `"data"`)))
			}
		}
	}()
	return address, frames
}

// The server ignores one gateway, and each of the forwarder's rounds lists a span. In the control that gateway falls silent just before the list is full.
// At a light load a round takes 5 s, so another holder of the name stands in for the middle three hours.
// FULL=1 LIMIT_S=1500 does without that, at a load that ends several rounds a second.
func fillsTheList(r *rig) (bool, string) {
	const name, limit = "admin/network-server", 4096
	full := setting("FULL", 0) == 1
	r.cluster(3, 1)
	meters := r.addMeters(50000, frame.Full, 40)
	server, frames := r.countingServer(9)
	var stations []*client.Station
	for n := 1; n <= 9; n++ {
		stations = append(stations, r.station(n))
	}
	var sent atomic.Uint64
	hear := func(s *client.Station) {
		id := sent.Add(1)
		_, data, _ := meters[id%uint64(len(meters))].send()
		s.Offer(&api.Report{Id: id, Frame: data, Tmst: uint32(id), FrequencyHz: 868100000, DataRate: 7}, time.Now())
	}
	load := func(perSecond, ignoredEvery int) (stop func()) {
		return paced(perSecond, func(i int) {
			if i%ignoredEvery == ignoredEvery-1 {
				hear(stations[8])
			} else {
				hear(stations[i%8])
			}
		})
	}
	spans := func() int { return len(r.consumer().InDoubt) }
	f := r.forwarder(1, server, "--gateway-rate=5000").await("forwarding")
	stop := load(300, 3)
	until(90*time.Second, func() bool { time.Sleep(time.Second); return spans() >= limit/2-50 }) // up to there, settling also parts a round's span
	stop()
	if full {
		stop = load(setting("RATE", 10000), 3000)
		for n := spans(); n < limit && time.Since(began) < time.Duration(setting("LIMIT_S", 400)-90)*time.Second; n = spans() {
			say("%d spans, %d frames of %d", n, frames.Load(), sent.Load())
			time.Sleep(15 * time.Second)
		}
		stop()
	} else {
		stop = load(50, 300)
		for range 3 {
			time.Sleep(12 * time.Second)
			say("the forwarder has listed %d spans", spans())
		}
		stop()
		f.stop(syscall.SIGTERM)
		stop = paced(1000, func(int) { hear(stations[0]) })
		holder, failure := r.admin.NewSubscription(name, client.SubscribeOptions{}), errors.New("it fails")
		for n := spans(); n < limit-3; n = spans() {
			batches := 0
			holder.Run(bg, func(b *api.ReadingBatch) error {
				if batches += min(len(b.Readings), 1); batches == 2 {
					return failure
				}
				return nil
			})
		}
		stop()
		ctx, cancel := context.WithTimeout(bg, 2*time.Second)
		holder.Run(ctx, func(*api.ReadingBatch) error { return nil })
		cancel()
		say("the stand-in has brought the list to %d spans", spans())
		need(spans() < limit, "the stand-in has filled the list")
		f = r.forwarder(2, server).await("forwarding")
	}
	ignoredEvery := 300
	if control {
		ignoredEvery = 1 << 30
	}
	defer load(50, ignoredEvery)()
	until(40*time.Second, func() bool { return spans() >= limit })
	time.Sleep(3 * time.Second)
	before := frames.Load()
	time.Sleep(20 * time.Second)
	status, _ := r.try("status")
	say("%s\n%s", status, f.log()[max(0, len(f.log())-900):])
	got := frames.Load() - before
	return got == 0, fmt.Sprintf("with %d spans in doubt, the server got %d of the 1,000 frames of the next 20 s", spans(), got)
}
