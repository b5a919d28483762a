package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// launch starts cmd from the calling thread, which it confines to cpus. The
// child gets a process group of its own, so that Ctrl-C reaches only the parent,
// which then stops its children in good order.
func launch(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		if err := confineThread(0, cpus); err != nil {
			return err
		}
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// confineThread takes 0 for the calling one.
func confineThread(id int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(id, &set); err != nil {
		return fmt.Errorf("confine to processors %v: %w", cpus, err)
	}
	return nil
}

// confineSelf confines every thread of this process. One that begins meanwhile may
// inherit the old processors, so it goes round until it meets no new thread.
func confineSelf(cpus []int) error {
	done := map[int]bool{}
	for before := -1; len(done) > before; {
		before = len(done)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			done[thread.PID] = true
			if err := confineThread(thread.PID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// allowedCPUs lists the processors on which this process may run.
func allowedCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// liveUsage is zero for a process that has just ended.
func liveUsage(pid int) Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := proc.Stat()
	status, _ := proc.NewStatus()
	return Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Resident: status.VmRSS, PeakResident: status.VmHWM}
}
