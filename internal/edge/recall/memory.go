// Package recall has a station's memory of the reports that a cluster has acknowledged. If that
// cluster loses every disk, the one that is restored from its backup asks for them again.
//
// Invariants:
//  1. Which reports are asked for depends only on the lost cluster's clocks, and never on the station's.
//  2. A report that has been asked for is not forgotten until it has been acknowledged again.
//  3. Reports age only while others are being acknowledged, so no outage outlasts them.
//  4. An answer says that it is incomplete, unless all that the station may have forgotten is older than what was asked for.
package recall

import (
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// For is how long a report is remembered, if the budget allows.
	For = time.Hour
	// longestLull is the most that one pause between acknowledgements counts towards that.
	longestLull = time.Minute
)

// Memory is one station's. It is safe for concurrent use.
type Memory struct {
	budget *Budget

	mu        sync.Mutex
	pages     []*page // in the order of their acknowledgement
	bytes     int64
	lastAck   time.Time
	servedFor time.Duration
	// forgot is the latest stamp of any report that it may lack, or nil while that is not known.
	forgot  *Stamp
	evicted bool // in this run
	loading bool // a Shelf has yet to give it what earlier runs left

	asked  *api.Recall // by the cluster that it now reports to, or nil
	answer answer
	left   int // reports that are owed
}

// answer is what a station has found, and done, for one restore.
type answer struct {
	Restore    uint64 `json:"restore,string"`
	Incomplete bool   `json:"incomplete"`
	WholeFromS uint32 `json:"whole_from_s"`
	sent       uint64
}

func (a answer) stored() answer {
	a.sent = 0
	return a
}

// NewMemory returns an empty one, which takes nothing until it is used.
func NewMemory(budget *Budget) *Memory {
	budget.members.Add(1)
	return &Memory{budget: budget}
}

// Close gives its share back to the budget.
func (m *Memory) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.budget.used.Add(-m.bytes)
	m.budget.members.Add(-1)
	m.pages, m.bytes, m.left = nil, 0, 0
}

// Remember copies a report that has just been acknowledged.
func (m *Memory) Remember(r Report, by Stamp, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.lastAck.IsZero() {
		m.servedFor += min(max(now.Sub(m.lastAck), 0), longestLull)
	}
	if m.lastAck = now; m.forgot == nil {
		m.forgot = new(by) // an earlier run may have had reports acknowledged until now
	}
	var p *page
	if n := len(m.pages); n > 0 {
		p = m.pages[n-1]
	}
	if p == nil || p.Restore != by.Restore || (p.ClockS == 0) != (by.ClockS == 0) || !p.fits(r) {
		p = &page{Stamp: by, firstID: r.ID, base: r.Heard, data: make([]byte, 0, pageBytes)}
		m.pages = append(m.pages, p)
		m.account(p, +1)
		defer m.trim()
	}
	p.ClockS, p.servedFor = max(p.ClockS, by.ClockS), m.servedFor
	p.add(r)
}

func (m *Memory) account(p *page, sign int64) {
	m.bytes += sign * int64(cap(p.data))
	m.budget.used.Add(sign * int64(cap(p.data)))
}

func (m *Memory) remove(at int) {
	m.account(m.pages[at], -1)
	if at == 0 { // as nearly always, and with no copying
		m.pages[0], m.pages = nil, m.pages[1:]
	} else {
		m.pages = slices.Delete(m.pages, at, at+1)
	}
}

// trim forgets the oldest pages that are not owed, but never the last.
func (m *Memory) trim() {
	for at := 0; at < len(m.pages)-1; {
		switch p := m.pages[at]; {
		case p.owed:
			at++
		case m.servedFor-p.servedFor <= For && !m.budget.exceededBy(m.bytes):
			return
		default:
			if m.remove(at); !p.beforeGap {
				m.forgot, m.evicted = new(m.forgot.orLater(p.Stamp)), true
			}
		}
	}
}

// orLater takes the stamp of later reports. Those of one cluster may come from a node whose clock is behind.
func (s *Stamp) orLater(next Stamp) Stamp {
	if s != nil && s.Restore == next.Restore && next.ClockS != 0 {
		next.ClockS = max(next.ClockS, s.ClockS)
	}
	return next
}

