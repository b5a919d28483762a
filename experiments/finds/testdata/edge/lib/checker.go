package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

// This is no find. Frames go through agents, the cluster and two standbys to a network server, all under random faults.
// Each reading that the server has not used must be in doubt, and none may reach it twice unless it is.
func init() {
	scenarios["checker"] = func(r *rig) (bool, string) {
		random := rand.New(rand.NewPCG(uint64(setting("SEED", 1)), 7))
		r.cluster(3, 4)
		r.addMeters(setting("METERS", 4500), frame.Full, 40)
		ns := r.lns()
		ns.choosy.Store(setting("CHOOSY", 0) == 1)
		agents := []*agent{r.agent(1, ns.address), r.shared(10, 8, ns.address)}
		var gateways []*gateway
		for _, a := range agents {
			gateways = append(gateways, a.start().connected().gateways...)
		}
		gateways[0].push(r.meters[0].clean())
		forwarders := []*forwarder{r.forwarder(1, ns.address, "--standby").await("forwarding"), r.forwarder(2, ns.address, "--standby")}
		var all []*heard
		stop := paced(setting("RATE", 300), func(i int) {
			h := r.meters[i%len(r.meters)].clean()
			gateways[rand.N(len(gateways))].push(h)
			if all = append(all, h); i%3 == 0 {
				gateways[rand.N(len(gateways))].push(&heard{key: h.key, frame: h.frame, snr: 1})
			}
		})
		var mu sync.Mutex
		rules := map[string][]string{}
		apply := func(name string, some ...string) {
			mu.Lock()
			defer mu.Unlock()
			rules[name] = some
			var list []string
			for _, some := range rules {
				list = append(list, some...)
			}
			r.firewall(list...)
		}
		end := time.Now().Add(time.Duration(setting("SECONDS", 120)) * time.Second)
		var faults sync.WaitGroup
		loop := func(name string, rest int, kinds map[string]func(pause func())) {
			own := rand.New(rand.NewPCG(random.Uint64(), 1))
			wait := func(most int) { time.Sleep(time.Duration(500+own.IntN(1000*most)) * time.Millisecond) }
			faults.Go(func() {
				for wait(rest); time.Now().Before(end); wait(rest) {
					kind := slices.Sorted(maps.Keys(kinds))[own.IntN(len(kinds))]
					say("%s: %s", name, kind)
					kinds[kind](func() { wait(14) })
					say("%s: over", name)
				}
			})
		}
		nodes := map[string]func(func()){"split": func(func()) { r.try("cluster", "split", fmt.Sprint(rand.N(4))) }}
		for n := 1; n <= 3; n++ {
			nodes[fmt.Sprint("kill ", n)] = func(pause func()) { r.nodes[n].stop(syscall.SIGKILL); pause(); r.start(n) }
			nodes[fmt.Sprint("pause ", n)] = func(pause func()) { r.nodes[n].signal(syscall.SIGSTOP); pause(); r.nodes[n].signal(syscall.SIGCONT) }
			nodes[fmt.Sprint("isolate ", n)] = func(pause func()) { apply("nodes", r.isolate(n)...); pause(); apply("nodes") }
		}
		nodes["kill all"] = func(pause func()) {
			for _, p := range r.nodes {
				p.stop(syscall.SIGKILL)
			}
			pause()
			for n := 1; n <= 3; n++ {
				r.start(n)
			}
		}
		nodes["pause two"] = func(pause func()) {
			r.nodes[1].signal(syscall.SIGSTOP)
			nodes["pause 2"](pause)
			r.nodes[1].signal(syscall.SIGCONT)
		}
		loop("nodes", 8, nodes)
		for _, a := range agents {
			loop(a.name, 25, map[string]func(func()){
				"stop":  func(func()) { a.stop(syscall.SIGTERM); a.start() },
				"pause": func(pause func()) { a.signal(syscall.SIGSTOP); pause(); a.signal(syscall.SIGCONT) },
				"cut":   func(pause func()) { apply(a.name, r.cut(a.group, 1, 2, 3)...); pause(); pause(); apply(a.name) },
			})
		}
		steady := setting("STEADY", 0) == 1 // one forwarder runs throughout, so it must also send all that is in doubt
		if steady {
			forwarders[1].stop(syscall.SIGKILL)
			forwarders = forwarders[:1]
		}
		for _, f := range forwarders {
			kinds := map[string]func(func()){
				"kill":  func(pause func()) { f.stop(syscall.SIGKILL); pause(); f.start() },
				"stop":  func(pause func()) { f.stop(syscall.SIGTERM); pause(); f.start() },
				"pause": func(pause func()) { f.signal(syscall.SIGSTOP); pause(); f.signal(syscall.SIGCONT) },
				"cut":   func(pause func()) { apply(f.name, r.cut(f.group, 1, 2, 3)...); pause(); apply(f.name) },
				"mute":  func(pause func()) { apply(f.name, f.mute()); pause(); pause(); apply(f.name) },
			}
			if steady {
				delete(kinds, "kill")
				delete(kinds, "stop")
			}
			loop(f.name, 20, kinds)
		}
		loop("a gateway", 10, map[string]func(func()){"ignored": func(pause func()) {
			ns.ignored.Store(gateways[rand.N(len(gateways))].eui)
			pause()
			pause()
			ns.ignored.Store(0)
		}})
		loop("server", 40, map[string]func(func()){"down": func(pause func()) { ns.down.Store(true); pause(); ns.down.Store(false) }})
		faults.Wait()
		r.ready()
		time.Sleep(20 * time.Second)
		stop()
		cleared := until(90*time.Second, func() bool {
			for _, span := range r.consumer().Unconfirmed {
				if span.To > span.From {
					return false
				}
			}
			return true
		})
		for last := -1; last != ns.count(); time.Sleep(8 * time.Second) {
			last = ns.count()
		}
		readings, doubts, counts := r.readings(), r.inDoubt(), map[string]int{}
		note := func(what string, h *heard) {
			if counts[what]++; counts[what] <= 4 && strings.HasPrefix(what, "BAD") {
				text := ""
				for _, c := range ns.arrivals(h.key) {
					text += fmt.Sprintf(" %.2f by %x (used: %v)", c.at.Sub(began).Seconds(), c.gateway&0xff, c.used)
				}
				say("%s: %v, heard at %.2f, came at%s", what, h.key, h.at.Sub(began).Seconds(), text)
			}
		}
		for _, h := range all {
			switch came := ns.arrivals(h.key); {
			case len(readings[h.key]) > 1:
				note("BAD two readings", h)
			case len(readings[h.key]) == 0 && h.acked.Load():
				note("BAD no reading", h)
			case len(readings[h.key]) == 0:
			case doubts[h.key] && len(came) == 0 && !steady:
				note("in doubt, unsent", h)
			case doubts[h.key] && len(came) > 0:
				note("in doubt", h)
			case len(came) == 0:
				note("BAD never sent", h)
			case !came[0].used:
				note("BAD dropped", h)
			case came[0].at.Sub(h.at) > 11*time.Second:
				note("BAD late", h)
			case came[len(came)-1].at.Sub(came[0].at) > 2*time.Second:
				note("twice", h)
			}
		}
		for _, f := range forwarders {
			need(!f.ended(), "a forwarder has ended: "+f.log())
		}
		return !cleared || strings.Contains(fmt.Sprint(counts), "BAD"), fmt.Sprintf("%d frames, cleared %v, %v", len(all), cleared, counts)
	}
}
