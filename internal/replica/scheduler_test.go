package replica

import (
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
)

func TestARoundSharesOneFlush(t *testing.T) {
	var turns, flushes int
	w := virtual.NewWorld(1)
	c := newScheduler(w.NewProcess(), 2, func() { flushes++ })
	for range 10 {
		s := c.slot(func() bool { turns++; return true })
		s.Wake()
		s.Wake()
		s.open()
	}
	w.Run(time.Second, nil)
	if turns != 10 || flushes != 1 {
		t.Errorf("%d turns and %d flushes, want 10 and 1", turns, flushes)
	}
}

func TestABlockedTurnHoldsUpNoOtherGroup(t *testing.T) {
	var turns, flushes int
	w := virtual.NewWorld(1)
	p := w.NewProcess()
	c := newScheduler(p, 2, func() { flushes++ })
	stuck := c.slot(func() bool { loop.Await(p, nil); return true })
	other := c.slot(func() bool { turns++; return true })
	for _, s := range []*slot{stuck, other} {
		s.open()
		s.Wake()
		w.Run(0, nil)
	}
	w.Run(helpAfter, nil)
	for want := 1; want <= 3; want++ {
		p.After(0, other.Wake)
		w.Run(0, nil)
		if turns != want || flushes != want {
			t.Fatalf("%d turns and %d flushes, want %d", turns, flushes, want)
		}
	}
}

func TestAfterALongTurnNoGroupWaitsForAWakeToGetAWorker(t *testing.T) {
	const cores, takes = 4, 5 * longTurn
	var turns int
	w := virtual.NewWorld(1)
	p := w.NewProcess()
	c := newScheduler(p, cores, func() {})
	var slots []*slot
	for range cores {
		s := c.slot(func() bool { loop.Sleep(t.Context(), p, takes); turns++; return true })
		s.open()
		slots = append(slots, s)
	}
	slots[0].Wake()
	w.Run(2*takes, nil)
	for _, s := range slots {
		p.After(0, s.Wake)
	}
	if w.Run(takes+helpAfter, nil); turns != 1+cores {
		t.Errorf("%d of %d turns ran side by side", turns-1, cores)
	}
}

func TestThereIsAWorkerForEachCoreUnlessTheyAreStuck(t *testing.T) {
	const cores, groups = 2, 20
	for turnTakes, want := range map[time.Duration]int{stuckAfter / 2: cores, time.Minute: groups} {
		var running, most int
		w := virtual.NewWorld(1)
		p := w.NewProcess()
		c := newScheduler(p, cores, func() {})
		var slots []*slot
		for range groups {
			s := c.slot(func() bool {
				running++
				most = max(most, running)
				loop.Sleep(t.Context(), p, turnTakes)
				running--
				return true
			})
			s.open()
			slots = append(slots, s)
		}
		for range 2000 {
			for _, s := range slots {
				p.After(0, s.Wake)
			}
			w.Run(helpAfter, nil)
		}
		if most != want {
			t.Errorf("with turns of %v, %d ran at once, want %d", turnTakes, most, want)
		}
	}
}

func TestUrgentTurnsComeFirstAndInOrder(t *testing.T) {
	var order []int
	w := virtual.NewWorld(1)
	c := newScheduler(w.NewProcess(), 1, func() {})
	for i := range 5 {
		s := c.slot(func() bool { order = append(order, i); return true })
		s.urgent.Store(i%2 == 1)
		s.open()
		s.Wake()
	}
	if w.Run(time.Second, nil); !slices.Equal(order, []int{1, 3, 0, 2, 4}) {
		t.Errorf("the turns came in the order %v", order)
	}
}

// The race detector finds turns that overlap, and a lost Wake hangs.
func TestEveryWakeIsFollowedByATurn(*testing.T) {
	c := newScheduler(loop.System, 2, func() {})
	defer c.close()
	var callers sync.WaitGroup
	for range 8 {
		jobs, turns := make(chan chan struct{}, 3), 0
		s := c.slot(func() bool {
			turns++
			if turns%100 == 0 {
				time.Sleep(2 * helpAfter)
			}
			for len(jobs) > 0 {
				close(<-jobs)
			}
			return true
		})
		s.open()
		for range cap(jobs) {
			callers.Go(func() {
				for range 500 {
					done := make(chan struct{})
					jobs <- done
					s.Wake()
					<-done
				}
			})
		}
	}
	callers.Wait()
}
