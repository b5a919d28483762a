package main

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

func init() { scenarios["waiting-shard-stalls-all-forwarding"] = waitingShard }

// Two of five nodes are down, with three replicas, so some shards wait. One station's uplink fails for 12 s, once. The control leaves that out.
func waitingShard(r *rig) (bool, string) {
	args := []string{"cluster", "init", "c", "--shards=10"}
	if strings.Contains(r.run("cluster", "init", "--help"), "--replicas") {
		args = append(args, "--replicas=3")
	}
	for range 5 {
		r.addresses = append(r.addresses, r.address())
	}
	r.run(append(args, r.addresses...)...)
	for n := 1; n <= 5; n++ {
		r.start(n)
	}
	r.ready()
	r.admin = must(client.New(must(client.LoadCredential(r.path("c/admin.pem"))), client.Options{}))
	meters := r.addMeters(4000, frame.Full, 40)
	ns := r.lns()
	a, b := r.agent(1, ns.address).start().connected(), r.agent(2, ns.address).start().connected()
	var all []*heard
	stop := paced(30, func(i int) {
		h := meters[i%len(meters)].clean()
		if i%6 == 0 {
			b.gateways[0].push(h)
		} else {
			a.gateways[0].push(h)
			all = append(all, h)
		}
	})
	f := r.forwarder(1, ns.address).await("forwarding")
	time.Sleep(3 * time.Second)
	r.nodes[4].stop(syscall.SIGKILL)
	r.nodes[5].stop(syscall.SIGKILL)
	time.Sleep(5 * time.Second)
	if !control {
		r.firewall(r.cut(b.group, 1, 2, 3, 4, 5)...)
	}
	time.Sleep(12 * time.Second)
	r.firewall()
	time.Sleep(20 * time.Second)
	from := time.Now()
	time.Sleep(40 * time.Second)
	to := time.Now()
	time.Sleep(12 * time.Second)
	stop()
	got, slow, late, worst := 0, 0, 0, time.Duration(0)
	for _, h := range all {
		if came := ns.arrivals(h.key); len(came) > 0 && h.at.After(from) && h.at.Before(to) {
			took := came[0].at.Sub(h.at)
			if got, worst = got+1, max(worst, took); took > time.Second {
				slow++
			}
			if took > 10*time.Second {
				late++
			}
		}
	}
	say("%s", f.log())
	need(got > 200, "the other shards deliver too little")
	need(got < 950, "no shard waits")
	return slow > got/10, fmt.Sprintf("from 20 to 60 s after that outage, the server got %d readings that another station heard: %d took over 1 s, %d over 10 s, and the slowest %.1f s", got, slow, late, worst.Seconds())
}
