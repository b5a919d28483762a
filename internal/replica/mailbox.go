package replica

import (
	"slices"
	"sync"

	"fernmoor.example/reweave/internal/replica/consensus"
)

const (
	maxLetters     = 4096
	maxLetterBytes = 16 << 20
	maxJobs        = 4096
)

// letter is a message from a node, or the news that it is gone. The two share a
// queue, so that a dead node's last words do not bring it back to life.
type letter struct {
	from    NodeID
	gone    bool
	message consensus.Message
}

// mailbox holds a group's waiting work, and wakes its slot. A burst costs one turn.
type mailbox struct {
	*slot

	mu           sync.Mutex
	letters      []letter
	letterBytes  int
	jobs         []func()
	held, closed bool
}

// post drops l if the box is full, as the network might have.
func (m *mailbox) post(l letter, size int) {
	m.mu.Lock()
	if !m.closed && len(m.letters) < maxLetters && m.letterBytes < maxLetterBytes {
		m.letters = append(m.letters, l)
		m.letterBytes += size
	}
	m.mu.Unlock()
	m.Wake()
}

// add queues job unless limit are waiting.
func (m *mailbox) add(job func(), limit int) bool {
	m.mu.Lock()
	ok := !m.closed && len(m.jobs) < limit
	if ok {
		m.jobs = append(m.jobs, job)
	}
	m.mu.Unlock()
	m.Wake()
	return ok
}

// hold keeps the jobs waiting, while letters are taken.
func (m *mailbox) hold() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = true
}

// release lets the jobs that were held run, after first.
func (m *mailbox) release(first func()) {
	m.mu.Lock()
	m.jobs, m.held = slices.Insert(m.jobs, 0, first), false
	m.mu.Unlock()
	m.Wake()
}

// take empties the box, and reuses the slices that it gave out before. After last, the box takes nothing.
// It leaves the jobs there while they are held.
func (m *mailbox) take(letters []letter, jobs []func(), last bool) ([]letter, []func()) {
	clear(letters)
	clear(jobs)
	m.mu.Lock()
	defer m.mu.Unlock()
	letters, m.letters = m.letters, letters[:0]
	if jobs = jobs[:0]; !m.held {
		jobs, m.jobs = m.jobs, jobs
	}
	m.letterBytes, m.closed = 0, last
	return letters, jobs
}
