package main

import (
	"fmt"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["ignored-gateway-widens-a-kills-doubts"] = widerDoubts
	scenarios["gateways-queue-widens-a-kills-doubts"] = queuedDoubts
}

// The server ignores a gateway that hears a few readings, and the forwarder is killed. In the control it answers that gateway too.
func widerDoubts(r *rig) (bool, string) {
	const rate = 50
	r.cluster(3, 3)
	meters := r.addMeters(4000, frame.Full, 40)
	ns := r.lns()
	known, stranger := r.agent(1, ns.address).start().connected().gateways[0], r.agent(2, ns.address).start().connected().gateways[0]
	if !control {
		ns.ignored.Store(stranger.eui)
	}
	f := r.forwarder(1, ns.address).await("forwarding")
	var all []*heard
	stop := paced(rate, func(i int) {
		all = append(all, meters[i].clean())
		if known.push(all[i]); i%10 == 0 {
			stranger.push(meters[3000+i/10].clean())
		}
	})
	time.Sleep(9 * time.Second)
	f.stop(syscall.SIGKILL)
	r.forwarder(2, ns.address).await("forwarding")
	time.Sleep(8 * time.Second)
	stop()
	time.Sleep(7 * time.Second)
	doubts, doubted := r.inDoubt(), 0
	for _, h := range all {
		if doubts[h.key] {
			doubted++
		}
	}
	return doubted > 1.5*rate, fmt.Sprintf("the kill left %.1f s of the other gateway's readings in doubt", float64(doubted)/rate)
}

// One gateway hears more than its pace allows, in a cluster of one shard, and the forwarder is killed. In the control it hears less.
func queuedDoubts(r *rig) (bool, string) {
	r.cluster(3, 1)
	meters := r.addMeters(20000, frame.Full, 40)
	ns := r.lns()
	gateway, rate := r.agent(1, ns.address).start().connected().gateways[0], 400
	if control {
		rate = 80
	}
	f := r.forwarder(1, ns.address).await("forwarding")
	stop := paced(rate, func(i int) { gateway.push(meters[i%len(meters)].clean()) })
	time.Sleep(35 * time.Second)
	stop()
	f.stop(syscall.SIGKILL)
	r.forwarder(2, ns.address).await("forwarding")
	time.Sleep(5 * time.Second)
	unsent := 0
	for k := range r.inDoubt() {
		if len(ns.arrivals(k)) == 0 {
			unsent++
		}
	}
	return unsent > 4096, fmt.Sprintf("the kill left %d readings of one shard in doubt and unsent", unsent)
}
