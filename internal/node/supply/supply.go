// Package supply measures what a machine's processors offer this process, however busy the process is. See journal/measuring-speed.md.
package supply

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/fitness"
)

// OfProcess returns a function that measures the supply since its last call. One goroutine may use it.
func OfProcess(cores int, cpuTime func() time.Duration) func(pressed bool) fitness.Supply {
	m := newMeter(cores)
	return func(pressed bool) fitness.Supply { return m.measure(loop.System.Now(), cpuTime(), pressed) }
}

// meter counts the time that the process has had, and that which its processors have left idle. So other
// programs, a busy host and a quota all show, and the process's own load does not.
type meter struct {
	// root is the file system that has proc and sys. Without those, the process counts as having all its cores.
	root  fs.FS
	cores int
	// allowed returns the numbers of the processors that the process may run on.
	allowed func() []int

	at, spent time.Duration
	idle      map[int]time.Duration // by processor
	probes    [10]time.Duration     // the last ones, newest first
	last      fitness.Supply
}

func newMeter(cores int) *meter { return &meter{root: os.DirFS("/"), cores: cores, allowed: allowed} }

// tick is the unit of /proc/stat.
const tick = 10 * time.Millisecond

// measure takes the time, and all the CPU time that the process has had. It returns the supply since it last looked.
// A look costs about 0.1 ms, so it takes only one in a second unless the process is pressed.
func (m *meter) measure(now, spent time.Duration, pressed bool) fitness.Supply {
	elapsed := now - m.at
	if m.at != 0 && (elapsed < 5*tick || elapsed < time.Second && !pressed) {
		return m.last
	}
	m.last = fitness.Supply{Cores: min(float64(m.cores), quota(m.root)), Clock: m.clock()}
	idle := idleTimes(m.root, m.allowed())
	if offered := spent - m.spent; len(idle) > 0 && len(m.idle) > 0 {
		for cpu, total := range idle {
			if before, known := m.idle[cpu]; known {
				offered += max(total-before, 0)
			} else {
				offered += elapsed
			}
		}
		m.last.Cores = min(m.last.Cores, offered.Seconds()/elapsed.Seconds())
	}
	m.at, m.spent, m.idle = now, spent, idle
	return m.last
}

// clock times a chain of multiplications. Each waits for the last, so neither the caches nor a
// sibling thread change its speed, and the best of several leaves out those that were interrupted.
func (m *meter) clock() float64 {
	const steps, cyclesEach = 4096, 4
	start := time.Now()
	x := uint64(start.UnixNano())
	for range steps {
		x = x*0x9e3779b97f4a7c15 + 1
	}
	copy(m.probes[1:], m.probes[:])
	m.probes[0] = time.Since(start) + 1 + time.Duration(x>>63) // x is used, so the loop stays
	best := m.probes[0]
	for _, took := range m.probes {
		if took > 0 {
			best = min(best, took)
		}
	}
	return steps * cyclesEach / float64(best.Nanoseconds())
}

// idleTimes counts the wait for a disk as idle too.
func idleTimes(root fs.FS, cpus []int) map[int]time.Duration {
	stat, _ := fs.ReadFile(root, "proc/stat")
	times := make(map[int]time.Duration, len(cpus))
	for line := range strings.Lines(string(stat)) {
		name, rest, _ := strings.Cut(line, " ")
		number, isCPU := strings.CutPrefix(name, "cpu")
		if cpu, err := strconv.Atoi(number); isCPU && err == nil && slices.Contains(cpus, cpu) {
			if fields := strings.Fields(rest); len(fields) > 4 {
				times[cpu] = time.Duration(whole(fields[3])+whole(fields[4])) * tick
			}
		}
	}
	return times
}

// quota returns the least, in cores, of the process's cgroup and those above it. Go reads it too, but rounds it up to two cores or more.
func quota(root fs.FS) float64 {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...))
		return strings.TrimSpace(string(text))
	}
	least := math.Inf(1)
	for line := range strings.Lines(read("proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		if controllers != "" && !slices.Contains(strings.Split(controllers, ","), "cpu") {
			continue
		}
		for dir, more := path.Join("/", group), true; more; dir, more = path.Dir(dir), dir != "/" {
			var limit, period string
			if controllers == "" {
				limit, period, _ = strings.Cut(read("sys/fs/cgroup", dir, "cpu.max"), " ")
			} else if limit = read("sys/fs/cgroup/cpu", dir, "cpu.cfs_quota_us"); whole(limit) > 0 {
				period = read("sys/fs/cgroup/cpu", dir, "cpu.cfs_period_us")
			}
			if whole(limit) > 0 && whole(period) > 0 {
				least = min(least, float64(whole(limit))/float64(whole(period)))
			}
		}
	}
	return least
}

// whole returns 0 for what is no number, such as the limit "max".
func whole(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
