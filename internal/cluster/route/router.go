package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// maxWaiting bounds the requests that have no answer yet.
const maxWaiting = 1 << 18

// Each decline adds half a timing.Resend to the pause before the same way is tried again, up to longestPause.
// A leader that declines because it is overloaded must not be sent its whole backlog at every step.
const longestPause = 10 * timing.Resend

// Policy says how a request may travel.
type Policy struct {
	// Direct forbids a detour, for a request that has taken one already.
	Direct bool
	// Command marks one that must not be served after its caller has given up and
	// made later changes. It takes no detour, since a go-between would repeat it
	// after it was withdrawn. After a pause it waits until such news has been read.
	Command bool
	// Sorted marks one that is for whichever shard has some addresses or EUIs. A sealed shard declines it.
	Sorted bool
}

// Request is one that a Router carries. T is whatever its owner needs to send and to finish it.
type Request[T any] struct {
	Policy
	Group    int
	Deadline time.Duration
	Payload  T

	id    uint64
	way   Way  // of the last try
	again bool // it was declined, or held back
	// declines counts those on that way, which is not tried again before retryAt.
	declines int
	retryAt  time.Duration
}

// Send is an order to transmit a request.
type Send[T any] struct {
	ID      uint64
	Group   int
	To      Way
	Payload T
	// Moved says that it has ended because its shard is sealed, and must be sorted again.
	Moved bool
}

// Router keeps requests until they are answered. It has one sent again when the
// leader changes, declines or may not have got it, so each must bear repeating.
// It is not safe for concurrent use.
type Router[T any] struct {
	lastID    uint64
	waiting   map[uint64]*Request[T]
	steppedAt time.Duration
	awakeAt   time.Duration
	// Until stillUntil, no request needs a Step unless these ways change. A crowd
	// waits just when CPU is short, so it must not be looked through each time.
	stillUntil time.Duration
	ways       []Ways
}

// NewRouter returns a router whose ids follow lastID. That should be random, so
// that a reply meant for the node's last process matches nothing.
func NewRouter[T any](lastID uint64) *Router[T] {
	return &Router[T]{lastID: lastID, waiting: map[uint64]*Request[T]{}}
}

// Full reports whether there is no room to Add a request.
func (r *Router[T]) Full() bool { return len(r.waiting) >= maxWaiting }

// Add takes a request, and returns its first try. If that is not due, a later Step gives it.
func (r *Router[T]) Add(now time.Duration, q *Request[T], ways Ways) (first Send[T], due bool) {
	r.lastID++
	q.id, q.way, q.again = r.lastID, ways.Of(q.Policy), r.holdsBack(q, now) || q.Sorted && ways.Sealed
	r.waiting[q.id] = q
	r.watch(q)
	return q.send(), !q.again
}

// watch makes sure that a Step looks at a request when it needs one.
func (r *Router[T]) watch(q *Request[T]) {
	r.stillUntil = min(r.stillUntil, q.Deadline)
	if q.again || q.Group >= len(r.ways) || q.way != r.ways[q.Group].Of(q.Policy) {
		r.stillUntil = 0
	}
}

func (q *Request[T]) send() Send[T] {
	return Send[T]{ID: q.id, Group: q.Group, To: q.way, Payload: q.Payload}
}

func (r *Router[T]) holdsBack(q *Request[T], now time.Duration) bool {
	return q.Command && (now-r.steppedAt > timing.Paused || now < r.awakeAt)
}

// Remove ends a request that was served or is withdrawn, and returns it if it was still waiting.
func (r *Router[T]) Remove(id uint64) *Request[T] {
	q := r.waiting[id]
	delete(r.waiting, id)
	return q
}

// Declined notes that a node will not serve a request.
func (r *Router[T]) Declined(from uint32, id uint64) {
	if q := r.waiting[id]; q != nil && q.way.Node == from {
		q.declines++
		q.again, q.retryAt = true, r.steppedAt+min(time.Duration(q.declines)*timing.Resend/2, longestPause)
		r.watch(q)
	}
}

// Abandon makes the chosen requests expire at the next Step.
func (r *Router[T]) Abandon(chosen func(T) bool) {
	for _, q := range r.waiting {
		if chosen(q.Payload) {
			q.Deadline = 0
			r.watch(q)
		}
	}
}

// Due reports whether it is time for a Step.
func (r *Router[T]) Due(now time.Duration) bool { return now-r.steppedAt >= timing.Resend }

// Step takes the present ways, by group. It returns what to send again and what
// is out of time or has moved, oldest first. One that has ended so may or may not have been served.
func (r *Router[T]) Step(now time.Duration, ways []Ways) (sends, expired []Send[T]) {
	if now-r.steppedAt > timing.Paused {
		r.awakeAt = now + timing.Waking
	}
	r.steppedAt = now
	if now < r.stillUntil && slices.Equal(ways, r.ways) {
		return nil, nil
	}
	r.stillUntil, r.ways = math.MaxInt64, append(r.ways[:0], ways...)
	for id, q := range r.waiting {
		var known Ways // its group may be newer than ways
		if q.Group < len(ways) {
			known = ways[q.Group]
		}
		to := known.Of(q.Policy)
		again := to != q.way || q.again
		if late := now >= q.Deadline; late || again && q.Sorted && known.Sealed {
			delete(r.waiting, id)
			ended := q.send()
			ended.Moved = !late
			expired = append(expired, ended)
			continue
		}
		if to != q.way {
			q.declines, q.retryAt = 0, 0
		}
		if again && now >= q.retryAt && !r.holdsBack(q, now) {
			q.way, q.again = to, false
			sends = append(sends, q.send())
		}
		r.watch(q)
	}
	byAge := func(a, b Send[T]) int { return cmp.Compare(a.ID, b.ID) }
	slices.SortFunc(sends, byAge)
	slices.SortFunc(expired, byAge)
	return sends, expired
}
