package supply

import (
	"fmt"
	"math"
	"testing"
	"testing/fstest"
	"time"
)

func file(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }

func TestTheSupplyIsWhatTheProcessUsedAndWhatNobodyDid(t *testing.T) {
	root := fstest.MapFS{}
	m := meter{root: root, cores: 2, allowed: func() []int { return []int{1, 2} }}
	var now, spent time.Duration
	var idle, diskWait int
	for _, step := range []struct {
		what           string
		spent          time.Duration
		idle, diskWait int // ticks, of each processor
		want           float64
	}{
		{"it has just started", 0, 0, 0, 2},
		{"it is idle", 0, 100, 0, 2},
		{"it waits for its disk", time.Second, 20, 30, 2},
		{"it is full", 2 * time.Second, 0, 0, 2},
		{"another program takes half", 600 * time.Millisecond, 20, 0, 1},
		{"the host takes nearly all", 200 * time.Millisecond, 0, 0, 0.2},
	} {
		now, spent, idle, diskWait = now+time.Second, spent+step.spent, idle+step.idle, diskWait+step.diskWait
		root["proc/stat"] = file(fmt.Sprintf("cpu  1 2 3 %d 5\ncpu0 1 2 3 %[1]d 5\ncpu1 1 2 3 %d %d 0 0 7\ncpu2 1 2 3 %[2]d %[3]d\ncpu3\nintr 1 2 3 4 5 6\n", now/tick, idle, diskWait))
		if got := m.measure(now, spent, false); math.Abs(got.Cores-step.want) > 1e-9 || got.Clock <= 0 {
			t.Errorf("%s: the supply is %+v, want %g cores", step.what, got, step.want)
		}
	}
}

func TestOnlyAPressedProcessLooksOften(t *testing.T) {
	root := fstest.MapFS{"proc/self/cgroup": file("0::/\n")}
	m := meter{root: root, cores: 2, allowed: allowed}
	m.measure(time.Second, 0, false)
	root["sys/fs/cgroup/cpu.max"] = file("1000 10000\n")
	if calm, pressed := m.measure(1100*time.Millisecond, 0, false), m.measure(1200*time.Millisecond, 0, true); calm.Cores != 2 || pressed.Cores != 0.1 {
		t.Errorf("it has %+v, and then %+v", calm, pressed)
	}
}

func TestAQuotaCounts(t *testing.T) {
	for name, c := range map[string]struct {
		root fstest.MapFS
		want float64
	}{
		"another system": {fstest.MapFS{}, 4},
		"no limit":       {fstest.MapFS{"proc/self/cgroup": file("0::/\n"), "sys/fs/cgroup/cpu.max": file("max 100000\n")}, 4},
		"a parent's": {fstest.MapFS{
			"proc/self/cgroup": file("0::/a/b\n"), "sys/fs/cgroup/a/cpu.max": file("50000 100000\n"), "sys/fs/cgroup/a/b/cpu.max": file("90000 100000\n"),
		}, 0.5},
		"a container's, in the first version": {fstest.MapFS{
			"proc/self/cgroup":                     file("3:cpuset:/c\n2:cpu,cpuacct:/docker/1\n0::/\n"),
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":   file("25000\n"),
			"sys/fs/cgroup/cpu/cpu.cfs_period_us":  file("10000\n"),
			"sys/fs/cgroup/cpu/c/cpu.cfs_quota_us": file("1\n"), "sys/fs/cgroup/cpu/c/cpu.cfs_period_us": file("10000\n"),
		}, 2.5},
	} {
		m := meter{root: c.root, cores: 4, allowed: allowed}
		m.measure(time.Second, 0, false)
		if got := m.measure(2*time.Second, 0, false).Cores; got != c.want {
			t.Errorf("%s: %g cores, want %g", name, got, c.want)
		}
	}
}

func BenchmarkMeasure(b *testing.B) {
	m := newMeter(4)
	for now := time.Second; b.Loop(); now += time.Second {
		m.measure(now, now, true)
	}
}
