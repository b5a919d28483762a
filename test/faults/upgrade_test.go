//go:build faults && linux

package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/audit"
)

var earlierProgram = flag.String("earlier", "", "the last release's program, as an absolute `path`, for TestUpgrade")

// install has a node that is down run another program.
func (n *node) install(program string) {
	n.process.Argv[slices.Index(n.process.Argv, "serve")-1] = program
}

// rollOut restarts each node with a program, and waits between them as the manual says.
func (r *rig) rollOut(program string, between func(*rig)) {
	for _, n := range r.shuffled() {
		n.stop()
		n.install(program)
		n.start()
		r.awaitReady(r.nodes...)
		r.await("status --nodes-only exits with 0", patience, func() bool {
			return exec.Command(program, "status", "--nodes-only", "--credential", r.dir.Admin()).Run() == nil
		})
		between(r)
	}
}

// wantRefusal requires a command to fail, and to say something.
func (r *rig) wantRefusal(says string, args ...string) {
	r.Helper()
	if said, ok := r.reweave(args...); ok || !strings.Contains(said, says) {
		r.Errorf("reweave %s did not fail with %q:\n%s", args, says, said)
	}
}

// finalize makes the upgrade final, which only the operator's word does, and only with every node's.
func (r *rig) finalize() {
	r.wantRefusal("reweave cluster finalize", "status")
	r.wantRefusal("add --yes", "cluster", "finalize")
	absent := r.shuffled()[0]
	absent.stop()
	r.wantRefusal("does not answer", "cluster", "finalize", "--yes")
	absent.start()
	r.awaitReady(r.nodes...)
	if level := r.status().GetTopology().GetLevel(); level != levels.Previous {
		r.Fatalf("the cluster went to level %d unasked", level)
	}
	if said, ok := r.reweave("cluster", "finalize", "--yes"); !ok {
		r.Fatal(said)
	}
}

func saysTooOld(output []byte) bool {
	return bytes.Contains(output, []byte("this release is too old for its cluster")) && !bytes.Contains(output, []byte("panic"))
}

// goBackTooLate starts the last release in a final cluster: on a node's own directory, on an empty one, and on a copy from before.
func (r *rig) goBackTooLate(n *node, before string) {
	n.stop()
	for _, prepare := range []func(){func() {}, n.wipeDisk} {
		prepare()
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		argv := slices.Clone(n.process.Argv)
		argv[slices.Index(argv, "serve")-1] = *earlierProgram
		said, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
		if err == nil || ctx.Err() != nil || !saysTooOld(said) {
			r.Errorf("in a final cluster the last release said: %s", said)
		}
		cancel()
	}
	n.restoreDisk(before)
	n.install(*earlierProgram)
	n.start()
	r.await("the status names the node that is too old", patience, func() bool {
		said, _ := r.reweave("status")
		return strings.Contains(said, fmt.Sprintf("node %d runs a release that is too old", n.id))
	})
	r.await("it learns of the level, and exits", patience, func() bool { return !n.process.Running() })
	if log, _ := os.ReadFile(n.process.Log); !saysTooOld(log) {
		r.Errorf("on an old disk, the last release's log ends: %s", log[max(0, len(log)-3000):])
	}
	n.install(os.Getenv(binaryVariable))
	n.start()
	r.awaitReady(r.nodes...)
}

// TestUpgrade takes a loaded cluster from the last release to this one, a node at a time, then
// back, then forward again, and makes that final. Its agents and its forwarder stay as they were.
func TestUpgrade(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("needs -earlier")
	}
	t.Parallel()
	for name, between := range map[string]func(*rig){
		"calm": func(*rig) { time.Sleep(audit.Deadline) },
		"every-disk-rebuilt": func(r *rig) {
			r.rebuildAll()
			time.Sleep(audit.Lag)
		},
		"every-node-paused": func(r *rig) {
			for _, n := range r.shuffled() {
				n.pause()
				time.Sleep(audit.Lag)
				n.resume()
				r.awaitReady(r.nodes...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := checkpointing
			s.program, s.agents = *earlierProgram, 2
			run(t, s, func(r *rig) {
				r.wantRefusal("upgrade it first", "cluster", "finalize", "--yes")
				r.rollOut(os.Getenv(binaryVariable), between)
				r.rollOut(*earlierProgram, func(*rig) {})
				between(r)
				r.rollOut(os.Getenv(binaryVariable), func(*rig) {})
				straggler := r.shuffled()[0]
				before := straggler.copyDisk()
				r.finalize()
				r.addLoad(r.startLives(mixed.lives))
				time.Sleep(audit.Deadline)
				r.goBackTooLate(straggler, before)
				r.rebuildAll()
			})
		})
	}
}
