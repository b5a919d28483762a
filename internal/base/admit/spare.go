package admit

import (
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// Work is a kind that can wait. The kinds are listed in their order.
type Work uint8

const (
	// Rebuild sends or fetches what a replica lacks. It goes first, since data has too few copies meanwhile.
	Rebuild Work = iota
	// Index enters senders in the index, without which live reports are recovered less often.
	Index
	// Reader serves a consumer that is far behind. The stations' backlog comes next in the order. It needs no account,
	// since it takes all that is left, and the budget shrinks to make way for it.
	Reader
	// Packing compresses the feeds that were written plain in a hurry.
	Packing
	// SecondPass reads and searches unexplained reports again.
	SecondPass
	// Backup is any copy for an operator, such as an export.
	Backup
	// Fit renews the models of readings.
	Fit
	// Scrub looks for damage on the disk.
	Scrub
	// Works counts the kinds.
	Works
)

func (w Work) String() string {
	return [Works]string{"rebuild", "index", "reader", "packing", "second_pass", "backup", "fit", "scrub"}[w]
}

// The kinds that want time divide it by these weights. So an early one gets the most, and none gets nothing.
var weights = [Works]float64{Rebuild: 16, Index: 8, Reader: 4, Packing: 4, SecondPass: 2, Backup: 2, Fit: 1, Scrub: 1}

// The budget follows how long live work waits. The cores' use is no guide, since a node at half of its capacity uses most of them.
// It halves in each spareHalves while that wait is longer than usual, from what was really used, and otherwise grows by all the cores in spareReturns.
const (
	// usualWait, which is for a core, leaves the node far from the wait at which it would give up its stations and leaders.
	usualWait                 = timing.Late / 4
	spareHalves, spareReturns = 200 * time.Millisecond, 4 * time.Second
	// Nothing starves, since it always has leastSpare of the cores. Work is timed by the clock, with its
	// waits for a core or the disk, so at mostSpare it is not held up at all.
	leastSpare, mostSpare = 0.05, 4.0
	// While backlog waits, the budget is besideBacklog if a kind that goes before it has worked within wantedFor, and otherwise the least.
	besideBacklog, wantedFor = 0.5, time.Second
	// A kind saves what it does not use for savedFor, and one piece of work costs it at most dearestPiece.
	savedFor, dearestPiece = 20 * time.Millisecond, 2 * time.Second
)

// Spare is a node's one budget of time for work that can wait. Each kind has its own account, so a long piece of one holds up no other.
// The zero value is that of a calm node. It is safe for concurrent use.
type Spare struct {
	mu                  sync.Mutex
	updatedAt, earnedAt time.Duration
	wantedUntil         time.Duration // by a kind that goes before backlog
	cores               int
	withheld            float64 // of mostSpare
	used                float64 // of the cores, lately
	balance, spent      [Works]time.Duration
	spentSinceUpdate    time.Duration
}

// Book pays for work that has been done.
func (s *Spare) Book(now time.Duration, w Work, worked time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.earn(now)
	worked = min(worked, dearestPiece)
	if s.balance[w] -= worked; w <= Reader {
		s.wantedUntil = now + wantedFor
	}
	s.spent[w] += worked
	s.spentSinceUpdate += worked
}

// Wait returns 0 if a kind may work now, and otherwise the least time in which its debt can be paid.
func (s *Spare) Wait(now time.Duration, w Work) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.earn(now); s.balance[w] >= 0 {
		return 0
	}
	return time.Duration(float64(-s.balance[w])/s.income()) + 1
}

// Spent returns all the time that a kind has ever booked.
func (s *Spare) Spent(w Work) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent[w]
}

// income is in cores.
func (s *Spare) income() float64 { return (mostSpare - s.withheld) * float64(max(s.cores, 1)) }

// earn divides the income since its last call. What a full account cannot take goes to the others.
func (s *Spare) earn(now time.Duration) {
	pot, full := s.income()*float64(now-s.earnedAt), time.Duration(s.income()*float64(savedFor))
	s.earnedAt = max(s.earnedAt, now)
	for filled := true; filled && pot >= 1; {
		var wanting float64
		for w, balance := range s.balance {
			if s.balance[w] = min(balance, full); balance < full {
				wanting += weights[w]
			}
		}
		each := pot / wanting
		filled = false
		for w, balance := range s.balance {
			if balance < full {
				gain := min(each*weights[w], float64(full-balance))
				s.balance[w] += time.Duration(gain)
				pot, filled = pot-gain, filled || s.balance[w] == full
			}
		}
	}
}

// update takes whether live work waits longer than usual, and whether backlog waits. It returns the share of the cores that is granted from now on.
func (s *Spare) update(now time.Duration, crowded, backlog bool, cores int) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.earn(now)
	elapsed, share := min(now-s.updatedAt, spareHalves), mostSpare-s.withheld
	if elapsed <= 0 {
		return share
	}
	step := elapsed.Seconds() / spareHalves.Seconds()
	s.used += (s.spentSinceUpdate.Seconds()/elapsed.Seconds()/float64(max(cores, 1)) - s.used) * step
	if crowded {
		share = max(min(share, s.used)*(1-step/2), leastSpare)
	} else {
		share = min(share+elapsed.Seconds()/spareReturns.Seconds(), mostSpare)
	}
	if backlog && now < s.wantedUntil {
		share = min(share, besideBacklog)
	} else if backlog {
		share = leastSpare
	}
	s.updatedAt, s.spentSinceUpdate, s.cores, s.withheld = now, 0, cores, mostSpare-share
	return share
}
