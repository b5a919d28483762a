package forward

import (
	"context"
	"errors"
	"sync"
	"time"
)

// assuredFor is well under the time for which a forwarder must be missed, before a standby takes over.
const assuredFor = time.Second

// tenure knows whether a forwarder may have been replaced unawares, while it was frozen or heard no node.
type tenure struct {
	mu        sync.Mutex
	heardAt   time.Time // when it last saw that it had no successor. Zero outside TakeTurns
	doubtEnds time.Time // the first answers after a break may have lain in a buffer since before it
}

func isStale(at, now time.Time) bool { return passed(at, now) >= assuredFor }

// begin is for the start of a job.
func (t *tenure) begin(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heardAt, t.doubtEnds = now, now
}

// renew says that some node answers, and knows of no successor.
func (t *tenure) renew(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isStale(t.heardAt, now) {
		t.doubtEnds = now.Add(assuredFor)
	}
	t.heardAt = now
}

func (t *tenure) isAssured(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.heardAt.IsZero() || !isStale(t.heardAt, now) && !now.Before(t.doubtEnds)
}

var errUnassured = errors.New("the cluster cannot say whether another forwarder has taken over, so the readings go back to it")

// AwaitTenure is for a Conn that is about to let items out, to a target that cannot cut off a replaced forwarder.
// They would come after the successor's, and a replay may have sent them already.
func AwaitTenure(ctx context.Context, items []*Item) error {
	if len(items) == 0 || items[0].from == nil || items[0].from.Post == nil {
		return nil
	}
	for began := time.Now(); !items[0].from.Post.tenure.isAssured(time.Now()); time.Sleep(reviewEvery) {
		if ctx.Err() != nil || time.Since(began) >= rereadWithin {
			return errUnassured
		}
	}
	return nil
}
