package client

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/recall"
)

// pending is a report that has not been acknowledged. It is in exactly one
// queue, so that an answer or a withdrawal takes it out in constant time.
type pending struct {
	id    uint64
	wire  encoded // as an element of ReportBatch.reports
	heard time.Time
	lot   api.Lot
	sent  bool // and its link owes an answer

	uncertain bool // heard is only a guess
	// debt is set if a restored cluster has recalled it. The station's caller is told nothing of such a report.
	debt recall.Debt

	refusedSince, retryAt time.Time

	in         *queue
	prev, next *pending
}

// queue is a list threaded through its reports, which container/list cannot do
// without an allocation for each move.
type queue struct {
	head, tail *pending
	size       int
}

// push moves p to the end of q.
func (q *queue) push(p *pending) { q.insertAfter(q.tail, p) }

// insertAfter moves p, from another queue or none, behind prev; nil is the front.
func (q *queue) insertAfter(prev, p *pending) {
	p.unlink()
	p.in, p.prev = q, prev
	if prev == nil {
		p.next, q.head = q.head, p
	} else {
		p.next, prev.next = prev.next, p
	}
	if p.next == nil {
		q.tail = p
	} else {
		p.next.prev = p
	}
	q.size++
}

// prepend moves all of other to the front of q, in order.
func (q *queue) prepend(other *queue) {
	for other.tail != nil {
		q.insertAfter(nil, other.tail)
	}
}

func (p *pending) unlink() {
	q := p.in
	if q == nil {
		return
	}
	if p.prev == nil {
		q.head = p.next
	} else {
		p.prev.next = p.next
	}
	if p.next == nil {
		q.tail = p.prev
	} else {
		p.next.prev = p.prev
	}
	q.size--
	p.in, p.prev, p.next = nil, nil, nil
}
