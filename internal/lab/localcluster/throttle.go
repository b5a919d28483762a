package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

// throttlePeriod is short, so that the program seems to have slow cores, and not to pause.
const throttlePeriod = 10 * time.Millisecond

// Throttle holds the running program to a share of its processors' time, until it ends. It needs Linux and root, for a cgroup.
func (p *Process) Throttle(share float64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.run.alive() {
		return os.ErrProcessDone
	}
	pid, period := p.run.cmd.Process.Pid, throttlePeriod.Microseconds()
	quota := int64(share * float64(cmp.Or(len(p.CPUs), runtime.NumCPU())) * float64(period))
	settings := [][2]string{{"cpu.cfs_period_us", fmt.Sprint(period)}, {"cpu.cfs_quota_us", fmt.Sprint(quota)}}
	dir, second := cgroupOf(pid)
	if second {
		settings = [][2]string{{"cpu.max", fmt.Sprint(quota, period)}}
	}
	err := os.MkdirAll(dir, 0o700)
	for _, s := range append(settings, [2]string{"cgroup.procs", fmt.Sprint(pid)}) {
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, s[0]), []byte(s[1]), 0)
		}
	}
	if err != nil {
		return fmt.Errorf("slowing a node needs Linux, root, and a tenth of a core at least: %w", err)
	}
	return nil
}

// cgroupOf names the one for a process, and says whether the system has the second version of cgroups.
func cgroupOf(pid int) (dir string, second bool) {
	const root = "/sys/fs/cgroup"
	name := fmt.Sprint("reweave-", pid)
	if _, err := os.Stat(root + "/cgroup.controllers"); !errors.Is(err, os.ErrNotExist) {
		return filepath.Join(root, name), true
	}
	return filepath.Join(root, "cpu", name), false
}
