package replica_test

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPulse has 48 groups on three hosts each propose an entry every 5 ms.
// CPU is that of all three replicas, with real files and no network.
func BenchmarkPulse(b *testing.B) {
	const groups, pulse = 48, 5 * time.Millisecond
	for _, size := range []int{1 << 10, 8 << 10} {
		b.Run(fmt.Sprintf("%dKB", size>>10), func(b *testing.B) {
			c := newCluster(b, groups, 0, 1, 2, 3)
			var mu sync.Mutex
			var waits []time.Duration
			var pulses []func()
			for g := range groups {
				leader := replica.NodeID(g%3 + 1)
				for _, n := range c.nodes {
					n.groups[g].Place(ofThree(c.members), leader)
				}
				group, data := c.nodes[leader].groups[g], make([]byte, size)
				c.await("the leaders are spread", func() bool { return group.Status().Leading })
				var proposed []time.Time
				group.Do(func() {
					c.nodes[leader].recorders[g].applied = func() {
						mu.Lock()
						defer mu.Unlock()
						waits, proposed = append(waits, time.Since(proposed[0])), proposed[1:]
					}
				})
				propose := func() {
					if group.Propose(data) {
						proposed = append(proposed, time.Now())
					}
				}
				pulses = append(pulses, func() { group.Do(propose) })
			}
			c.awaitStatus("is ready", func(s replica.Status) bool { return s.Ready }, c.members...)
			ticker := time.NewTicker(pulse)
			defer ticker.Stop()
			cpu, before := cpuTime(b), c.nodes[1].Health()
			for b.Loop() {
				<-ticker.C
				for _, f := range pulses {
					f()
				}
			}
			mu.Lock()
			defer mu.Unlock()
			slices.Sort(waits)
			n, after := len(waits), c.nodes[1].Health()
			b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(n), "cpu-µs/entry")
			b.ReportMetric(waits[n/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[n*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(after.Fsyncs-before.Fsyncs)/b.Elapsed().Seconds(), "fsyncs/s")
			b.ReportMetric(float64(after.LogBytes>>20), "log-MB")
		})
	}
}
