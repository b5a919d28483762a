package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundSharesOneFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns, flushes int
		c := &crew{flush: func() { flushes++ }}
		defer c.close()
		woken := make(chan struct{})
		for range 10 {
			s := c.seat(func() bool { <-woken; turns++; return true })
			s.Wake()
			s.Wake()
			s.open()
		}
		close(woken)
		if synctest.Wait(); turns != 10 || flushes != 1 {
			t.Errorf("%d turns and %d flushes, want 10 and 1", turns, flushes)
		}
	})
}

func TestABlockedTurnHoldsUpNoOtherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns, flushes atomic.Int32
		c := &crew{flush: func() { flushes.Add(1) }}
		defer c.close()
		unblock := make(chan struct{})
		defer close(unblock)
		stuck := c.seat(func() bool { <-unblock; return true })
		other := c.seat(func() bool { turns.Add(1); return true })
		for _, s := range []*seat{stuck, other} {
			s.open()
			s.Wake()
			synctest.Wait()
		}
		time.Sleep(helpAfter)
		for want := int32(1); want <= 3; want++ {
			other.Wake()
			if synctest.Wait(); turns.Load() != want || flushes.Load() != want {
				t.Fatalf("%d turns and %d flushes, want %d", turns.Load(), flushes.Load(), want)
			}
		}
	})
}

// The race detector finds turns that overlap, and a lost Wake hangs.
func TestEveryWakeIsFollowedByATurn(*testing.T) {
	c := &crew{flush: func() {}}
	defer c.close()
	var callers sync.WaitGroup
	for range 8 {
		jobs, turns := make(chan chan struct{}, 3), 0
		s := c.seat(func() bool {
			if turns++; turns%100 == 0 {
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
