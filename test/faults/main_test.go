//go:build faults && linux

// Package faults runs real nodes under load, breaks them, and audits all that
// stations and consumers saw. It knows the server only by its API, its command
// line and its docs. docs/testing.md says how to run it.
package faults

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
)

const (
	// binaryVariable names the program under test, and is set only inside the namespaces.
	binaryVariable = "REWEAVE_FAULTS_BINARY"
	// seedVariable, if set, is mixed into every test's own seed.
	seedVariable = "REWEAVE_FAULTS_SEED"
	// coresPerTest keeps tests from starving one another of their deadlines.
	coresPerTest = 4
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *runningCluster != "" {
		if flag.Lookup("test.run").Value.String() == "" {
			_ = flag.Set("test.run", "^TestRunningCluster$") // the flag exists
		}
		os.Exit(m.Run())
	}
	if os.Getenv(binaryVariable) != "" {
		// Nodes' marks end with the tests. Local routes go last, so that a test can send loopback packets on a detour.
		const network = "mount -t tmpfs shm /dev/shm && ip link set lo up && ip rule add priority 100 table local && ip rule delete priority 0"
		if out, err := exec.Command("sh", "-c", network).CombinedOutput(); err != nil {
			fmt.Fprintf(os.Stderr, "set up the namespace's network: %v: %s\n", err, out)
			os.Exit(1)
		}
		os.Exit(m.Run())
	}
	if err := runInNamespaces(); err != nil {
		if !errors.As(err, new(*exec.ExitError)) {
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
}

// runInNamespaces builds the program, and runs these tests again with a network
// and mounts of their own, so that no firewall rule or mount touches the machine.
func runInNamespaces() error {
	binary, err := clustertest.Build()
	if err != nil {
		return err
	}
	runtime.LockOSThread()                                                              // the child dies with this thread
	parallel := "-test.parallel=" + strconv.Itoa(max(1, runtime.NumCPU()/coresPerTest)) // a later flag overrides it
	tests := exec.Command(os.Args[0], append([]string{parallel}, os.Args[1:]...)...)
	tests.Env = append(os.Environ(), binaryVariable+"="+binary)
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := tests.Start(); err != nil {
		return fmt.Errorf("make namespaces, which needs root: %w", err)
	}
	return tests.Wait()
}
