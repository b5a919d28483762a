package client

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// dates sends all that waits, and returns when a node will take each report to have been heard.
func (r lotRig) dates() map[uint64]time.Time {
	dates := map[uint64]time.Time{}
	for b := (&batch{more: true}); b.more; {
		r.nextBatch(b, time.Now())
		for _, id := range b.ids {
			dates[id] = time.Now().Add(-time.Duration(b.trailer.WaitedMs) * time.Millisecond)
		}
	}
	return dates
}

// A shard withholds for good a reading that is dated before its meter's erasure.
func TestBacklogThatWasHeardAfterAnErasureIsDatedAfterIt(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		const ago = time.Hour
		erasure := time.Now().Add(-ago)
		r.offer(ago+time.Minute, 1)
		r.offer(ago-3*time.Second, 2)
		if !r.dates()[2].After(erasure) {
			r.t.Fatal("a report with a batch of its own is dated before the erasure")
		}

		r.offer(ago+time.Second, 3)
		r.offer(ago-3*time.Second, 4)
		date, sent := r.dates()[4]
		if !sent {
			r.t.Fatal("the report was not sent")
		}
		knownbug.Expect(r.t, "backlog-dated-before-an-erasure", func() error {
			if !date.After(erasure) {
				return fmt.Errorf("a report from 3 s after the erasure is dated %v before it", erasure.Sub(date))
			}
			return nil
		})
	})
}

// A shard delivers a reading that is dated after the erasure, if its meter has been registered again.
func TestBacklogThatWasHeardBeforeAnErasureIsDatedBeforeIt(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		const ago = time.Hour
		erasure := time.Now().Add(-ago)
		r.offer(ago-time.Second, 1)
		r.offer(ago+3*time.Second, 2)
		knownbug.Expect(r.t, "backlog-dated-before-an-erasure", func() error {
			if date := r.dates()[2]; date.After(erasure) {
				return fmt.Errorf("a report from 3 s before the erasure is dated %v after it", date.Sub(erasure))
			}
			return nil
		})
	})
}
