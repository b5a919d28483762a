package replica

import (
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

	mu          sync.Mutex
	letters     []letter
	letterBytes int
	jobs        []func()
	closed      bool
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

// take empties the box, and reuses the slices that it gave out before. After last, the box takes nothing.
func (m *mailbox) take(letters []letter, jobs []func(), last bool) ([]letter, []func()) {
	clear(letters)
	clear(jobs)
	m.mu.Lock()
	defer m.mu.Unlock()
	letters, m.letters = m.letters, letters[:0]
	jobs, m.jobs = m.jobs, jobs[:0]
	m.letterBytes, m.closed = 0, last
	return letters, jobs
}
