package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// These are one core's part of Fernmoor's cluster, which acknowledges 2.7 times what its stations hear.
const (
	rushPulse                  = 72 * time.Millisecond
	rushStations, rushPerPulse = 150, 1440
)

// rushStation is a real station without a socket.
type rushStation struct {
	*Station
	heard   []time.Time // by id
	receipt api.Receipt
	queued  int
	held    inviter
}

// rushNode admits by the real controller, and then acknowledges in order, at a fixed rate.
type rushNode struct {
	gauge admit.Gauge
	queue []rushReport
	acked uint64
}

type rushReport struct {
	from *rushStation
	id   uint64
}

func (n *rushNode) read(s *rushStation, shut bool) {
	for b := (&batch{more: true}); b.more; {
		if s.nextBatch(b, time.Now()); len(b.ids) == 0 {
			continue
		}
		refusal := &api.Refusal{Ids: append([]uint64(nil), b.ids...), Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 200}
		if shut {
			refusal.Reason, refusal.RetryAfterMs, refusal.Shard = api.RefusalReason_REFUSAL_REASON_RECOVERING, 1000, new(uint32(0))
			s.held[0] += uint32(len(b.ids))
		}
		if shut || !n.gauge.Allows(s.queued, rushStations, b.trailer.WaitedMs > api.BacklogAfterMs) {
			s.receipt.Refused = append(s.receipt.Refused, refusal)
			continue
		}
		n.gauge.Add(int64(len(b.ids)))
		for _, id := range b.ids {
			n.queue, s.queued = append(n.queue, rushReport{s, id}), s.queued+1
		}
	}
}

func (n *rushNode) acknowledge(now time.Duration) []rushReport {
	done := n.queue[:min(len(n.queue), rushPerPulse)]
	n.queue, n.acked = n.queue[len(done):], n.acked+uint64(len(done))
	for _, r := range done {
		r.from.receipt.Acked, r.from.queued = append(r.from.receipt.Acked, r.id), r.from.queued-1
	}
	n.gauge.Update(admit.Signals{Now: now, InFlight: len(n.queue), Waiting: len(n.queue), Acked: n.acked, Cores: 1})
	return done
}

// longestWaitAfterOpening is that of the reports heard in the 10 s after a cluster has been shut for some time.
func longestWaitAfterOpening(t *testing.T, shutFor time.Duration) (longest time.Duration) {
	var node rushNode
	stations := make([]*rushStation, rushStations)
	for i := range stations {
		stations[i] = &rushStation{Station: newStation(nil, StationOptions{}), held: make(inviter, 1)}
		stations[i].link = &link{watching: true}
	}
	start := time.Now()
	opened, owed := start.Add(shutFor), 0
	for onAir := true; onAir || owed > 0; onAir = time.Since(opened) < 10*time.Second {
		if time.Sleep(rushPulse); time.Since(opened) > time.Minute {
			t.Fatalf("%d reports were never acknowledged", owed)
		}
		for _, r := range node.acknowledge(time.Since(start)) {
			if owed--; r.from.heard[r.id].After(opened) {
				longest = max(longest, time.Since(r.from.heard[r.id]))
			}
		}
		for i, s := range stations {
			s.receipt.Invitations = s.held.invite(func(uint64) bool { return time.Now().After(opened) && node.gauge.Allows(0, rushStations, true) })
			s.settle(s.link, &s.receipt)
			s.receipt.Reset()
			for hears := [...]int{1, 1, 2, 2, 3, 12}[i%6]; onAir && hears > 0; hears-- {
				id := uint64(len(s.heard))
				s.heard, owed = append(s.heard, time.Now()), owed+1
				check(t, s.Offer(&api.Report{Id: id, Frame: []byte{byte(97 * id)}}, time.Time{}))
			}
			node.read(s, time.Now().Before(opened))
		}
	}
	return longest
}

func TestNewReportsAreNotHeldUpWhenAClusterOpens(t *testing.T) {
	const passingPeak = 1500 * time.Millisecond // for which a node lets reports queue
	synctest.Test(t, func(t *testing.T) {
		if wait := longestWaitAfterOpening(t, api.BacklogAfterMs*time.Millisecond); wait > passingPeak {
			t.Errorf("a report that was heard after the opening waited for %v", wait)
		}
	})
}

