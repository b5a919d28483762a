package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"fernmoor.example/reweave/frame"
)

// This is no find. Two agents' credentials expire under load, and one agent is restarted meanwhile. They are renewed 25 s later.
// The shared agent is then given a further gateway, and loses and regains another by a revocation. Every frame must give one reading.
func init() {
	scenarios["agents-outlast-their-credentials"] = func(r *rig) (bool, string) {
		r.cluster(3, 3)
		meters := r.addMeters(3000, frame.Full, 40)
		ns := r.lns()
		own, restarted, shared := r.agent(1, ns.address), r.agent(2, ns.address), r.shared(10, 4, ns.address)
		files := []string{r.path(own.args[2]), r.path(restarted.args[2]), r.path(shared.args[2])}
		system("go", "build", "-o", r.path("shorten"), filepath.Join(os.Getenv("SOURCE"), "experiments/finds/testdata/clients4/lib/shorten.go"))
		system(append([]string{r.path("shorten"), r.path("c/authority.pem"), "12"}, files...)...)
		list := r.log("north10.csv") + fmt.Sprintf("%016x,127.0.0.1\n", gatewayEUI(14))
		check(os.WriteFile(r.path("north10.csv"), []byte(list), 0o600))
		gateways := []*gateway{newGateway(gatewayEUI(14), shared.address)}
		for _, a := range []*agent{own, restarted, shared} {
			gateways = append(gateways, a.start().gateways...)
		}
		var all []*heard
		stop := paced(210, func(i int) {
			all = append(all, meters[i%len(meters)].clean())
			gateways[i%len(gateways)].push(all[i])
		})
		time.Sleep(20 * time.Second)
		restarted.stop(syscall.SIGTERM)
		restarted.start()
		time.Sleep(17 * time.Second)
		r.run(append([]string{"credential", "renew"}, files...)...)
		time.Sleep(5 * time.Second)
		r.run("credential", "revoke", "station", fmt.Sprintf("%016x", gatewayEUI(11)))
		time.Sleep(5 * time.Second)
		r.run("credential", "renew", files[2], "--gateways", "north10.csv")
		time.Sleep(10 * time.Second)
		stop()
		var lacking map[uint64]int
		twice := 0
		until(40*time.Second, func() bool {
			readings := r.readings()
			lacking, twice = map[uint64]int{}, 0
			for _, h := range all {
				if n := len(readings[h.key]); n == 0 && h.acked.Load() {
					lacking[h.gateway&0xff]++
				} else if n > 1 || n == 1 && time.UnixMilli(readings[h.key][0].TimeUnixMs).Sub(h.at).Abs() > 2*time.Second {
					twice++
				}
			}
			return len(lacking) == 0
		})
		say("%s\n%s", restarted.log(), shared.log())
		return len(lacking)+twice > 0, fmt.Sprintf("of %d frames, these gateways' gave no reading: %v; %d were doubled or misdated", len(all), lacking, twice)
	}
}
