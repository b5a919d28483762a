package server

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// placeholder keeps Go's monitor thread calm. That thread sleeps soundly once no goroutine runs, and the next system call
// then has it look at the others every 20 µs, some sixty times. A node that works in bursts pays for that several times in each
// pulse. While a goroutine always seems to run, the monitor only looks every 10 ms. So the placeholder sleeps without telling
// the runtime. It takes one of GOMAXPROCS and next to no CPU, and the signal that preempts any goroutine wakes it.
//
// The price is that a thread which waits for the disk keeps its own place for up to 20 ms, as it does on any busy node.
type placeholder struct{ stop *atomic.Bool }

// hold starts or stops it, and returns how many places it takes.
func (p *placeholder) hold(wanted bool) (places int) {
	switch {
	case wanted && p.stop == nil:
		p.stop = new(atomic.Bool)
		go napUntil(p.stop)
	case !wanted && p.stop != nil:
		p.stop.Store(true)
		p.stop = nil
	}
	if wanted {
		return 1
	}
	return 0
}

func napUntil(stop *atomic.Bool) {
	nap := unix.NsecToTimespec(int64(25 * time.Millisecond)) // which bounds a collection's wait, if signals are turned off
	for !stop.Load() {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0)
		yieldIfAsked()
	}
}

// yieldIfAsked is a call with a frame, whose prologue is where a goroutine is preempted.
//
//go:noinline
func yieldIfAsked() { _ = time.Now() }
