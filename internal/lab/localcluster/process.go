package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is a child program that may be started many times. It is safe for
// concurrent use, once its fields are set.
type Process struct {
	Argv []string
	// Log is the file to which standard output and standard error are appended.
	Log string
	// CPUs confines the program to these processors; none means all.
	CPUs []int

	mu     sync.Mutex
	run    *run  // the latest start, if any
	before Usage // of the starts before it
}

// A run is one start of a Process.
type run struct {
	cmd    *exec.Cmd
	exited chan struct{} // closed once the child is reaped
	peak   uint64        // the last peak read; the kernel forgets it at exit
	ending bool          // it was told to end
}

// Usage is what a Process has used, over all its starts.
type Usage struct {
	CPU          time.Duration
	Resident     uint64 // bytes, now
	PeakResident uint64
}

// Start launches the program. On Linux the child dies with this process.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run.alive() {
		return errors.New("already running")
	}
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	r := &run{cmd: exec.Command(p.Argv[0], p.Argv[1:]...), exited: make(chan struct{})}
	r.cmd.Stdout, r.cmd.Stderr = log, log
	started := make(chan error)
	go func() {
		// The child inherits this thread's processors, and is killed when this
		// thread ends. So the thread stays ours until then, and is not reused.
		runtime.LockOSThread()
		err := launch(r.cmd, p.CPUs)
		started <- err
		if err == nil {
			_ = r.cmd.Wait() // the status is in ProcessState
			cgroup, _ := cgroupOf(r.cmd.Process.Pid)
			_ = os.Remove(cgroup) // it has one only if it was throttled
			close(r.exited)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	p.before, p.run = p.usage(), r
	return nil
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Running reports whether the program has been started and has not ended. A
// paused program is running.
func (p *Process) Running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run.alive()
}

// Crash describes the end of the latest start, with the end of the log, if the
// program ended without being told to. Otherwise it returns nil.
func (p *Process) Crash() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.alive() || p.run.ending {
		return nil
	}
	return fmt.Errorf("ended by itself, with %s:\n%s", p.run.cmd.ProcessState, p.LogTail())
}

// LogTail returns the last lines of the log, or the start of a panic in it.
func (p *Process) LogTail() string {
	const lines = 25
	log, _ := os.ReadFile(p.Log) // without one there is nothing to show
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	from := slices.IndexFunc(all, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if from < 0 {
		from = max(0, len(all)-lines)
	}
	return strings.Join(all[from:min(from+lines, len(all))], "\n")
}

// PID is the process id of the latest start, or 0.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil {
		return 0
	}
	return p.run.cmd.Process.Pid
}

// Kill ends the program with SIGKILL, if it runs, and waits until it is gone.
func (p *Process) Kill() {
	if r, err := p.signal(os.Kill); err == nil {
		<-r.exited
	}
}

// Stop asks the program to end, with SIGTERM, and waits. It kills the program
// if ctx ends first, and reports that or a failing exit status.
func (p *Process) Stop(ctx context.Context) error {
	r, err := p.signal(syscall.SIGTERM)
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	} else if err != nil {
		return err
	}
	_ = p.Resume() // a paused program cannot act on the signal
	select {
	case <-r.exited:
		if !r.cmd.ProcessState.Success() {
			return fmt.Errorf("stopped with %s", r.cmd.ProcessState)
		}
		return nil
	case <-ctx.Done():
		p.Kill()
		return fmt.Errorf("killed, since it did not stop: %w", ctx.Err())
	}
}

// Pause freezes the program with SIGSTOP.
func (p *Process) Pause() error {
	_, err := p.signal(syscall.SIGSTOP)
	return err
}

// Resume wakes a paused program.
func (p *Process) Resume() error {
	_, err := p.signal(syscall.SIGCONT)
	return err
}

func (p *Process) signal(sig os.Signal) (*run, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.run.alive() {
		return nil, os.ErrProcessDone
	}
	p.usage() // note the peak while there is one to read
	p.run.ending = p.run.ending || sig == os.Kill || sig == syscall.SIGTERM
	return p.run, p.run.cmd.Process.Signal(sig)
}

// Usage reads the program's use of the machine. That of a running program is
// known only on Linux.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usage()
}

func (p *Process) usage() Usage {
	r := p.run
	if r == nil {
		return Usage{}
	}
	var now Usage
	if r.alive() {
		now = liveUsage(r.cmd.Process.Pid)
	}
	if !r.alive() {
		now = Usage{CPU: r.cmd.ProcessState.UserTime() + r.cmd.ProcessState.SystemTime()}
	}
	r.peak = max(r.peak, now.PeakResident)
	return Usage{CPU: p.before.CPU + now.CPU, Resident: now.Resident, PeakResident: max(p.before.PeakResident, r.peak)}
}
