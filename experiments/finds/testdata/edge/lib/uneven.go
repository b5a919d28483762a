package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

// This is no find. It is the checker with a gateway that is often over its pace, and one fault at a time.
// No meter sends twice within 10 s, so every reading that the server has not used must be in doubt.
func init() {
	scenarios["uneven-checker"] = func(r *rig) (bool, string) {
		random := rand.New(rand.NewPCG(uint64(setting("SEED", 1)), 9))
		r.cluster(3, 4)
		r.addMeters(3000, frame.Full, 40)
		ns := r.lns()
		ns.choosy.Store(setting("CHOOSY", 0) == 1)
		gateways := r.shared(10, 6, ns.address).start().connected().gateways
		gateways[0].push(r.meters[0].clean())
		flags := []string{"--standby"}
		forwarders := []*forwarder{r.forwarder(1, ns.address, flags...).await("forwarding"), r.forwarder(2, ns.address, flags...)}
		var all []*heard
		stop := paced(200, func(i int) {
			h, g := r.meters[(i+1)%len(r.meters)].clean(), 1+rand.N(5)
			if i/4000%2 == 0 && i%5 > 0 {
				g = 0
			}
			gateways[g].push(h)
			if all = append(all, h); i%7 == 0 {
				gateways[rand.N(len(gateways))].push(&heard{key: h.key, frame: h.frame, snr: 1})
			}
		})
		pause := func() { time.Sleep(time.Duration(500+random.IntN(7000)) * time.Millisecond) }
		for end := time.Now().Add(time.Duration(setting("SECONDS_", 120)) * time.Second); time.Now().Before(end); pause() {
			n, f := 1+random.IntN(3), forwarders[0]
			if lines := f.log(); strings.LastIndex(lines, "standing by") > strings.LastIndex(lines, "forwarding") {
				f = forwarders[1]
			}
			kinds := map[string]func(){
				"kill node":  func() { r.nodes[n].stop(syscall.SIGKILL); pause(); r.start(n) },
				"pause node": func() { r.nodes[n].signal(syscall.SIGSTOP); pause(); r.nodes[n].signal(syscall.SIGCONT) },
				"isolate":    func() { r.firewall(r.isolate(n)...); pause(); r.firewall() },
				"split":      func() { r.try("cluster", "split", fmt.Sprint(random.IntN(4))) },
				"stop":       func() { f.stop(syscall.SIGTERM); f.start() },
				"pause":      func() { f.signal(syscall.SIGSTOP); pause(); f.signal(syscall.SIGCONT) },
				"cut":        func() { r.firewall(r.cut(f.group, 1, 2, 3)...); pause(); r.firewall() },
				"mute":       func() { r.firewall(f.mute()); pause(); pause(); r.firewall() },
				"down":       func() { ns.down.Store(true); pause(); ns.down.Store(false) },
				"ignore":     func() { ns.ignored.Store(gateways[random.IntN(2)].eui); pause(); ns.ignored.Store(0) },
			}
			names := slices.Sorted(maps.Keys(kinds))
			if only := os.Getenv("KINDS"); only != "" {
				names = strings.Split(only, ",")
			}
			kind := names[random.IntN(len(names))]
			say("%s (node %d, %s)", kind, n, f.name)
			kinds[kind]()
			say("over")
		}
		r.ready()
		stop()
		for last := -1; last != ns.count(); time.Sleep(8 * time.Second) {
			last = ns.count()
		}
		readings, doubts, counts, when := r.readings(), r.inDoubt(), map[string]int{}, map[string]map[int]int{}
		for _, h := range all {
			what := "used"
			switch came := ns.arrivals(h.key); {
			case len(readings[h.key]) > 1:
				what = "BAD two readings"
			case len(readings[h.key]) == 0 && h.acked.Load():
				what = "BAD no reading"
			case len(readings[h.key]) == 0:
				what = "not heard"
			case doubts[h.key] && len(came) == 0:
				what = "in doubt, unsent"
			case doubts[h.key] && came[0].used && came[0].at.Sub(h.at) < 9*time.Second:
				what = "in doubt, though in time"
			case doubts[h.key]:
				what = "in doubt"
			case len(came) == 0:
				what = "BAD never sent"
			case !came[0].used:
				what = "BAD dropped"
			case came[0].at.Sub(h.at) > 11*time.Second:
				what = "BAD late"
			case came[len(came)-1].at.Sub(came[0].at) > 2*time.Second:
				what = "twice"
			}
			if counts[what]++; when[what] == nil {
				when[what] = map[int]int{}
			}
			when[what][int(h.at.Sub(began).Seconds())/5*5]++
		}
		for what, bySecond := range when {
			say("%s, by when they were heard: %v", what, bySecond)
		}
		for _, f := range forwarders {
			say("%s:\n%s", f.name, f.log())
			need(!f.ended(), "a forwarder has ended")
		}
		return strings.Contains(fmt.Sprint(counts), "BAD"), fmt.Sprintf("%d frames, %v", len(all), counts)
	}
}
