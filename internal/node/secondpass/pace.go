package secondpass

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// searchKeepsUp reports whether the search would do its best for a report. One that is pressed cuts corners, or sheds it.
func (w *Worker) searchKeepsUp() bool {
	const usualWait = 50 * time.Millisecond
	return w.Level() < admit.Defer && w.Pool.Wait() < usualWait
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

// thrift spaces work that is as dear for a few keys as for many. Where keys come all day, it would otherwise never
// end. So that work takes a tenth of the time in the long run, and no wait follows a burst of up to half a minute.
type thrift struct{ dueAt time.Duration }

const (
	thriftParts, thriftSaves = 10, 5 * time.Minute
	// The longest waits. That between two sweeps leaves them most of a day's history.
	longestForKeys, longestForSweeps = 5 * time.Minute, 4 * time.Hour
)

func (t *thrift) spend(now, worked, longestWait time.Duration) {
	t.dueAt = min(max(t.dueAt, now)+thriftParts*worked, now+thriftSaves+longestWait)
}

func (t *thrift) allows(now time.Duration) bool { return t.dueAt <= now+thriftSaves }

// failures spaces the rounds that fail. The cause, such as an election, is usually over by the next. One that lasts, such as
// an absent replica, would have the same reports searched again and again, so those rounds soon take only a tenth of the time.
type failures struct{ factor time.Duration } // for the next

// after returns the pause that follows a round.
func (f *failures) after(err error, worked time.Duration) time.Duration {
	const longest = 5 * time.Minute
	if err == nil {
		f.factor = 0
		return lookEvery
	}
	pause := lookEvery + min(f.factor*max(worked, lookEvery), longest)
	f.factor = min(2*f.factor+1, thriftParts)
	return pause
}
