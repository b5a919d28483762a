package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["stop-between-rounds-drops-queue"] = stopBetweenRounds
	scenarios["stopping-forwarder-ignores-successor"] = stoppingIgnoresSuccessor
}

// distant sends the forwarders' connections to the nodes through proxies that add a round trip.
func (r *rig) distant(roundTrip time.Duration) {
	rules := ""
	for _, node := range r.addresses {
		listener := must(net.Listen("tcp", r.address()))
		rules += fmt.Sprintf("meta skgid > %d tcp dport %s redirect to :%s\n", forwarderGroups, portOf(node), portOf(listener.Addr().String()))
		go func() {
			for {
				near := must(listener.Accept())
				if far, err := net.Dial("tcp", node); err != nil {
					near.Close()
				} else {
					go delayed(far, near, roundTrip/2)
					go delayed(near, far, roundTrip/2)
				}
			}
		}()
	}
	check(os.WriteFile(r.path("detours"), []byte("table ip far { chain out { type nat hook output priority -100;\n"+rules+"}\n}\n"), 0o600))
	system("nft", "-f", r.path("detours"))
}

func delayed(to io.WriteCloser, from io.Reader, by time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1<<14)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(pieces)
	for buf := make([]byte, 1<<16); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		pieces <- piece{append([]byte(nil), buf[:n]...), time.Now().Add(by)}
	}
}

// One gateway has a queue, and the forwarder gets SIGTERM just as the cluster lists that. The control sends it a second later.
func stopBetweenRounds(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(1500, frame.Full, 40)
	ns := r.lns()
	gateway := r.agent(1, ns.address).start().connected().gateways[0]
	r.distant(time.Duration(setting("TRIP_MS", 60)) * time.Millisecond)
	f := r.forwarder(1, ns.address).await("forwarding")
	time.Sleep(2 * time.Second)
	for _, m := range meters {
		gateway.push(m.clean())
		time.Sleep(time.Millisecond)
	}
	name := must(r.admin.ConsumerNames(bg))[0]
	for end := time.Now().Add(10 * time.Second); len(must(r.admin.GetConsumer(bg, name)).InDoubt) == 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	if control {
		time.Sleep(time.Second)
	}
	signalled := time.Now()
	code := f.stop(syscall.SIGTERM)
	took := time.Since(signalled)
	r.forwarder(2, ns.address).await("forwarding")
	for last := -1; last != ns.count(); time.Sleep(3 * time.Second) {
		last = ns.count()
	}
	unsent := len(r.readings()) - ns.count()
	return unsent > 0, fmt.Sprintf("the stop took %.1f s and exited with %d; neither that forwarder nor the next sent %d of %d readings", took.Seconds(), code, unsent, ns.count()+unsent)
}

// A forwarder that is stopping sends one gateway's queue, while its successor passes on those meters' next frames. In the control it gets no signal.
func stoppingIgnoresSuccessor(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(950, frame.Full, 40)
	ns := r.lns()
	busy, others := r.agent(1, ns.address).start().connected().gateways[0], r.shared(10, 4, ns.address).start().connected().gateways
	f := r.forwarder(1, ns.address).await("forwarding")
	var first []*heard
	for i, m := range meters {
		first = append(first, m.clean())
		busy.push(first[i])
		time.Sleep(100 * time.Microsecond)
	}
	until(5*time.Second, func() bool { return len(r.consumer().InDoubt) > 0 }) // about when the round ends
	if time.Sleep(300 * time.Millisecond); !control {
		f.signal(syscall.SIGTERM)
	}
	r.forwarder(2, ns.address).await("forwarding")
	time.Sleep(time.Second)
	for i, m := range meters[850:] {
		others[i%4].push(m.clean())
	}
	need(until(30*time.Second, f.ended), "the first forwarder does not end")
	time.Sleep(2 * time.Second)
	doubts, lost := r.inDoubt(), 0
	for _, h := range first {
		if came := ns.arrivals(h.key); !doubts[h.key] && (len(came) == 0 || !came[0].used) {
			lost++
		}
	}
	return lost > 0, fmt.Sprintf("the server has not used %d readings that count as delivered; %d are in doubt", lost, len(doubts))
}
