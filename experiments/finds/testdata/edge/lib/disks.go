package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/frame"
)

func init() {
	scenarios["failed-disk-floods-the-log"] = floodedLog
	scenarios["deleted-spool-folder-stays-gone"] = deletedFolder
	scenarios["deleted-spool-file-takes-later-reports"] = deletedFile
	scenarios["read-only-spool-looks-roomy"] = roomySpool
	scenarios["remembered-reports-crowd-out-the-spool"] = crowdedSpool
}

// The spool's disk is read-only, and the uplink is down for 30 s. In the control the disk is sound.
func floodedLog(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(1000, frame.Full, 40)
	a := r.agent(1, "none")
	spool := r.path(a.name + "-spool")
	check(os.Mkdir(spool, 0o700))
	system("mount", "-t", "tmpfs", "-o", "size=8m", "spool", spool)
	a.start().connected()
	time.Sleep(2 * time.Second)
	if !control {
		system("mount", "-o", "remount,ro", spool)
	}
	r.firewall(r.cut(a.group, 1, 2, 3)...)
	defer paced(20, func(i int) { a.gateways[0].push(meters[i].clean()) })()
	time.Sleep(12 * time.Second)
	ready := 0
	for range 100 {
		if code, _ := fetch(a.probe, "/readyz"); code == 200 {
			ready++
		}
		time.Sleep(173 * time.Millisecond)
	}
	cleared := strings.Count(a.log(), "the backlog is cleared")
	return cleared > 1, fmt.Sprintf("with no uplink, the log said %d times that the backlog is cleared, and /readyz passed %d of 100 times; %d reports were lost", cleared, ready, a.reports("cluster", "turned_away"))
}

// Someone empties the spool's directory, which has no backlog. Later the network server is down for 10 s.
func deletedFolder(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(2000, frame.Plain, 40)
	ns := r.server()
	a := r.agent(1, ns.address).start().connected()
	var all []*heard
	stop := paced(10, func(i int) {
		all = append(all, meters[i].clean())
		a.gateways[0].push(all[i])
	})
	time.Sleep(3 * time.Second)
	for _, path := range must(filepath.Glob(r.path(a.name + "-spool/*"))) {
		if !control {
			check(os.RemoveAll(path))
		}
	}
	time.Sleep(35 * time.Second)
	code, _ := fetch(a.probe, "/readyz")
	warnings := strings.Count(a.log(), "WARN")
	ns.down.Store(true)
	time.Sleep(10 * time.Second)
	ns.down.Store(false)
	time.Sleep(20 * time.Second)
	stop()
	time.Sleep(time.Second)
	lost := 0
	for _, h := range all {
		lost += 1 - min(len(ns.copiesOf(h)), 1)
	}
	return lost > 0, fmt.Sprintf("before the outage /readyz gave %d, and the log had %d warnings; the server never got %d of %d frames", code, warnings, lost, len(all))
}

// The disk has 4 MiB free, which is less than --spool-mb, and twice what an outage needs. The control leaves that flag out.
func crowdedSpool(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(5000, frame.Full, 40)
	a := r.agent(1, "none", "--remember-mb=16")
	if !control {
		a.args = append(a.args, "--spool-mb=8")
	}
	spool := r.path(a.name + "-spool")
	check(os.Mkdir(spool, 0o700))
	system("mount", "-t", "tmpfs", "-o", "size=4m", "spool", spool)
	a.start().connected()
	var all []*heard
	stop := paced(700, func(i int) {
		all = append(all, meters[i%len(meters)].clean())
		a.gateways[0].push(all[i])
	})
	time.Sleep(70 * time.Second)
	r.firewall(r.cut(a.group, 1, 2, 3)...)
	time.Sleep(40 * time.Second)
	stop()
	time.Sleep(11 * time.Second)
	var remembered int64
	for _, path := range must(filepath.Glob(spool + "/acknowledged/*")) {
		remembered += must(os.Stat(path)).Size()
	}
	spooled := metric(a.probe, "reweave_agent_spool_bytes")
	r.firewall()
	need(until(90*time.Second, func() bool { return metric(a.probe, "reweave_agent_spool_bytes") < 200e3 }), "the backlog does not clear")
	time.Sleep(5 * time.Second)
	all = slices.DeleteFunc(all, func(h *heard) bool { return !h.acked.Load() })
	lost := len(all) - r.delivered(keysOf(all))
	return lost > 0, fmt.Sprintf("%d readings were lost, while the disk held %.1f MB of unacknowledged reports and %.1f MB of acknowledged ones", lost, spooled/1e6, float64(remembered)/1e6)
}

// The spool's disk turns read-only under a running agent, as worn flash does. In the control it is so from the start.
func roomySpool(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(1000, frame.Full, 40)
	a := r.agent(1, "none")
	spool := r.path(a.name + "-spool")
	check(os.Mkdir(spool, 0o700))
	system("mount", "-t", "tmpfs", "-o", map[bool]string{false: "size=200m", true: "size=200m,ro"}[control], "spool", spool)
	a.start().connected()
	time.Sleep(2 * time.Second)
	system("mount", "-o", "remount,ro", spool)
	defer paced(10, func(i int) { a.gateways[0].push(meters[i].clean()) })()
	time.Sleep(75 * time.Second)
	status, _ := r.try("status")
	_, spools, _ := strings.Cut(status, "Stations' spools")
	spools, _, _ = strings.Cut(strings.TrimSpace(spools), "\n")
	need(spools != "", "status says nothing of spools: "+status)
	code, _ := fetch(a.probe, "/readyz")
	fmt.Print(a.log(), status)
	return code == 200 && !strings.Contains(spools, "holds 0.0 hours"), fmt.Sprintf("the spool can take no report; /readyz gives %d, and status says: %s", code, spools)
}

// Someone deletes the spool's files in an outage, which then goes on for 40 s. Only the reports from 2 s after that are counted.
func deletedFile(r *rig) (bool, string) {
	r.cluster(3, 3)
	meters := r.addMeters(1000, frame.Full, 40)
	a := r.agent(1, "none").start().connected()
	r.firewall(r.cut(a.group, 1, 2, 3)...)
	var all []*heard
	stop := paced(10, func(i int) {
		all = append(all, meters[i].clean())
		a.gateways[0].push(all[i])
	})
	time.Sleep(12 * time.Second)
	for _, path := range must(filepath.Glob(r.path(a.name + "-spool/*.spool2"))) {
		if !control {
			check(os.Remove(path))
		}
	}
	since := time.Now().Add(2 * time.Second)
	time.Sleep(40 * time.Second)
	r.firewall()
	time.Sleep(15 * time.Second)
	stop()
	time.Sleep(2 * time.Second)
	all = slices.DeleteFunc(all, func(h *heard) bool { return h.at.Before(since) || !h.acked.Load() })
	lost := len(all) - r.delivered(keysOf(all))
	return lost > 0, fmt.Sprintf("%d of the %d readings that were heard afterwards are lost; the agent counts %d in all", lost, len(all), a.reports("cluster", "turned_away"))
}
