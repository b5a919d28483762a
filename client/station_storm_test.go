package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

// inviter is a node's part in invitations, for some shards. A report's id chooses its shard.
type inviter []uint32

func (held inviter) refuse(r *api.Refusal, id uint64) *api.Refusal {
	if r.Ids = []uint64{id}; r.Reason != api.RefusalReason_REFUSAL_REASON_OVERLOADED {
		r.Shard = new(uint32(id % uint64(len(held))))
		held[*r.Shard]++
	}
	return r
}

// invite asks for a few reports of each shard that has room.
func (held inviter) invite(hasRoom func(shard uint64) bool) (invitations []*api.Invitation) {
	for shard, reports := range held {
		if reports = min(reports, 8); reports > 0 && hasRoom(uint64(shard)) {
			held[shard], invitations = held[shard]-reports, append(invitations, &api.Invitation{Shard: uint32(shard), Reports: reports})
		}
	}
	return invitations
}

// scripted drives a station by hand on a fake clock: 50 reports a second, and a
// round trip of 20 ms. It returns how often reports were sent, and when the
// last was acknowledged.
func scripted(t *testing.T, offerFor time.Duration, refuse func(since time.Duration, id uint64) *api.Refusal) (offered, sent int, drained time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := newStation(nil, StationOptions{})
		s.link = &link{watching: true}
		var b batch
		node := make(inviter, 48)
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
					receipt.Refused = append(receipt.Refused, node.refuse(r, id))
				}
			}
			receipt.Invitations = node.invite(func(shard uint64) bool { return refuse(drained, shard) == nil })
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
		if sent > offered*21/10 || drained > outage+2*time.Second {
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
	if sent > offered*12/10 {
		t.Error("too many resends")
	}
}

func TestAnIdleStationAsksUninvitedAndOffersAllAgainOnANewLink(t *testing.T) {
	onScene(t, func(s *scene) {
		s.acknowledge(1, 2)
		for id := range uint64(3) {
			check(s.t, s.Offer(&api.Report{Id: 2 + id, Frame: []byte{1}}, time.Time{}))
		}
		s.at(20)
		s.first.receipts <- &api.Receipt{Refused: []*api.Refusal{
			{Ids: []uint64{2, 3, 4}, Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 1500, Shard: new(uint32(0))},
		}}
		if early, asked := s.acknowledge(21, 1510), s.acknowledge(1510, 2000); len(early) > 0 || !slices.Equal(asked, []uint64{2}) {
			s.t.Errorf("it sent %v while the shard was full, and then %v", early, asked)
		}
		s.first.receipts <- &api.Receipt{Move: true}
		s.at(2010)
		second := s.join("second")
		if s.at(2011); s.inFlight(second) != 2 {
			s.t.Error("its reports wait for the first node's invitation")
		}
	})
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
