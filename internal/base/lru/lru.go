// Package lru keeps values that are dear to make again, within a number of bytes and for a limited time.
package lru

import (
	"container/list"
	"sync"
	"time"
)

// Cache drops first what was used longest ago. It is safe for concurrent use.
type Cache[K comparable, V any] struct {
	lasts time.Duration

	mu    sync.Mutex
	room  int // bytes
	now   time.Duration
	byKey map[K]*list.Element
	byUse list.List // of *entry, the last used first
}

type entry[K, V any] struct {
	key     K
	value   V
	bytes   int
	addedAt time.Duration
}

// New returns one that keeps nothing for longer than lasts, however often it is used or replaced.
func New[K comparable, V any](bytes int, lasts time.Duration) *Cache[K, V] {
	return &Cache[K, V]{lasts: lasts, room: bytes, byKey: map[K]*list.Element{}}
}

// Get counts as a use.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byKey[key]
	if e == nil {
		return value, false
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*entry[K, V]).value, true
}

// Put adds or replaces a value of some size.
func (c *Cache[K, V]) Put(key K, value V, bytes int) {
	const overhead = 256
	c.mu.Lock()
	defer c.mu.Unlock()
	added := &entry[K, V]{key, value, bytes + overhead, c.now}
	if old := c.byKey[key]; old != nil {
		added.addedAt = c.remove(old).addedAt
	}
	c.byKey[key], c.room = c.byUse.PushFront(added), c.room-added.bytes
	for c.room < 0 {
		c.remove(c.byUse.Back())
	}
}

// Age tells it the time, and must be called every few seconds.
func (c *Cache[K, V]) Age(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = now
	for _, e := range c.byKey {
		if now-e.Value.(*entry[K, V]).addedAt > c.lasts {
			c.remove(e)
		}
	}
}

func (c *Cache[K, V]) remove(e *list.Element) *entry[K, V] {
	gone := c.byUse.Remove(e).(*entry[K, V])
	delete(c.byKey, gone.key)
	c.room += gone.bytes
	return gone
}
