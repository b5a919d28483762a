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

// queue shares a machine's cores among tests. Prompt tests go first, and so run mostly among
// themselves. Then the longest goes first, so that none ends alone. None is overtaken while it waits for room.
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
	least    float64 // cores
	admitted chan struct{}
}

func newQueue(cores float64) *queue {
	const steadying = 300 // so that no single test makes the machine seem slow
	return &queue{cores: cores, expected: steadying, used: steadying}
}

// await returns when it is a test's turn.
func (q *queue) await(prompt bool, expected cost) (leave func(used cost)) {
	// Tests arrive together but in no order, and nothing tells which is the last.
	const gathering = 200 * time.Millisecond
	own := &ticket{cost: expected, least: 1, admitted: make(chan struct{})}
	if prompt {
		own.least = promptCores
	}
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
	return func(used cost) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.running = slices.DeleteFunc(q.running, func(t *ticket) bool { return t == own })
		q.expected, q.used = q.expected+expected.cpu(), q.used+used.cpu()
		q.admit()
	}
}

// admit starts all tests that fit. One that needs more than the machine has runs alone.
func (q *queue) admit() {
	slices.SortFunc(q.waiting, func(a, b *ticket) int {
		return cmp.Or(cmp.Compare(b.least, a.least), cmp.Compare(b.seconds, a.seconds))
	})
	free := q.cores
	for _, t := range q.running {
		free -= q.need(t)
	}
	for len(q.waiting) > 0 && (len(q.running) == 0 || q.need(q.waiting[0]) <= free) {
		next := q.waiting[0]
		q.waiting, q.running, free = q.waiting[1:], append(q.running, next), free-q.need(next)
		close(next.admitted)
	}
}

// need grows on a machine that proves slower than the one where the costs were measured.
func (q *queue) need(t *ticket) float64 {
	return max(t.least, headroom*t.cores*max(1, q.used/q.expected))
}

func TestQueue(t *testing.T) {
	type test struct {
		prompt bool
		cost
	}
	for name, c := range map[string]struct {
		cores, slowness float64
		starts          map[test]int // in seconds
	}{
		"prompt tests go first, with four cores": {6, 1, map[test]int{{true, cost{20, 1}}: 0, {true, cost{10, 1}}: 20, {false, cost{90, 1}}: 20, {false, cost{80, 1}}: 30}},
		"the longest is not overtaken":           {6, 1, map[test]int{{false, cost{30, 2}}: 0, {false, cost{20, 3}}: 30, {false, cost{10, 1}}: 30}},
		"what does not fit runs alone":           {2, 1, map[test]int{{true, cost{10, 1}}: 0, {false, cost{30, 3}}: 10, {false, cost{20, 0.1}}: 40}},
		"a slow machine takes fewer":             {6, 2, map[test]int{{false, cost{100, 4}}: 0, {false, cost{20, 2}}: 100, {false, cost{10, 2}}: 120}},
		"a fast machine takes no more":           {6, 0.1, map[test]int{{false, cost{100, 4}}: 0, {false, cost{20, 2}}: 100, {false, cost{10, 2}}: 100, {false, cost{5, 2}}: 110}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q, began := newQueue(c.cores), time.Now()
				var tests sync.WaitGroup
				for test, want := range c.starts {
					tests.Go(func() {
						leave := q.await(test.prompt, test.cost)
						if got := int(time.Since(began).Seconds()); got != want {
							t.Errorf("%v started after %d s, want %d", test, got, want)
						}
						time.Sleep(time.Duration(test.seconds) * time.Second)
						leave(cost{test.seconds, test.cores * c.slowness})
					})
				}
				tests.Wait()
			})
		})
	}
}
