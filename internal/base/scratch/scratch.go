// Package scratch lends out working memory that takes megabytes, and is needed a few times a second.
//
// A sync.Pool alone would make most of it afresh: it hides each processor's last
// item from the others, and drops it after two collections, which a large node has in seconds.
package scratch

import (
	"sync"
	"sync/atomic"
)

// Pool keeps two items for good, and any more as a sync.Pool does. It is safe for concurrent use.
type Pool[T any] struct {
	// New makes an item. Without it, that is the zero value.
	New func() *T

	kept [2]atomic.Pointer[T]
	more sync.Pool
}

// Get returns an item as its last user left it, or a new one.
func (p *Pool[T]) Get() *T {
	for i := range p.kept {
		if item := p.kept[i].Swap(nil); item != nil {
			return item
		}
	}
	if item, ok := p.more.Get().(*T); ok {
		return item
	}
	if p.New != nil {
		return p.New()
	}
	return new(T)
}

// Put gives an item back.
func (p *Pool[T]) Put(item *T) {
	for i := range p.kept {
		if p.kept[i].CompareAndSwap(nil, item) {
			return
		}
	}
	p.more.Put(item)
}
