package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() { scenarios["hours-ignore-servers-spool"] = hoursIgnoreServer }

// A gateway of unmodified meters loses its uplink for a fifth of the time that `status` says it can hold. The control's outage is a twentieth of that time.
func hoursIgnoreServer(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(3000, frame.Plain, 40)
	ns := r.server()
	a := r.agent(1, ns.address, "--spool-mb", "4").start().connected()
	var all []*heard
	stop := paced(100, func(i int) {
		all = append(all, meters[i%len(meters)].clean())
		a.gateways[0].push(all[i])
	})
	var found []string
	need(until(60*time.Second, func() bool {
		time.Sleep(time.Second)
		status, _ := r.try("status", "--json")
		found = regexp.MustCompile(`"hours": ?([0-9.]+)`).FindStringSubmatch(status)
		return found != nil
	}), "status does not say how long the spool holds")
	holds := 3600 * must(strconv.ParseFloat(found[1], 64))
	outage := max(holds/5, 72) // status gives tenths of an hour, so a true figure for this spool reads as 0
	if control {
		outage /= 4
	}
	r.firewall(append(r.cut(a.group, 1, 2, 3), fmt.Sprintf("meta skgid %d udp dport %s drop", a.group, portOf(ns.address)))...)
	time.Sleep(time.Duration(outage * float64(time.Second)))
	r.firewall()
	need(until(240*time.Second, func() bool { return metric(a.probe, "reweave_agent_spool_bytes", "network_server") == 0 }), "the backlog does not clear")
	time.Sleep(10 * time.Second)
	stop()
	time.Sleep(time.Second)
	lost := 0
	for _, h := range all {
		lost += 1 - min(len(ns.copiesOf(h)), 1)
	}
	status, _ := r.try("status", "--json")
	return lost > 0 && (holds > outage || !strings.Contains(status, "spools_lost_reports")), fmt.Sprintf("status said that the spool holds %.0f s; after an outage of %.0f s the network server never got %d frames, and status names a loss: %v",
		holds, outage, lost, strings.Contains(status, "spools_lost_reports"))
}
