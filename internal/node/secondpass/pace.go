package secondpass

import (
	"context"
	"errors"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// searchKeepsUp reports whether the search would do its best for a report. One that is pressed cuts corners, or sheds it.
func (w *Worker) searchKeepsUp() bool {
	const usualWait, usualPassWait = 50 * time.Millisecond, time.Second
	return w.Level() < admit.Defer && w.Pool.Wait() < usualWait && w.Pool.PassWait() < usualPassWait
}

// awaitSearch reports whether this node's search can soon take some more reports, and returns when it can.
// So whoever offers them is held to its pace. It answers in time for their siblings on other nodes to meet them.
func (w *Worker) awaitSearch(ctx context.Context, reports int) bool {
	const patience = timing.SiblingsCome
	turn, taken := w.Spare.TakeWithin(ctx, admit.SecondPass, patience)
	if turn.End(); !taken {
		return false
	}
	wait, searched, booked := w.bookings.book(w.Process.Now(), w.Pool.SearchedAgain(), reports, w.Searchers, patience)
	w.Spare.Book(admit.SecondPass, searched)
	return booked && (wait == 0 || loop.Sleep(ctx, w.Process, wait)) && w.searchKeepsUp()
}

// bookings keeps the second passes to a part of the search's time, so that live copies do not queue behind them.
// A report's longer searches begin only after a wait for siblings, which is too late for their queue to give warning.
// So each report is booked beforehand, at what the last few thousand have cost.
type bookings struct {
	mu             sync.Mutex
	freeAt         time.Duration
	searched       time.Duration // as of the last call
	reports, spent float64       // lately
}

const (
	searchShare = 0.6
	// A report is taken to cost firstCost until firstReports have been searched, and always grouping more than its searches.
	firstCost, grouping      = 300 * time.Microsecond, 20 * time.Microsecond
	firstReports, remembered = 1 << 10, 1 << 14
)

// book takes all the time that the search has ever spent on second passes, and returns what is new of it.
func (b *bookings) book(now, searched time.Duration, reports, workers int, patience time.Duration) (wait, since time.Duration, booked bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	since, wait = searched-b.searched, max(0, b.freeAt-now)
	if b.searched, b.spent = searched, b.spent+float64(since); wait > patience {
		return 0, since, false
	}
	each := float64(grouping) + (b.spent+firstReports*float64(firstCost))/(b.reports+firstReports)
	b.freeAt = now + wait + time.Duration(each*float64(reports)/searchShare/float64(workers))
	if b.reports += float64(reports); b.reports > remembered {
		b.reports, b.spent = b.reports/2, b.spent/2
	}
	return wait, since, true
}

// thrift spaces work that is as dear for a few keys as for many. Where keys come all day, it would otherwise never end.
// So that work takes a tenth of the node's time in the long run. But no wait follows half a minute of it, or falls
// within three passes in a row, whatever they cost: keys that come together, yet not at once, are owed two or three.
type thrift struct {
	dueAt   time.Duration
	last    map[int]cost  // by shard
	dearest time.Duration // of the passes since nothing was due
}

// cost is the work of the rounds that have read a pass.
type cost struct {
	id     uint64
	worked time.Duration
}

const (
	thriftParts, thriftSaves, freePasses = 10, 5 * time.Minute, 3
	// The longest waits. That between two sweeps leaves them most of a day's history.
	longestForKeys, longestForSweeps = 5 * time.Minute, 4 * time.Hour
)

// spend takes the ID of the pass that a round has read in each shard.
func (t *thrift) spend(now, worked time.Duration, read map[int]uint64, longestWait time.Duration) {
	if t.dueAt <= now {
		t.dearest = 0
	}
	last := make(map[int]cost, len(read))
	for shard, id := range read {
		c := cost{id, worked}
		if t.last[shard].id == id {
			c.worked += t.last[shard].worked
		}
		last[shard], t.dearest = c, max(t.dearest, c.worked)
	}
	t.last, t.dueAt = last, min(max(t.dueAt, now)+thriftParts*worked, now+t.saves()+longestWait)
}

func (t *thrift) saves() time.Duration { return thriftSaves + (freePasses-1)*thriftParts*t.dearest }

func (t *thrift) allows(now time.Duration) bool { return t.dueAt <= now+t.saves() }

// failures spaces the rounds that fail. The cause, such as an election, is usually over by the next. One that lasts, such as
// an absent replica, would have the same reports searched again and again, so those rounds soon take only a tenth of the time.
type failures struct{ factor time.Duration } // for the next

// after returns the pause that follows a round. What it has waited already, as for a busy search, is part of that.
func (f *failures) after(err error, worked, waited time.Duration) time.Duration {
	const longest = 5 * time.Minute
	if err == nil {
		f.factor = 0
	}
	if err == nil || errors.Is(err, errBroken) { // the round before has been counted
		return 0
	}
	pause := min(max(f.factor*max(worked, lookEvery)-waited, 0), longest)
	f.factor = min(2*f.factor+1, thriftParts)
	return pause
}
