package main

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() { scenarios["steady-loss-outgrows-servers-spool"] = steadyLoss }

// A wide path to the network server loses a few datagrams in a hundred, whatever its load.
func steadyLoss(r *rig) (bool, string) {
	rate, gateways, loss := setting("RATE", 2000), setting("GATEWAYS", 100), setting("LOSS", 3)
	r.cluster(3, 3)
	meters := r.addMeters(2000, frame.Plain, 40)
	ns := r.server()
	ns.delay.Store(int64(20 * time.Millisecond))
	a := r.shared(1, gateways, ns.address, "--prefix", "00000000/32").start() // the cluster has no part in this
	time.Sleep(3 * time.Second)
	if !control {
		port := portOf(ns.address)
		r.firewall(fmt.Sprintf("udp dport %s numgen random mod 100 < %d drop", port, loss), fmt.Sprintf("udp sport %s numgen random mod 100 < %d drop", port, loss))
	}
	var all []*heard
	stop := paced(rate, func(i int) {
		m := *meters[i%len(meters)]
		m.session.Addr += frame.DevAddr(i / len(meters)) // so that no meter sends twice
		h := m.clean()
		all = append(all, h)
		a.gateways[i%gateways].push(h)
	})
	for range setting("SECONDS", 90) / 15 {
		time.Sleep(15 * time.Second)
		say("spooled %.1f MB, passed late %d", metric(a.probe, "reweave_agent_spool_bytes", "network_server")/1e6, a.reports("network_server", "acked"))
	}
	stop()
	waiting, oldest := 0, time.Duration(0)
	for _, h := range all {
		if h.acked.Load() && len(ns.copiesOf(h)) == 0 && time.Since(h.at) > 20*time.Second {
			waiting, oldest = waiting+1, max(oldest, time.Since(h.at))
		}
	}
	return waiting > 100, fmt.Sprintf("of %d frames, the server lacks %d that are over 20 s old; the oldest has waited %.0f s", len(all), waiting, oldest.Seconds())
}
