package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["things-stack-standby-never-relieves"] = neverRelieves
	scenarios["things-stack-replay-stops-at-stranger"] = replayStops
}

// The server answers only its own gateways. The active forwarder loses its way to it, and the standby does not.
func neverRelieves(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(2000, frame.Full, 40)
	ns := r.lns()
	ns.choosy.Store(!control)
	a := r.agent(1, ns.address).start().connected()
	defer paced(20, func(i int) { a.gateways[0].push(meters[i%len(meters)].clean()) })()
	active := r.forwarder(1, ns.address, "--standby").await("forwarding")
	standby := r.forwarder(2, ns.address, "--standby").await("standing by")
	time.Sleep(12 * time.Second)
	need(ns.count() > 100 && !strings.Contains(standby.log(), "taking over"), "the first does not forward")
	r.firewall(active.mute())
	cut := time.Now()
	took := until(45*time.Second, func() bool { return strings.Contains(standby.log(), "taking over") })
	waited := time.Since(cut)
	status, _ := r.try("status")
	say("%s\nthe standby's log:\n%s", status, standby.log())
	return !took, fmt.Sprintf("the standby has taken over: %v, %.1f s after the other lost its way to the server", took, waited.Seconds())
}

// The server answers only its own gateways, and one is not among them. Later the forwarder is stopped while the server is down.
// In the control the server ignores that gateway too, but answers the forwarder's made-up one.
func replayStops(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(300, frame.Full, 40)
	ns := r.lns()
	known, stranger := r.agent(1, ns.address).start().connected().gateways[0], r.agent(2, ns.address).start().connected().gateways[0]
	ns.choosy.Store(!control)
	ns.ignored.Store(stranger.eui)
	send := func(g *gateway, some []*meter) (sent []*heard) {
		for _, m := range some {
			sent = append(sent, m.clean())
			g.push(sent[len(sent)-1])
			time.Sleep(20 * time.Millisecond)
		}
		return sent
	}
	send(known, meters[:20])
	f := r.forwarder(1, ns.address).await("forwarding")
	send(known, meters[20:50])
	send(stranger, meters[50:80])
	send(known, meters[80:150])
	time.Sleep(8 * time.Second)
	ns.down.Store(true)
	owed := send(known, meters[150:250])
	f.stop(syscall.SIGTERM)
	ns.down.Store(false)
	r.forwarder(2, ns.address).await("forwarding")
	for range 2 {
		out, err := r.try("forward", "network-server", ns.address, "--replay")
		say("the replay: %v\n%s", err, out)
	}
	doubts, lacking := r.inDoubt(), 0
	owed = slices.DeleteFunc(owed, func(h *heard) bool { return !doubts[h.key] }) // the forwarder gave the others back
	need(len(owed) > 0, "none is in doubt")
	for _, h := range owed {
		lacking += 1 - min(len(ns.arrivals(h.key)), 1)
	}
	return lacking > 0, fmt.Sprintf("after two replays, the server lacks %d of the %d readings in doubt that its own gateway heard", lacking, len(owed))
}
