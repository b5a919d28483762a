//go:build faults && linux

package faults

import (
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

var (
	suiteBegan   = time.Now()
	machineQueue = newQueue(float64(runtime.NumCPU()))
)

// isApart says whether this process runs a single test, and may change its network and mounts.
func isApart() bool { return os.Getenv(binaryVariable) != "" }

// apart runs a test in a process of its own, once the machine has cores for it. So no test waits for
// another's garbage collection, and no firewall rule or mount touches the machine. That process
// runs the test's function from the top, so whatever comes before this call happens twice.
func apart(t *testing.T, turn turn, test func(*testing.T)) {
	if isApart() {
		if err := furnishNamespaces(); err != nil {
			t.Fatal(err)
		}
	}
	if isApart() || attached() {
		test(t)
		return
	}
	binary := clustertest.Binary(t)
	t.Parallel()
	var used cost
	own := machineQueue.await(turn, costs.of(t.Name()))
	defer func() { machineQueue.leave(own, used) }()
	used = runAgain(t, binary, turn)
	fmt.Printf("%4.0f s on %.1f cores, until %3.0f s: %s\n", used.seconds, used.cores, time.Since(suiteBegan).Seconds(), t.Name())
	if !t.Failed() {
		costs.note(t.Name(), used)
	}
}

// runAgain runs one test in new namespaces, and takes on its notes and its result.
func runAgain(t *testing.T, binary string, turn turn) cost {
	argv := commandFor(t, turn)
	if turn != ordinary { // other tests use more than their mean at times
		argv = append([]string{"nice", "-n", "-5"}, argv...)
	}
	var output strings.Builder
	test := exec.Command(argv[0], argv[1:]...)
	test.Env = append(os.Environ(), binaryVariable+"="+binary)
	test.Stdout = io.MultiWriter(&output, t.Output())
	test.Stderr = test.Stdout
	test.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // the child dies with this thread
	defer runtime.UnlockOSThread()
	began := time.Now()
	if err := test.Start(); err != nil {
		t.Fatalf("make namespaces, which needs root: %v", err)
	}
	switch err := test.Wait(); {
	case err != nil:
		t.Error(err)
	case strings.Contains(output.String(), "--- SKIP: "+t.Name()+" ("):
		fmt.Println("skipped:", t.Name()) // Go says so only with -v
		t.SkipNow()
	case !strings.Contains(output.String(), "--- PASS: "+t.Name()+" ("):
		t.Error("its process did not run it")
	}
	took, cpu := time.Since(began), test.ProcessState.UserTime()+test.ProcessState.SystemTime()
	return cost{seconds: took.Seconds(), cores: cpu.Seconds() / took.Seconds()}
}

// commandFor selects one test, and passes on the flags that tests read.
func commandFor(t *testing.T, turn turn) []string {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	argv := []string{os.Args[0], "-test.v", "-test.run=" + only}
	if turn != alone {
		argv = append(argv, fmt.Sprint("-test.cpu=", threads))
	}
	if deadline, ok := t.Deadline(); ok { // a test that hangs must show its stacks before this process ends
		argv = append(argv, fmt.Sprint("-test.timeout=", time.Until(deadline)*99/100))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") && f.Name != "remember" {
			argv = append(argv, fmt.Sprintf("-%s=%v", f.Name, f.Value))
		}
	})
	return argv
}

var furnishNamespaces = sync.OnceValue(func() error {
	// Nodes' marks end with the test. Local routes go last, so that it can send loopback packets on a detour.
	const script = "mount -t tmpfs shm /dev/shm && ip link set lo up && ip rule add priority 100 table local && ip rule delete priority 0"
	if out, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		return fmt.Errorf("set up the namespaces: %w: %s", err, out)
	}
	return nil
})
