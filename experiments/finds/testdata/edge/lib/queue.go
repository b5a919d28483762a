package main

import (
	"fmt"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["stop-for-a-queue-stalls-all-forwarding"] = func(r *rig) (bool, string) { return stopStallsAll(r, false) }
	scenarios["stop-for-a-growing-queue-stalls-forwarding"] = func(r *rig) (bool, string) { return stopStallsAll(r, true) }
	scenarios["queued-readings-go-uncounted"] = queuedUncounted
}

// burst has one gateway hear each meter once, at 500 a second.
func burst(g *gateway, meters []*meter) (sent []*heard) {
	for _, m := range meters {
		sent = append(sent, m.clean())
		g.push(sent[len(sent)-1])
		time.Sleep(2 * time.Millisecond)
	}
	return sent
}

func (s *lns) awaitQuiet() {
	for last := -1; last != s.count(); time.Sleep(4 * time.Second) {
		last = s.count()
	}
}

// The active forwarder gets SIGTERM while one gateway has a queue, and a standby is ready. In the control it is killed.
func stopStallsAll(r *rig, grows bool) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(6000, frame.Full, 40)
	ns := r.lns()
	gateways := r.shared(10, 2, ns.address).start().connected().gateways
	active := r.forwarder(1, ns.address, "--standby").await("forwarding")
	r.forwarder(2, ns.address, "--standby").await("standing by")
	var quiet []*heard
	stop := paced(20, func(i int) {
		quiet = append(quiet, meters[4000+i%2000].clean())
		gateways[1].push(quiet[i])
	})
	burst(gateways[0], meters[:4000])
	calm := func() {}
	if grows { // the gateway stays beyond its pace
		calm = paced(150, func(i int) { gateways[0].push(meters[i%4000].clean()) })
	}
	time.Sleep(2 * time.Second)
	signalled, signal := time.Now(), syscall.SIGTERM
	if control {
		signal = syscall.SIGKILL
	}
	active.stop(signal)
	took := time.Since(signalled)
	calm()
	time.Sleep(8 * time.Second)
	stop()
	ns.awaitQuiet()
	doubts, late, worst := r.inDoubt(), 0, time.Duration(0)
	for _, h := range quiet {
		if came := ns.arrivals(h.key); len(came) > 0 && h.at.After(signalled) {
			if worst = max(worst, came[0].at.Sub(h.at)); doubts[h.key] && came[0].at.Sub(h.at) > 10*time.Second {
				late++
			}
		}
	}
	return late > 0, fmt.Sprintf("the stop took %.1f s; the other gateway's readings waited up to %.1f s, and %d of them were late and stay in doubt", took.Seconds(), worst.Seconds(), late)
}

// One gateway's burst is delivered in time. In the control the gateway's rate is high enough for it.
func queuedUncounted(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(900, frame.Full, 40)
	ns, probe := r.lns(), r.address()
	gateway, flags := r.agent(1, ns.address).start().connected().gateways[0], []string{"--http", probe}
	if control {
		flags = append(flags, "--gateway-rate=2000")
	}
	r.forwarder(1, ns.address, flags...).await("forwarding")
	time.Sleep(time.Second)
	burst(gateway, meters)
	ns.awaitQuiet()
	time.Sleep(6 * time.Second)
	counted := int(metric(probe, "reweave_forward_readings_total"))
	return counted != ns.count(), fmt.Sprintf("the server has taken %d readings, %d are in doubt, and reweave_forward_readings_total is %d", ns.count(), len(r.inDoubt()), counted)
}
