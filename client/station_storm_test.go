package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

// scripted drives a station by hand on a fake clock: 50 reports a second, and a
// round trip of 20 ms. It returns how often reports were sent, and when the
// last was acknowledged.
func scripted(t *testing.T, offerFor time.Duration, refuse func(since time.Duration, id uint64) *api.Refusal) (offered, sent int, drained time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(nil, StationOptions{})
		s.link = &link{watching: true}
		var b batch
		for start := time.Now(); drained < offerFor || s.Pending() > 0; drained = time.Since(start) {
			if drained < offerFor {
				check(t, s.Offer(&api.Report{Id: uint64(offered), Frame: []byte{1}}, time.Time{}))
				offered++
			}
			var ids []uint64
			for b.more = true; b.more; ids = append(ids, b.ids...) {
				s.nextBatch(&b, time.Now())
			}
			time.Sleep(20 * time.Millisecond)
			var receipt api.Receipt
			for _, id := range ids {
				if r := refuse(drained, id); r == nil {
					receipt.Acked = append(receipt.Acked, id)
				} else {
					r.Ids = []uint64{id}
					receipt.Refused = append(receipt.Refused, r)
				}
			}
			sent += len(ids)
			s.settle(s.link, &receipt)
		}
	})
	t.Logf("%d reports were sent %.1f times each, and drained after %v", offered, float64(sent)/float64(offered), drained)
	return offered, sent, drained
}

func TestAnOutageCausesNoRetryStormAndEndsPromptly(t *testing.T) {
	const outage = 110 * time.Second
	for _, refusal := range []*api.Refusal{
		{Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 100},
		{Reason: api.RefusalReason_REFUSAL_REASON_DISK_FULL, RetryAfterMs: 1000},
	} {
		offered, sent, drained := scripted(t, outage, func(since time.Duration, _ uint64) *api.Refusal {
			if since >= outage {
				return nil
			}
			return &api.Refusal{Reason: refusal.Reason, RetryAfterMs: refusal.RetryAfterMs}
		})
		if sent > 35*offered || drained > outage+2*time.Second {
			t.Errorf("%v: too many resends, or too slow a return", refusal.Reason)
		}
	}
}

// Shards elect their leaders one by one, and the station may have nothing new to send.
func TestReportsFollowAnUnevenReturnPromptly(t *testing.T) {
	const shards = 48
	for _, outage := range []time.Duration{12 * time.Second, 40 * time.Second} {
		for _, spread := range []time.Duration{0, 300 * time.Millisecond, time.Second, 3 * time.Second} {
			for _, offerFor := range []time.Duration{outage / 2, outage, outage + spread} {
				_, _, drained := scripted(t, offerFor, func(since time.Duration, id uint64) *api.Refusal {
					if since >= outage+spread*time.Duration(id%shards+1)/shards {
						return nil
					}
					return &api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 100}
				})
				if late := drained - outage - spread; late > 2*time.Second {
					t.Errorf("down for %v and back over %v, offering for %v: drained %v after the last shard", outage, spread, offerFor, late)
				}
			}
		}
	}
}

func TestOneDeadShardAmongPassingTroublesCausesNoRetryStorm(t *testing.T) {
	const outage = 110 * time.Second
	offered, sent, _ := scripted(t, outage, func(since time.Duration, id uint64) *api.Refusal {
		if since < outage && (id%48 == 0 || since%time.Second < 100*time.Millisecond) {
			return &api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 100}
		}
		return nil
	})
	if sent > 4*offered {
		t.Error("too many resends")
	}
}

func TestAnOverloadedNodeIsKeptBusyAndNotSwamped(t *testing.T) {
	const capacity = 17 // a second: a third of what is offered
	taken := 0
	offered, sent, drained := scripted(t, time.Minute, func(since time.Duration, _ uint64) *api.Refusal {
		if taken < int(since.Seconds()*capacity) {
			taken++
			return nil
		}
		return &api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 200}
	})
	if sent > 5*offered || drained.Seconds() > 1.05*float64(offered)/capacity {
		t.Error("too many resends, or the node stood idle")
	}
}

func TestUnderALastingOverloadWhatGetsThroughIsFresh(t *testing.T) {
	const capacity = 35 // a second, of 50
	taken, stale := 0, 0
	scripted(t, time.Minute, func(since time.Duration, id uint64) *api.Refusal {
		if taken >= int(since.Seconds()*capacity) {
			return &api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 200}
		}
		taken++
		if since < time.Minute && since-time.Duration(id)*20*time.Millisecond > 1500*time.Millisecond {
			stale++
		}
		return nil
	})
	if stale > 60*capacity/10 {
		t.Errorf("%d of the first minute's %d acknowledgements were for stale reports", stale, 60*capacity)
	}
}

func TestStationsThatLackRoomSendTheSameTransmissions(t *testing.T) {
	frames, random := make([][]byte, 5*firstWindow), rand.NewChaCha8([32]byte{})
	for i := range frames {
		frames[i] = make([]byte, 55)
		_, _ = random.Read(frames[i]) // it never fails
	}
	sentOf := func(order []int) (ids []uint64) {
		synctest.Test(t, func(t *testing.T) {
			s := newStation(nil, StationOptions{})
			s.link = &link{watching: true}
			for _, i := range order {
				check(t, s.Offer(&api.Report{Id: uint64(i), Frame: frames[i]}, time.Time{}))
				time.Sleep(time.Millisecond)
			}
			for b := (&batch{more: true}); b.more; ids = append(ids, b.ids...) {
				s.nextBatch(b, time.Now())
			}
		})
		return ids
	}
	one, other := sentOf(rand.New(random).Perm(len(frames))), sentOf(rand.New(random).Perm(len(frames)))
	shared := slices.DeleteFunc(slices.Clone(one), func(id uint64) bool { return !slices.Contains(other, id) })
	if len(one) != firstWindow || len(shared) < firstWindow*9/10 {
		t.Errorf("of the %d that one station sent, the other sent %d", len(one), len(shared))
	}
}
