package search

import "time"

const placeBytes = 8

// An item's due time is in milliseconds, and may wrap.
type item struct{ due, serial uint32 }

// queue holds serials in the order of their due times.
type queue struct {
	items      []item
	head, tail uint32
}

// newQueue takes a power of two.
func newQueue(places int) queue { return queue{items: make([]item, places)} }

func (q *queue) at(n uint32) *item { return &q.items[n&uint32(len(q.items)-1)] }

func (q *queue) halfFull() bool { return q.tail-q.head >= uint32(len(q.items)/2) }

// push reports false if the queue is full.
func (q *queue) push(due time.Duration, c *Copy) bool {
	if q.tail-q.head == uint32(len(q.items)) {
		return false
	}
	item := q.at(q.tail)
	item.due, item.serial = uint32(due.Milliseconds()), uint32(c.serial)
	q.tail++
	return true
}

// peek returns the first serial if it is due, and by how much it is late.
func (q *queue) peek(now time.Duration) (t serial, late time.Duration, ok bool) {
	item := q.at(q.head)
	late = time.Duration(int32(uint32(now.Milliseconds())-item.due)) * time.Millisecond
	return serial(item.serial), late, q.head != q.tail && late >= 0
}

// drop removes the first serial, and now and then warms the copies that follow it.
func (q *queue) drop(x *index) {
	q.head++
	if q.head%warmBatch == 0 {
		for n := range min(warmBatch, q.tail-q.head) {
			x.warmer.add(x.at(serial(q.at(q.head + n).serial)))
		}
		x.warmer.read(true)
	}
}

// due removes the serials that are due, and yields the copies that x still has.
func (q *queue) due(now time.Duration, x *index) func(func(*Copy) bool) {
	return func(yield func(*Copy) bool) {
		for t, _, ok := q.peek(now); ok; t, _, ok = q.peek(now) {
			q.drop(x)
			if x.at(t) != nil && !yield(x.at(t)) {
				return
			}
		}
	}
}
