package scratch

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTwoItemsOutlastCollections(t *testing.T) {
	made := 0
	p := Pool[int]{New: func() *int { made++; return new(int) }}
	for range 3 {
		first, second := p.Get(), p.Get()
		p.Put(first)
		p.Put(second)
		runtime.GC()
		runtime.GC()
	}
	if made != 2 {
		t.Errorf("%d items were made, want 2", made)
	}
}

func TestAnItemHasOneUserAtATime(t *testing.T) {
	var p Pool[atomic.Bool]
	var users sync.WaitGroup
	for range 8 {
		users.Go(func() {
			for range 1000 {
				used := p.Get()
				if used.Swap(true) {
					t.Error("an item was lent twice")
				}
				runtime.Gosched()
				used.Store(false)
				p.Put(used)
			}
		})
	}
	users.Wait()
}
