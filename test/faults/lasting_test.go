//go:build faults && linux

package faults

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// TestLongSlowDiskBesideAPowerLoss needs a disk that has had time to fall behind.
func TestLongSlowDiskBesideAPowerLoss(t *testing.T) {
	run(t, onDevices, func(r *rig) {
		slow, lost, _ := r.three()
		slowDisk.begin(slow)
		time.Sleep(30 * time.Second)
		r.noteLag(slow)
		powerLost.begin(lost)
		r.watchWaits(2 * audit.Deadline)
		powerLost.end(lost)
		r.watchWaits(audit.Deadline)
		slowDisk.end(slow)
		r.awaitService(patience)
		r.awaitReady(r.nodes...)
	})
}

// noteLag logs how many entries a node's log lacks, and how many it has yet to apply.
func (r *rig) noteLag(n *node) {
	status, ends := r.status(), map[uint32]uint64{}
	for _, other := range status.GetNodes() {
		for _, replica := range other.Replicas {
			ends[replica.Group] = max(ends[replica.Group], replica.LastIndex)
		}
	}
	var lacked, unapplied uint64
	for _, replica := range n.in(status).GetReplicas() {
		lacked, unapplied = max(lacked, ends[replica.Group]-replica.LastIndex), max(unapplied, replica.LastIndex-replica.Applied)
	}
	r.note("node %d lacks up to %d entries of a group, and has up to %d to apply", n.id, lacked, unapplied)
}

// watchWaits lets time pass, and logs the waits that end in it.
func (r *rig) watchWaits(length time.Duration) {
	const every = 2 * time.Second
	r.history.Interval()
	for range length / every {
		acked := r.history.Progress().Acked
		time.Sleep(every)
		waits := r.history.Interval()
		r.note("acknowledged %d; worst acknowledgement %.0f ms, verdict %.0f ms; owed %+v",
			r.history.Progress().Acked-acked, waits.AckMaxMs, waits.ResolveMaxMs, r.history.Pending())
	}
}

// TestLongRoundTrips puts 200 to 400 ms between all nodes, and then pauses one.
func TestLongRoundTrips(t *testing.T) {
	run(t, setup{shards: manyShards, rate: 2500, stations: 300, meters: 300_000}, func(r *rig) {
		var links []link
		for _, n := range r.nodes {
			links = slices.Concat(links, n.toPeers())
		}
		undo := r.delay(100*time.Millisecond, 200*time.Millisecond, links...)
		r.watchWaits(audit.Deadline)
		n := r.shuffled()[0]
		n.pause()
		r.watchWaits(6 * time.Second)
		n.resume()
		r.watchWaits(audit.Deadline)
		// A second's reports are on their way at any time.
		r.await("stations have caught up", audit.Deadline, func() bool { return float64(r.history.Pending().Unacked) < 6*r.rate })
		r.awaitReady(r.nodes...)
		undo()
		r.awaitService(audit.Deadline)
	})
}

// TestStarvedNodeKeepsItsGroups runs a node in bursts, as a machine that is ever more
// crowded does, with gaps that grow to nearly twice the election timeout.
func TestStarvedNodeKeepsItsGroups(t *testing.T) {
	run(t, setup{turn: prompt}, func(r *rig) {
		time.Sleep(5 * time.Second) // for the first leaders to spread out
		before, n := terms(r.status()), r.shuffled()[0]
		var gaps []time.Duration
		for gap := 100 * time.Millisecond; gap < 1100*time.Millisecond; gap += gap / 8 {
			gaps = append(gaps, gap)
		}
		n.runInBursts(400*time.Millisecond, gaps)
		r.awaitService(audit.Deadline)
		r.requireSameTerms(before)
	})
}

// runInBursts pauses a node for each gap, and lets it run for a burst after each. A shell of the highest priority does that, with
// its built-in commands alone. This process carries every test's load, and if it overslept by 300 ms, the node would rightly be given up.
func (n *node) runInBursts(burst time.Duration, gaps []time.Duration) {
	const script = `exec 3<> <(:) # nothing comes from there
		for gap in "${@:3}"; do
			kill -STOP $1 || exit; read -u 3 -t $gap
			kill -CONT $1 || exit; read -u 3 -t $2 || true
		done`
	args := []string{"-n", "-39", "bash", "-c", script, "bash", strconv.Itoa(n.process.PID()), fmt.Sprint(burst.Seconds())}
	least := time.Duration(len(gaps)) * burst
	for _, gap := range gaps {
		args, least = append(args, fmt.Sprint(gap.Seconds())), least+gap.Truncate(time.Microsecond)
	}
	began := time.Now()
	if out, err := exec.CommandContext(n.rig.ctx, "nice", args...).CombinedOutput(); err != nil || time.Since(began) < least {
		n.rig.Fatalf("the pauses took %v of %v: %v: %s", time.Since(began), least, err, out)
	}
	n.rig.note("the pauses and bursts took %v too long in all", time.Since(began)-least)
}

func (r *rig) requireSameTerms(before map[uint32]uint64) {
	r.Helper()
	if after := terms(r.status()); len(before) != r.shards+1 || !maps.Equal(before, after) {
		r.Errorf("there were elections: the groups' terms went from %v to %v", before, after)
		r.logElections()
	}
}

// logElections shows the last causes that each node gave.
func (r *rig) logElections() {
	for _, n := range r.nodes {
		if n.process != nil {
			log, err := os.ReadFile(n.process.Log)
			r.must(err)
			lines := regexp.MustCompile(`.*"(an election|fitness to lead has changed)".*`).FindAllString(string(log), -1)
			r.Log(strings.Join(lines[max(0, len(lines)-2*r.shards):], "\n"))
		}
	}
}
