package hugepage

import (
	"context"
	"maps"
	"slices"
	"sync"

	"fernmoor.example/reweave/internal/base/loop"
)

// owedPages are those of new arrays that could not be huge from the start, since garbage or a neighbour had touched them.
// At the heap's own pace, a fleet's tables would wait minutes for them. See journal/the-cost-of-the-new-features.md.
type owedPages struct {
	mu           sync.Mutex
	newer, older map[uintptr]bool
}

var owed owedPages

func (o *owedPages) add(page uintptr) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.newer == nil {
		o.newer = map[uintptr]bool{}
	}
	o.newer[page] = true
}

// take returns those that were added before its last call, and so have had time to be filled.
func (o *owedPages) take() []uintptr {
	o.mu.Lock()
	defer o.mu.Unlock()
	due := o.older
	o.older, o.newer = o.newer, nil
	return slices.Sorted(maps.Keys(due))
}

// collapseAll works until ctx ends. It needs little rest, since it copies no more than was allocated.
func (o *owedPages) collapseAll(ctx context.Context) {
	loop.Every(ctx, loop.System, collapseEvery, func() {
		for _, page := range o.take() {
			if ctx.Err() == nil && eighthsInUse(page) == 8 {
				collapseAndRest(ctx, page, shortRest)
			}
		}
	})
}
