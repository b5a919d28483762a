package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// While any goroutine runs, Go's monitor thread naps for 20 µs at a time, plus the slack that the
// kernel allows its timers. A node works in short bursts, and those wakings were a tenth of its CPU.
const defaultTimerSlack, nodeTimerSlack = 50 * time.Microsecond, 500 * time.Microsecond

// init starts a node afresh with more slack, unless the operator has chosen one. The monitor
// begins before any of our code, so it can only inherit the setting. This must run on the
// first thread, as init does, or the process would lose what its parent set for that one.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "serve" || timerSlack() != defaultTimerSlack {
		return
	}
	program, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil && timerSlack() == nodeTimerSlack {
		_ = syscall.Exec(program, os.Args, os.Environ()) // if it fails, the node runs as it is
	}
}

// timerSlack returns the calling thread's, or 0 if the kernel will not say.
func timerSlack() time.Duration {
	ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(ns)
}