func TestLateReportsCatchUpBesideFreshOnes(t *testing.T) {
	const failover = 3 * time.Second
	for _, trip := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
		for _, perSecond := range []int{10, 170, 3000} {
			onLotRig(t, func(r lotRig) {
				r.liveThrottle.window = DefaultMaxPending // as after a calm
				var id uint64
				var inFlight []uint64
				for start := time.Now(); time.Since(start) < 3*failover; time.Sleep(trip) {
					r.settle(r.link, &api.Receipt{Acked: inFlight})
					for range perSecond * int(trip.Milliseconds()) / 1000 {
						id++
						r.offer(0, id)
					}
					inFlight = nil
					for b := (&batch{more: time.Since(start) >= failover}); b.more; inFlight = append(inFlight, b.ids...) {
						r.nextBatch(b, time.Now())
					}
					if p := r.late.head; p != nil && time.Since(p.heard) > failover+freshFor {
						r.t.Fatalf("at %d reports a second and a round trip of %v, one is unsent after %v", perSecond, trip, time.Since(p.heard))
					}
				}
			})
		}
	}
}

// backlogBesideWaitingShards returns how many old reports a busy station sends in the second 10 s for which some of 12 shards refuse its live ones.
// It is offered so many old ones in each 100 ms, of which oldWaiting in 12 are refused too, and do not count.
func backlogBesideWaitingShards(t *testing.T, creditBinds bool, waiting, oldPerTrip, oldWaiting uint64) (sent int) {
	const trip, perTrip, tripsToRefuse, trips, firstOld = 100 * time.Millisecond, 17, 15, 200, 1 << 30
	onLotRig(t, func(r lotRig) {
		var id uint64
		receipts, node := make([]api.Receipt, trips+tripsToRefuse), make(inviter, 12)
		for i := range trips {
			time.Sleep(trip)
			r.settle(r.link, &receipts[i])
			for range perTrip {
				id++
				r.offer(0, id)
			}
			for n := uint64(0); i >= trips/2 && n < oldPerTrip; n++ {
				r.offer(time.Hour, firstOld+uint64(i)*oldPerTrip+n)
			}
			refusals := &receipts[i+1]
			if i < tripsToRefuse || !creditBinds { // on a quiet node, few reports are in flight, and each waits for its refusal
				refusals = &receipts[i+tripsToRefuse]
			}
			for b := (&batch{more: true}); b.more; {
				r.nextBatch(b, time.Now())
				for _, id := range b.ids {
					if id >= firstOld && id%12 >= oldWaiting {
						sent++
					} else if id%12 < waiting {
						refusals.Refused = append(refusals.Refused, node.refuse(&api.Refusal{Reason: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, RetryAfterMs: 200}, id))
						continue
					}
					receipts[i+1].Acked = append(receipts[i+1].Acked, id)
				}
			}
		}
	})
	return sent
}

func TestBacklogMovesWhileSomeShardsWait(t *testing.T) {
	for _, waiting := range []uint64{2, 4, 6, 11} {
		for _, creditBinds := range []bool{true, false} {
			moves := func() error {
				if sent := backlogBesideWaitingShards(t, creditBinds, waiting, 1, 0); sent < 100 {
					return fmt.Errorf("beside %d waiting shards, %d of 100 old reports were sent", waiting, sent)
				}
				return nil
			}
			if waiting == 11 && !creditBinds {
				knownbug.Expect(t, "waiting-shards-slow-backlog", moves)
			} else if err := moves(); err != nil {
				t.Errorf("with a credit that binds %t: %v", creditBinds, err)
			}
		}
	}
}

func TestADeepBacklogDrainsWhileManyShardsWait(t *testing.T) {
	const perTrip = 24
	for _, waiting := range []uint64{4, 6, 8} {
		sound := int(100 * perTrip * (12 - waiting) / 12)
		sent := min(backlogBesideWaitingShards(t, true, waiting, perTrip, waiting), backlogBesideWaitingShards(t, false, waiting, perTrip, waiting))
		if sent < sound*9/10 {
			t.Errorf("beside %d waiting shards, %d of the others' %d old reports were sent", waiting, sent, sound)
		}
	}
}
