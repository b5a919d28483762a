package main

import (
	"fmt"
	"strings"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() { scenarios["things-stack-standby-never-relieves"] = neverRelieves }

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
