package metersync

import (
	"context"
	"slices"
	"sync"
)

// backlog has the server's answers until the registry has them. A server forgets a session at its device's next join, so
// asking never waits for the cluster, and no answer makes way for a later one. Its lock is never held during a call.
//
// Of two sessions that the registry has not seen, the one put last becomes current. So these must stay true:
//
//  1. A device's answers are stored in the order in which they came, each by a call of its own.
//  2. Nothing shows which is the older of two answers whose questions overlapped. The one that came second is dropped, and asked for again.
type backlog struct {
	mu   sync.Mutex
	open map[deviceName][]*inquiry
	// held answers wait for the rest of their page, with which they are compared. Each is its device's latest.
	held   map[deviceName]answer
	queue  []queued
	filled chan struct{} // has a value if the queue may have grown
	// unstored, if set, hears of each answer that is queued.
	unstored *unstored
}

// deviceName is a Device that can be compared.
type deviceName struct{ application, id string }

func nameOf(d Device) deviceName { return deviceName{d.Application, d.ID} }

// inquiry is a question that the server has yet to answer.
type inquiry struct{ overtaken bool }

// queued is an answer, or else a mark that is closed once all before it is stored.
type queued struct {
	answer
	mark chan struct{}
}

func newBacklog() *backlog {
	return &backlog{open: map[deviceName][]*inquiry{}, held: map[deviceName]answer{}, filled: make(chan struct{}, 1)}
}

// begin comes before the server is asked.
func (b *backlog) begin(device Device) *inquiry {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := new(inquiry)
	b.open[nameOf(device)] = append(b.open[nameOf(device)], q)
	return q
}

// hold takes an inquiry's answer, until release. It reports false if the server must be asked again.
func (b *backlog) hold(q *inquiry, a answer) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	name := nameOf(a.device)
	others := slices.DeleteFunc(b.open[name], func(other *inquiry) bool { return other == q })
	if b.open[name] = others; len(others) == 0 {
		delete(b.open, name)
	}
	if q.overtaken {
		return false
	}
	for _, other := range others {
		other.overtaken = other.overtaken || a.outcome != failed
	}
	b.enqueueHeld(name)
	b.held[name] = a
	return true
}

// release queues the answers that are held for some devices.
func (b *backlog) release(devices ...Device) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range devices {
		b.enqueueHeld(nameOf(d))
	}
}

func (b *backlog) enqueueHeld(name deviceName) {
	if a, has := b.held[name]; has {
		delete(b.held, name)
		b.enqueue(queued{answer: a})
	}
}

// resume queues some answers of an earlier run.
func (b *backlog) resume(answers []answer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range answers {
		b.enqueue(queued{answer: a})
	}
}

func (b *backlog) enqueue(q queued) {
	if b.unstored != nil {
		b.unstored.add(q.answer)
	}
	b.queue = append(b.queue, q)
	select {
	case b.filled <- struct{}{}:
	default:
	}
}

// awaitStored returns once the registry has all that is queued now.
func (b *backlog) awaitStored(ctx context.Context) error {
	mark := make(chan struct{})
	b.mu.Lock()
	b.enqueue(queued{mark: mark})
	b.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-mark:
	}
	return ctx.Err()
}

// next waits for answers of one errand that may go in one call. Those that it gave before must have been stored.
func (b *backlog) next(ctx context.Context) ([]answer, error) {
	for ctx.Err() == nil {
		if answers := b.take(); len(answers) > 0 {
			return answers, nil
		}
		select {
		case <-ctx.Done():
		case <-b.filled:
		}
	}
	return nil, ctx.Err()
}

func (b *backlog) take() (answers []answer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	devices, joined := map[deviceName]bool{}, map[uint64]bool{}
	for ; len(b.queue) > 0 && len(answers) < mostAtOnce; b.queue = b.queue[1:] {
		switch q := b.queue[0]; {
		case len(answers) > 0 && (q.errand != answers[0].errand || devices[nameOf(q.device)] || joined[q.eui]):
			return answers
		case q.mark != nil:
			close(q.mark)
		default:
			answers, devices[nameOf(q.device)] = append(answers, q.answer), true
			// Two joins with one EUI may lie hours apart, and are no sign of namesakes.
			joined[q.eui] = q.errand.by == byEvent && q.eui != 0
		}
		b.queue[0] = queued{}
	}
	if len(b.queue) == 0 {
		b.queue = nil // or an outage's would stay in memory
	}
	return answers
}