// isAskedFor reports whether the backup may lack a report with this stamp.
func (s Stamp) isAskedFor(by *api.Recall) bool {
	inBackup := s.Restore == by.GetBackupOf() && s.ClockS != 0 && s.ClockS < by.GetSinceS()
	return by != nil && s.Restore != by.Restore && !inBackup
}

// Ask takes what a node's first receipt asks for, which may be nil. It must come before that node's acknowledgements.
func (m *Memory) Ask(asked *api.Recall) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.asked = asked
	m.review()
}

// review finds what is owed. A page that has been begun stays so.
func (m *Memory) review() {
	m.left = 0
	for _, p := range m.pages {
		if p.owed = p.taken > 0 || p.isAskedFor(m.asked); p.owed {
			p.sealed, m.left = true, m.left+p.count-p.acknowledged
		}
	}
	if m.asked == nil || m.loading || m.answer.Restore == m.asked.Restore {
		return
	}
	last, next := m.answer, answer{Restore: m.asked.Restore}
	switch {
	case m.forgot == nil || m.forgot.Restore == next.Restore:
		next.Incomplete = true
	case last.Restore != 0 && last.Restore == m.asked.BackupOf && last.Restore != m.forgot.Restore && !last.Incomplete:
		// It has forgotten only what that cluster had from its own backup.
	case m.forgot.isAskedFor(m.asked):
		next.Incomplete, next.WholeFromS = true, m.forgot.ClockS
	}
	m.answer = next
}

// Owes reports whether any report has yet to be acknowledged again.
func (m *Memory) Owes() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.left > 0
}

// Answer returns how far it has got with what was asked, or nil if nothing was, or it cannot say yet.
func (m *Memory) Answer() *api.Resending {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.answer; m.asked != nil && !m.loading {
		return &api.Resending{Restore: a.Restore, Sent: a.sent, Left: uint64(m.left), Incomplete: a.Incomplete, WholeFromS: a.WholeFromS}
	}
	return nil
}

// Debt stands for a report that has been taken, until it is given to Settle.
type Debt struct{ page *page }

// Upcoming describes the owed reports that have yet to be taken. The first was heard at Next, and the others follow about Apart.
type Upcoming struct {
	Reports int
	Next    time.Time
	Apart   time.Duration
}

// Take offers the owed reports in order, until take declines one. It must copy their bytes, and not call the Memory.
func (m *Memory) Take(take func(Report, Debt) bool) (rest Upcoming) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pages {
		for p.owed && p.taken < p.count && rest.Reports == 0 {
			r, next := p.read(p.next)
			if !take(r, Debt{p}) {
				rest.Next, rest.Apart = r.Heard, p.apart()
				break
			}
			p.next, p.taken = next, p.taken+1
		}
		if p.owed {
			rest.Reports += p.count - p.taken
		}
	}
	return rest
}

// apart is the mean time between the page's reports.
func (p *page) apart() time.Duration {
	var last Report
	for at := 0; at < len(p.data); {
		last, at = p.read(at)
	}
	return max(last.Heard.Sub(p.base), 0) / time.Duration(max(p.count-1, 1))
}

// Settle says that a report needs no more sending.
func (m *Memory) Settle(d Debt) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.left, m.answer.sent = m.left-1, m.answer.sent+1
	if d.page.acknowledged++; d.page.acknowledged == d.page.count {
		m.remove(slices.Index(m.pages, d.page))
	}
}

// Rewind takes back all debts, for a station that has ended. The pages that it had begun are offered again whole.
func (m *Memory) Rewind() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pages {
		p.next, p.taken, p.acknowledged = 0, 0, 0
	}
	m.review()
}

// Suspended makes every report older by a time that the monotonic clock has missed.
func (m *Memory) Suspended(lasted time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pages {
		p.base = p.base.Add(-lasted)
	}
}

// QuietFor returns how long ago the last report was acknowledged, or 0 if this run has had none.
func (m *Memory) QuietFor(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lastAck.IsZero() {
		return 0
	}
	return now.Sub(m.lastAck)
}
