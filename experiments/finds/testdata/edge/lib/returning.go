package main

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	// One station's uplink fails for 20 s.
	scenarios["returning-station-stalls-forwarding"] = func(r *rig) (bool, string) {
		return r.returning(setting("RATE", 50), func(one *agent, _ *lns) {
			if !control {
				r.firewall(r.cut(one.group, 1, 2, 3)...)
			}
			time.Sleep(20 * time.Second)
			r.firewall()
		})
	}
	scenarios["overloaded-gateway-stalls-forwarding"] = overloaded
	// The server ignores one gateway for 80 s, and then answers it. In the control it goes on ignoring it.
	scenarios["registered-gateway-stalls-forwarding"] = func(r *rig) (bool, string) {
		return r.returning(setting("RATE", 30), func(one *agent, ns *lns) {
			ns.ignored.Store(one.gateways[0].eui)
			time.Sleep(80 * time.Second)
			if !control {
				ns.ignored.Store(0)
			}
		})
	}
}

// returning times four gateways' readings after another's trouble has ended. No node fails, and each gateway hears meters of its own.
func (r *rig) returning(rate int, trouble func(*agent, *lns)) (bool, string) {
	r.cluster(3, 12)
	meters := r.addMeters(20000, frame.Full, 40)
	ns := r.lns()
	others, one := r.shared(10, 4, ns.address).start().connected(), r.agent(2, ns.address).start().connected()
	r.forwarder(1, ns.address).await("forwarding")
	var all []*heard
	stop := paced(40, func(i int) {
		all = append(all, meters[i].clean())
		others.gateways[i%4].push(all[i])
	})
	defer paced(rate, func(i int) { one.gateways[0].push(meters[10000+i].clean()) })()
	time.Sleep(3 * time.Second)
	trouble(one, ns)
	back := time.Now()
	time.Sleep(35 * time.Second)
	stop()
	time.Sleep(12 * time.Second)
	slow, doubted, worst, doubts := 0, 0, time.Duration(0), r.inDoubt()
	all = slices.DeleteFunc(all, func(h *heard) bool { return h.at.Before(back) })
	for i, h := range all {
		came := ns.arrivals(h.key)
		need(len(came) > 0, "a reading did not arrive")
		took := came[0].at.Sub(h.at)
		if worst = max(worst, took); took > time.Second {
			if slow++; i%200 == 0 {
				say("heard %.1f s after its end, and took %.1f s", h.at.Sub(back).Seconds(), took.Seconds())
			}
		}
		if doubts[h.key] {
			doubted++
		}
	}
	return worst > 2*time.Second, fmt.Sprintf("of the other gateways' %d readings, %d took over 1 s to reach the server, and the slowest %.1f s; %d are in doubt", len(all), slow, worst.Seconds(), doubted)
}

// One gateway hears four times its pace for 30 s, and another's readings are timed. In the control it stays within its pace.
func overloaded(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(16000, frame.Full, 40)
	ns := r.lns()
	quiet, busy := r.agent(1, ns.address).start().connected().gateways[0], r.agent(2, ns.address).start().connected().gateways[0]
	r.forwarder(1, ns.address).await("forwarding")
	var all []*heard
	stop := paced(10, func(i int) {
		all = append(all, meters[i].clean())
		quiet.push(all[i])
	})
	rate := 400
	if control {
		rate = 80
	}
	calm := paced(rate, func(i int) { busy.push(meters[2000+i].clean()) })
	time.Sleep(30 * time.Second)
	calm()
	stop()
	time.Sleep(10 * time.Second)
	late := slices.DeleteFunc(slices.Clone(all), func(h *heard) bool {
		came := ns.arrivals(h.key)
		return len(came) > 0 && came[0].at.Sub(h.at) < 10*time.Second
	})
	return len(late) > 0, fmt.Sprintf("of the other gateway's %d readings, %d took over 10 s to reach the server", len(all), len(late))
}
