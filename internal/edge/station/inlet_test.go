package station

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

func oneReport(n uint32) heard {
	return heard{reports: []*api.Report{{Frame: []byte{1}, Tmst: n}}, at: time.Now()}
}

func TestABurstThatOutrunsTheOutboxAndItsDiskLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 3 * maxUnwritten
		b := newBench(t, 64<<20)
		b.thrift = sharedThrift(func() bool { return true })
		open := b.open
		b.open = func(now time.Time) (*spool.Spool, error) {
			time.Sleep(tick / 2) // so that the disk falls behind too
			return open(now)
		}
		in, done := inlet{make(chan heard, heardQueue), b.counts}, make(chan error)
		go func() {
			time.Sleep(50 * time.Millisecond) // until it has its turn on the core
			done <- b.run(in.queue)
		}()
		for n := range uint32(burst) {
			in.put(oneReport(n))
		}
		close(in.queue)
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		left, err := spool.Open(b.dir, 64<<20, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		defer left.Close(time.Now())
		kept := 0
		for left.HasBacklog() {
			entries, _ := left.Backlog(time.Now())
			kept += len(entries)
		}
		if lost := b.counts.turnedAway.Load(); kept != burst || lost > 0 {
			t.Errorf("of %d reports it kept %d, and turned %d away", burst, kept, lost)
		}
	})
}

func TestAStuckOutboxIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, began := inlet{make(chan heard, 1), new(outboxCounters)}, time.Now()
		for n := range uint32(100) {
			in.put(oneReport(n))
		}
		if took, lost := time.Since(began), in.counts.turnedAway.Load(); took != outboxNaps*nap || lost != 99 {
			t.Errorf("it waited %v, and counts %d as lost", took, lost)
		}
	})
}

func TestAReportThatComesLateDoesNotBlameTheDisk(t *testing.T) {
	b, late := newBench(t, 1<<20), oneReport(0)
	late.at = b.now.Add(-time.Minute)
	b.add(late)
	if b.step(b.now); strings.Contains(b.log.String(), "disk is stalled") {
		t.Error(b.log.String())
	}
}
