//go:build faults && linux

package faults

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

var (
	runningCluster  = flag.String("cluster", "", "check the new, running cluster whose admin.pem and authority.pem are in this `directory`")
	runningFor      = flag.Duration("for", 2*time.Minute, "with -cluster: how long to play")
	runningRate     = flag.Float64("rate", 5000, "with -cluster: packets a second")
	runningStations = flag.Int("stations", 600, "with -cluster: stations")
	runningLives    = flag.Int("lives", 100, "with -cluster: meters' stories to play at a time")
	runningProgram  = flag.String("program", "", "with -cluster: also run agents and a forwarder, from this `file`")
	runningExcuses  = flag.String("excuses", "", "with -cluster: a `file`, read at the end, of periods with no majority, as lines of two Unix times")
	runningIdlers   = flag.Int("idlers", 0, "with -cluster, of three nodes: consumers that stop reading from the first node")
	runningLater    = flag.String("later", "", "with -cluster and -earlier: the `file` that the forwarder runs once the upgrade is final")
	runningErasures = flag.Bool("erase", true, "with -cluster, unless there is -postgres: erase meters too")
	runningStalled  = flag.Duration("stalled", 0, "with -cluster, whose disks may then fill: confirm all readings after this long")
)

func attached() bool { return *runningCluster != "" }

// attach takes a running cluster's nodes and shards from its topology.
func (r *rig) attach() {
	var err error
	dir := provision.Dir(*runningCluster)
	r.authority, err = pki.LoadAuthority(dir.Authority())
	r.must(err)
	credential, err := client.LoadCredential(dir.Admin())
	r.must(err)
	r.admin, err = client.New(credential, client.Options{})
	r.must(err)
	r.Cleanup(r.admin.Close)
	t, err := r.admin.Topology(r.ctx)
	r.must(err)
	r.shards = len(t.Shards) // a new cluster has had no split
	r.findNodes()
}

// findNodes lists the nodes that answer.
func (r *rig) findNodes() {
	status, err := r.admin.GetStatus(r.ctx, &api.StatusRequest{})
	r.must(err)
	r.nodes = nil
	for _, member := range status.Topology.Nodes {
		n := &node{rig: r, id: member.Id, address: member.Address, wanted: true}
		if s := n.in(status); s != nil && s.Error == "" {
			r.nodes = append(r.nodes, n)
		}
	}
	r.note("these nodes answer: %v", r.addresses())
	if len(r.nodes) < 2 {
		r.Fatalf("too few nodes answer to check their feeds: %v", status.Nodes)
	}
}

// TestRunningCluster records and audits a cluster that something else breaks.
func TestRunningCluster(t *testing.T) {
	if !attached() {
		t.Skip("needs -cluster")
	}
	// Each meter sends every 20 s, so that history soon repairs them.
	s := setup{portable: true, predictable: true, lives: *runningLives, rate: *runningRate, stations: *runningStations, meters: int(20 * *runningRate)}
	s.program = *runningProgram
	if s.program != "" {
		s.agents = 4
	}
	upgrading := *earlierProgram != ""
	if upgrading { // the last release loses some of late keys' frames
		s.lives = 0
	}
	if *runningStalled > 0 {
		s.diskBytes = smallDisk // of a running cluster, this says only that verdicts may age out
	}
	run(t, s, func(r *rig) {
		var checkTargets func()
		if *targetDatabase != "" {
			checkTargets = r.startTargets()
		}
		startOperators := func() {
			r.addLoad(r.startClerks())
			if *runningErasures && checkTargets == nil { // the targets must get every reading
				r.addLoad(r.startErasing())
			}
		}
		if !upgrading {
			startOperators()
		}
		checkIdlers, checkSilences := r.startIdlers(r.nodes[0], *runningIdlers), r.watchSilences()
		r.note("playing")
		stalled, began := *runningStalled > 0, time.Now()
		const every = 5 * time.Second
		for end := time.Now().Add(*runningFor); time.Now().Before(end); {
			time.Sleep(every)
			if stalled && time.Since(began) > *runningStalled {
				stalled = false
				r.catchUpArchive()
			}
			if upgrading && r.status().GetTopology().GetLevel() == levels.Newest {
				upgrading = false
				r.note("the upgrade has been made final")
				r.addLoad(r.startLives(*runningLives))
				if *runningLater != "" {
					r.upgradeForwarder(*runningLater)
				}
				startOperators()
			}
			p, waits := r.history.Progress(), r.history.Interval()
			r.note("%d reports, %d refusals, owed %+v; worst acknowledgement %.0f ms, verdict %.0f ms; %d kinds of violation; %v",
				p.Reports, p.Refusals, r.history.Pending(), waits.AckMaxMs, waits.ResolveMaxMs, len(p.Violations), r.machine.since(time.Now().Add(-every)))
		}
		excused, err := readExcuses(*runningExcuses)
		r.must(err)
		for _, p := range excused {
			r.history.Excuse(p.from, p.to)
		}
		if *runningStalled == 0 { // or else full disks may refuse
			checkSilences(excused)
		}
		if upgrading {
			r.Error("the upgrade was never made final")
		}
		r.drain()
		r.stopLoad = func() {}
		checkIdlers()
		if checkTargets != nil {
			checkTargets()
		}
	})
}

// noteStalls lists each stretch in which some report that was offered waited long
// for its acknowledgement. Beside the times of the faults, these are the failovers.
func (r *rig) noteStalls() {
	const step, long, gap = 100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second
	var first, last time.Time
	var worst time.Duration
	for at, end := r.began, time.Now().Add(2*gap); at.Before(end); at = at.Add(step) {
		if wait := r.history.WorstAck(at, at); wait > long {
			if worst == 0 {
				first = at
			}
			last, worst = at, max(worst, wait)
		} else if worst > 0 && at.Sub(last) > gap {
			r.Logf("stall from %s for %v: worst acknowledgement %d ms", first.UTC().Format("15:04:05.0"), last.Sub(first)+step, worst.Milliseconds())
			worst = 0
		}
	}
}

func readExcuses(path string) (excused []period, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // nothing is excused
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		var from, to float64
		if _, err := fmt.Sscan(lines.Text(), &from, &to); err != nil {
			return nil, fmt.Errorf("%s: %q is not two Unix times: %w", path, lines.Text(), err)
		}
		excused = append(excused, period{time.UnixMilli(int64(from * 1000)), time.UnixMilli(int64(to * 1000))})
	}
	return excused, lines.Err()
}

// TestRealLossIsCaught checks the checker. No system survives all of its disks
// going back in time, so the record must show it.
func TestRealLossIsCaught(t *testing.T) { apart(t, ordinary, realLossIsCaught) }

func realLossIsCaught(t *testing.T) {
	r := newRig(t, setup{})
	time.Sleep(audit.Lag)
	r.backUp(r.nodes...)
	time.Sleep(audit.Lag)
	r.stopFeeds() // their cursors are about to lie beyond the end
	r.kill(r.nodes...)
	for _, n := range r.nodes {
		rolledBack.end(n)
	}
	r.awaitReady(r.nodes...)
	time.Sleep(audit.Lag)
	r.startFeeds()
	r.stopLoad()
	time.Sleep(audit.Deadline)
	r.stopFeeds()
	r.closeStations()
	if result := r.history.Finish(); result.Count(audit.OffsetChanged) == 0 || result.AckedUnresolved == 0 {
		t.Errorf("the audit found only: %v", result.Err())
	}
}
