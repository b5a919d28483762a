package main

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["flood-takes-busy-gateways-room"] = floodTakesRoom
	scenarios["overflow-survives-restart"] = overflowRestart
}

// One of 20 gateways has heard nearly all the traffic. In an outage another is flooded with fewer frames than that. The control has no flood.
func floodTakesRoom(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(3000, frame.Full, 40)
	a := r.shared(1, 20, "none", "--spool-mb=4").start().connected()
	n := 0
	hear := func(g, frames int, pause time.Duration) (all []*heard) {
		for len(all) < frames {
			for range 10 {
				all, n = append(all, meters[n%len(meters)].clean()), n+1
			}
			a.gateways[g].push(all[len(all)-10:]...)
			time.Sleep(pause)
		}
		return all
	}
	hear(0, 90000, time.Millisecond)
	need(until(90*time.Second, func() bool { return metric(a.probe, "reweave_agent_spool_bytes") == 0 }), "the backlog does not clear")
	before := a.reports("cluster", "turned_away")
	r.firewall(r.cut(a.group, 1, 2, 3)...)
	if !control {
		hear(1, 36000, 7*time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	busy := hear(0, 8000, 10*time.Millisecond)
	time.Sleep(12 * time.Second)
	label := fmt.Sprintf("%016x", gatewayEUI(1))
	has, used := metric(a.probe, "reweave_agent_spool_bytes", label), metric(a.probe, "reweave_agent_spool_bytes")
	say("turned away before the outage: %d", before)
	r.firewall()
	need(until(120*time.Second, func() bool { return metric(a.probe, "reweave_agent_spool_bytes") == 0 }), "the backlog does not clear")
	lost := 0
	until(10*time.Second, func() bool { lost = len(busy) - r.delivered(keysOf(busy)); return lost == 0 })
	return lost > 0, fmt.Sprintf("the busy gateway lost %d of %d frames; its spool had %.2f MiB, and all had %.2f of 4", lost, len(busy), has/(1<<20), used/(1<<20))
}

// An agent on one core gets more than its queue holds, and is restarted while it serves its overflow. The control has no restart.
func overflowRestart(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(3000, frame.Full, 40)
	a := r.shared(1, 20, "none", "--spool-mb=2000")
	a.wrap = func(c *exec.Cmd) { c.Env = append(c.Env, "GOMAXPROCS=1") }
	a.start().connected()
	time.Sleep(3 * time.Second)
	var all []*heard
	filler := `{"rxpk":[` + strings.Repeat(`{"stat":-1},`, 300) + `{}]}` // cheap to send, and dear to serve
	overflowing := func() bool { return strings.Contains(a.log(), "frames wait on the disk") }
	for i, extra := 0, 0; extra < 3000; i++ {
		need(i < 400000, "the queue does not fill")
		g := a.gateways[i%20]
		if extra == 0 && (i%500 != 0 || !overflowing()) {
			g.write(0, filler, nil)
		} else {
			extra++
			g.write(0, filler, nil)
			all = append(all, meters[extra%3000].clean(), meters[extra%3000].clean())
			g.push(all[len(all)-2:]...)
		}
		if i%40 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	size := func() string {
		out, _ := exec.Command("du", "-sk", r.path(a.name+"-spool/overflow")).Output()
		return strings.Fields(string(out))[0]
	}
	say("sent; the overflow has %s KiB", size())
	dropped := 0.0
	if !control {
		need(until(150*time.Second, func() bool { return r.delivered(keysOf(all)) > len(all)/2 }), "nothing is served")
		dropped = metric(a.probe, "reweave_agent_lost_datagrams_total")
		say("stopping; the overflow has %s KiB", size())
		need(a.stop(syscall.SIGTERM) == 0, "the stop failed")
		a.start()
	}
	lost := 0
	until(120*time.Second, func() bool {
		time.Sleep(time.Second)
		lost = len(all) - r.delivered(keysOf(all))
		return lost == 0 || size() == "8"
	})
	time.Sleep(12 * time.Second)
	lost = len(all) - r.delivered(keysOf(all))
	dropped += metric(a.probe, "reweave_agent_lost_datagrams_total")
	twice, judgedTwice, got, verdicts := 0, 0, r.readings(), r.verdicts()
	for _, h := range all {
		twice += max(len(got[h.key])-1, 0)
		judgedTwice += max(len(verdicts[h.tmst])-1, 0)
	}
	return float64(lost) > 2*dropped || twice > 0, fmt.Sprintf("of %d frames %d were lost, with %.0f datagrams counted; %d gave two readings and %d two verdicts; the overflow has %s KiB", len(all), lost, dropped, twice, judgedTwice, size())
}
