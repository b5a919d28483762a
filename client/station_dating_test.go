package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// dates sends all that waits, and returns when a node will take each report to have been heard.
func (r lotRig) dates() map[uint64]time.Time {
	dates := map[uint64]time.Time{}
	for b := (&batch{more: true}); b.more; {
		r.nextBatch(b, time.Now())
		var sent api.ReportBatch
		check(r.t, sent.UnmarshalVT(b.wire))
		date := time.Now().Add(-time.Duration(sent.WaitedMs) * time.Millisecond)
		for i, report := range sent.Reports {
			dates[report.Id] = date
			if i < len(sent.GapsMs) {
				date = date.Add(time.Duration(sent.GapsMs[i]) * time.Millisecond)
			}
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
		if !date.After(erasure) {
			r.t.Errorf("a report from 3 s after the erasure is dated %v before it", erasure.Sub(date))
		}
	})
}

// A shard delivers a reading that is dated after the erasure, if its meter has been registered again.
func TestBacklogThatWasHeardBeforeAnErasureIsDatedBeforeIt(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		const ago = time.Hour
		erasure := time.Now().Add(-ago)
		r.offer(ago-time.Second, 1)
		r.offer(ago+3*time.Second, 2)
		date, sent := r.dates()[2]
		if !sent {
			r.t.Fatal("the report was not sent")
		}
		if date.After(erasure) {
			r.t.Errorf("a report from 3 s before the erasure is dated %v after it", date.Sub(erasure))
		}
	})
}

func TestEachReportIsDatedToTheMillisecondHoweverOftenItIsSent(t *testing.T) {
	for seed := range uint64(200) {
		onLotRig(t, func(r lotRig) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(limits ...time.Duration) time.Duration {
				return time.Duration(1 + random.Int64N(int64(limits[random.IntN(len(limits))])))
			}
			age, spread := upTo(1, time.Second, 15*time.Second, 1000*time.Hour), upTo(2*time.Millisecond, 2*liveSpread, 2*backlogSpread)
			heard := map[uint64]time.Time{}
			for id := range 1 + random.Uint64N(250) {
				own := age + upTo(spread)
				heard[id] = time.Now().Add(-own)
				r.offer(own, id)
			}
			for round := 0; len(heard) > 0; round++ {
				if round == 1000 {
					r.t.Fatalf("seed %d: %d reports are never sent", seed, len(heard))
				}
				refusal := &api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 100}
				dates, receipt := r.dates(), &api.Receipt{Refused: []*api.Refusal{refusal}}
				for _, id := range slices.Sorted(maps.Keys(dates)) {
					if late := dates[id].Sub(heard[id]); late < 0 || late >= time.Millisecond {
						r.t.Fatalf("seed %d: report %d is dated %v late", seed, id, late)
					}
					if random.IntN(3) == 0 {
						refusal.Ids = append(refusal.Ids, id)
					} else {
						receipt.Acked = append(receipt.Acked, id)
						delete(heard, id)
					}
				}
				r.settle(r.link, receipt)
				time.Sleep(upTo(3 * time.Second))
			}
		})
	}
}

func TestReportsThatWereHeardTogetherTakeNoBytesForTheirTimes(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		r.offer(0, 1, 2, 3)
		var b batch
		if r.nextBatch(&b, time.Now()); len(b.ids) != 3 || len(b.trailer.GapsMs) > 0 {
			r.t.Errorf("it sent %v with the gaps %v", b.ids, b.trailer.GapsMs)
		}
	})
}
