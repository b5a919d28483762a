//go:build faults && linux

package faults

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// promptCores is the least that a prompt test gets. Most use a third of that, and yet miss their times with half.
	promptCores = 4
	// headroom is what any test gets for each core that it uses on average.
	headroom = 1.5
)

// turn is a way to share the machine. A higher one starts earlier, so prompt tests run mostly among themselves.
type turn int

const (
	ordinary turn = iota
	// A prompt test must not wait for a processor: it allows a failover a second or two, or allows no election.
	prompt
	// alone is prompt, and has the whole machine. A processor's speed can vary twofold while others are busy,
	// and a thread of another test would starve on one that such a test fills at the highest priority.
	alone
)

// queue shares a machine's cores among tests. Within a turn
// the longest goes first, so that none ends alone. None is overtaken while it waits for room.
type queue struct {
	cores float64

	mu               sync.Mutex
	waiting, running []*ticket
	lastArrival      time.Time
	// expected and used are the seconds of CPU of the tests that have ended.
	expected, used float64
}

type ticket struct {
	cost
	turn     turn
	admitted chan struct{}
}

func newQueue(cores float64) *queue {
	const steadying = 300 // so that no single test makes the machine seem slow
	return &queue{cores: cores, expected: steadying, used: steadying}
}

// await returns when it is a test's turn.
func (q *queue) await(turn turn, expected cost) *ticket {
	// Tests arrive together but in no order, and nothing tells which is the last.
	const gathering = 200 * time.Millisecond
	own := &ticket{cost: expected, turn: turn, admitted: make(chan struct{})}
	q.mu.Lock()
	q.waiting, q.lastArrival = append(q.waiting, own), time.Now()
	q.mu.Unlock()
	time.Sleep(gathering)
	q.mu.Lock()
	if time.Since(q.lastArrival) >= gathering {
		q.admit()
	}
	q.mu.Unlock()
	<-own.admitted
	return own
}

func (q *queue) leave(own *ticket, used cost) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running = slices.DeleteFunc(q.running, func(t *ticket) bool { return t == own })
	q.expected, q.used = q.expected+own.cpu(), q.used+used.cpu()
	q.admit()
}

// admit starts all tests that fit, or the next by itself if it needs more than the machine has.
func (q *queue) admit() {
	slices.SortFunc(q.waiting, func(a, b *ticket) int {
		return cmp.Or(cmp.Compare(b.turn, a.turn), cmp.Compare(b.seconds, a.seconds))
	})
	free := q.cores
	for _, t := range q.running {
		free -= q.need(t)
	}
	for len(q.waiting) > 0 {
		next := q.waiting[0]
		if len(q.running) > 0 && q.need(next) > free {
			return
		}
		q.waiting, q.running, free = q.waiting[1:], append(q.running, next), free-q.need(next)
		close(next.admitted)
	}
}

// need grows on a machine that proves slower than the one where the costs were measured.
func (q *queue) need(t *ticket) float64 {
	least := [...]float64{ordinary: 1, prompt: promptCores, alone: q.cores}[t.turn]
	return max(least, headroom*t.cores*max(1, q.used/q.expected))
}

func TestQueue(t *testing.T) {
	type test struct {
		turn
		cost
	}
	for name, c := range map[string]struct {
		cores, slowness float64
		starts          map[test]int // in seconds
	}{
		"prompt tests go first, with four cores": {6, 1, map[test]int{{prompt, cost{20, 1}}: 0, {prompt, cost{10, 1}}: 20, {ordinary, cost{90, 1}}: 20, {ordinary, cost{80, 1}}: 30}},
		"none runs beside one that is alone":     {8, 1, map[test]int{{alone, cost{30, 1}}: 0, {prompt, cost{20, 1}}: 30, {ordinary, cost{40, 1}}: 30}},
		"the longest is not overtaken":           {6, 1, map[test]int{{ordinary, cost{30, 2}}: 0, {ordinary, cost{20, 3}}: 30, {ordinary, cost{10, 1}}: 30}},
		"what does not fit runs alone":           {2, 1, map[test]int{{prompt, cost{10, 1}}: 0, {ordinary, cost{30, 3}}: 10, {ordinary, cost{20, 0.1}}: 40}},
		"a slow machine takes fewer":             {6, 2, map[test]int{{ordinary, cost{100, 4}}: 0, {ordinary, cost{20, 2}}: 100, {ordinary, cost{10, 2}}: 120}},
		"a fast machine takes no more":           {6, 0.1, map[test]int{{ordinary, cost{100, 4}}: 0, {ordinary, cost{20, 2}}: 100, {ordinary, cost{10, 2}}: 100, {ordinary, cost{5, 2}}: 110}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q, began := newQueue(c.cores), time.Now()
				var tests sync.WaitGroup
				for test, want := range c.starts {
					tests.Go(func() {
						own := q.await(test.turn, test.cost)
						if got := int(time.Since(began).Seconds()); got != want {
							t.Errorf("%v started after %d s, want %d", test, got, want)
						}
						time.Sleep(time.Duration(test.seconds) * time.Second)
						q.leave(own, cost{test.seconds, test.cores * c.slowness})
					})
				}
				tests.Wait()
			})
		})
	}
}
