package forward

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// A transaction takes between these numbers of readings: more after a quick one, and fewer after a slow one.
	leastCommit, mostCommit = 256, 16384
	quickCommit, slowCommit = 3 * time.Second, 8 * time.Second
	// A large transaction that fails may have met a timeout of the store's own. The next ones are half as large, for smallerFor.
	smallerFor = time.Minute
	// StorePatience ends a wait on a store that has vanished without a reset. Since the
	// store may be merely slow, each such wait is longer than the last, up to mostPatience.
	StorePatience = 30 * time.Second
	mostPatience  = 4 * time.Minute
)

// ErrTimedOut marks a failure of Commit that was a timeout of the store's own, which fewer readings may meet.
var ErrTimedOut = errors.New("the store's own time limit ended a transaction")

// budget is how many readings a store's next transaction takes, and how long it may last.
type budget struct {
	readings     int
	smallerUntil time.Time
	// The link to the cluster may be too slow to check so many readings, and each further try drops all that was read ahead.
	// That says nothing of the store, so the limit returns after leastUntil, however long its transactions take.
	leastUntil time.Time
	patience   time.Duration
}

func newBudget() budget { return budget{readings: 8 * leastCommit, patience: StorePatience} }

func (b *budget) limit() int {
	if time.Now().Before(b.leastUntil) {
		return min(b.readings, leastCommit)
	}
	return b.readings
}

func (b *budget) waitLonger() { b.patience = min(2*b.patience, mostPatience) }

// PatienceOf returns how long the caller of Store.Open waits for each step, so that a store's own timeouts can keep up.
func PatienceOf(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(StorePatience, time.Until(deadline).Round(time.Second))
}

// note takes the outcome of a transaction.
func (b *budget) note(last []*api.ReadingBatch, took time.Duration, failure error) {
	size, next := sizeOf(last), nextCommit(b.readings, last, took)
	if took >= b.patience && size < 2*leastCommit {
		b.waitLonger()
	} else if failure == nil && size > 0 && took < quickCommit {
		b.patience = StorePatience
	}
	switch half := b.readings / 2; {
	case errors.Is(failure, ErrTimedOut) && size > 0:
		next, b.smallerUntil = max(1, min(next, half, size/2)), time.Now().Add(smallerFor)
	case errors.Is(failure, errUnchecked):
		next, b.leastUntil = b.readings, time.Now().Add(smallerFor)
	case failure != nil && size > half:
		next, b.smallerUntil = min(next, b.readings, max(half, leastCommit)), time.Now().Add(smallerFor)
	case failure != nil, time.Now().Before(b.smallerUntil):
		next = min(next, b.readings)
	}
	b.readings = next
}

func sizeOf(batches []*api.ReadingBatch) (readings int) {
	for _, b := range batches {
		readings += len(b.Readings)
	}
	return readings
}

// nextCommit returns the limit on a transaction's readings. With a fixed one, a slow store would time out on each transaction of a backlog.
func nextCommit(limit int, last []*api.ReadingBatch, took time.Duration) int {
	switch readings := sizeOf(last); {
	case took > slowCommit:
		return min(limit, max(leastCommit, int(time.Duration(readings)*quickCommit/took)))
	case took < quickCommit && readings >= limit:
		return min(2*limit, mostCommit)
	}
	return limit
}
