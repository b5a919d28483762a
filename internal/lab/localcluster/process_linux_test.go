package localcluster

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/lab/await"
)

func shell(t *testing.T, script string, cpus ...int) *Process {
	t.Helper()
	p := &Process{Argv: []string{"sh", "-c", script}, Log: filepath.Join(t.TempDir(), "log"), CPUs: cpus}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

// state is the kernel's letter for a process, or "" if it is gone.
func state(pid int) string {
	proc, _ := procfs.NewProc(pid)
	stat, _ := proc.Stat()
	return stat.State
}

func TestUsageOutlivesARestart(t *testing.T) {
	p := shell(t, "while :; do :; done")
	await.Until(t, "it used the CPU", func() bool { return p.Usage().CPU >= 100*time.Millisecond })
	p.Kill()
	dead := p.Usage()
	if p.Running() || p.Crash() != nil || dead.CPU < 100*time.Millisecond || dead.Resident != 0 || dead.PeakResident == 0 {
		t.Fatalf("after a kill: running %v, crash %v, usage %+v", p.Running(), p.Crash(), dead)
	}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	if again := p.Usage(); again.CPU < dead.CPU || again.PeakResident < dead.PeakResident {
		t.Errorf("usage fell from %+v to %+v", dead, again)
	}
	if p.Start() == nil {
		t.Error("it started twice")
	}
}

func TestAPausedProcessStops(t *testing.T) {
	p := shell(t, "trap 'exit 0' TERM; echo ready; while :; do sleep 0.01; done")
	await.Until(t, "it was ready", func() bool { return p.LogTail() == "ready" })
	if err := p.Pause(); err != nil {
		t.Fatal(err)
	}
	await.Until(t, "it was paused", func() bool { return state(p.PID()) == "T" })
	if err := p.Stop(t.Context()); err != nil || p.Running() {
		t.Errorf("stop: %v, running %v", err, p.Running())
	}
}

func TestStopKillsWhatWillNotEnd(t *testing.T) {
	p := shell(t, "trap '' TERM; echo ready; exec sleep 60")
	await.Until(t, "it was ready", func() bool { return p.LogTail() == "ready" })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := p.Stop(ctx); err == nil || p.Running() {
		t.Errorf("stop: %v, running %v", err, p.Running())
	}
}

func TestACrashShowsThePanic(t *testing.T) {
	p := shell(t, "echo 'panic: boom'; seq 100; exit 2")
	await.Until(t, "it ended", func() bool { return !p.Running() })
	if err := p.Crash(); err == nil || !strings.Contains(err.Error(), "exit status 2:\npanic: boom") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheChildIsConfined(t *testing.T) {
	before, _ := allowedCPUs()
	cpus, err := CPUsFor(0, 1)
	if err != nil {
		t.Fatal(err)
	}
	p := shell(t, "exec sleep 60", cpus...)
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(p.PID(), &set); err != nil || set.Count() != 1 || !set.IsSet(cpus[0]) {
		t.Errorf("the child has %d processors, want only %v (%v)", set.Count(), cpus, err)
	}
	if after, _ := allowedCPUs(); len(after) != len(before) {
		t.Errorf("the parent went from %v to %v", before, after)
	}
	if next, _ := CPUsFor(1, 1); len(before) > 1 && next[0] == cpus[0] {
		t.Errorf("two nodes share processor %d of %v", cpus[0], before)
	}
}

func TestTheParentStandsAsideForARunningNode(t *testing.T) {
	all, _ := firstCPUs()
	if len(all) < 2 {
		t.Skip("it needs two processors")
	}
	n := &Node{Process: Process{Argv: []string{"sleep", "60"}, Log: filepath.Join(t.TempDir(), "log"), CPUs: all[:1]}}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	c := &Cluster{config: Config{CoresPerNode: 1}, nodes: []*Node{n}}
	for _, want := range [][]int{all[1:], all} {
		err := c.StandAside()
		if got, _ := allowedCPUs(); err != nil || !slices.Equal(got, want) {
			t.Errorf("with the node running %v, the parent has %v, want %v (%v)", n.Running(), got, want, err)
		}
		n.Kill()
	}
}

func TestAChildDiesWithItsParent(t *testing.T) {
	if log := os.Getenv("BE_PARENT"); log != "" {
		p := &Process{Argv: []string{"sleep", "60"}, Log: log}
		if err := p.Start(); err == nil {
			os.Stdout.WriteString(strconv.Itoa(p.PID()))
		}
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
	parent := exec.Command(os.Args[0], "-test.run="+t.Name())
	parent.Env = append(os.Environ(), "BE_PARENT="+filepath.Join(t.TempDir(), "log"))
	out, _ := parent.Output()
	pid, err := strconv.Atoi(string(out))
	if err != nil {
		t.Fatal(err)
	}
	await.Until(t, "the child died", func() bool { return state(pid) == "" || state(pid) == "Z" })
}
