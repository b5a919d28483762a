package held

import "fernmoor.example/reweave/internal/shard/codec"

// Split moves the copies into two empty queues. Each keeps its number and its time, and so its deadline.
func (q *Queue) Split(sideOf func(*Copy) codec.Side, lower, upper *Queue) {
	halves := [2]*Queue{lower, upper}
	for _, half := range halves {
		half.first, half.copies = q.first, make([]*Copy, len(q.copies))
	}
	for c := range q.From(0) {
		half := halves[sideOf(c)]
		half.copies[c.Number-q.first], half.count = c, half.count+1
	}
	lower.passReleased()
	upper.passReleased()
	q.View = View{first: q.End()}
}
