package client

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// asked returns the Backlog of the next message, if it has one.
func (r lotRig) asked() *api.Backlog {
	var b batch
	var sent api.ReportBatch
	r.nextBatch(&b, time.Now())
	check(r.t, sent.UnmarshalVT(b.wire))
	return sent.Backlog
}

func TestAStationWaitsForItsTurnOnlyWhileItsNodeGivesThem(t *testing.T) {
	onLotRig(t, func(r lotRig) {
		backlog := Backlog{Reports: 9, Next: time.Now().Add(-time.Hour), Apart: time.Second}
		r.SetBacklog(backlog)
		if _, paced := r.Turn(); paced || r.asked() != nil {
			t.Fatal("it waits for a node that gives no turns")
		}
		r.link.hello.GivesTurns = true
		if asked := r.asked(); asked.GetWaitedMs() != 3600e3 || asked.ApartUs != 1e6 || r.asked() != nil {
			t.Fatalf("it asked with %v, or twice", asked)
		}
		r.settle(r.link, &api.Receipt{Turn: &api.Turn{WaitedMs: 3599e3}})
		if upTo, paced := r.Turn(); !paced || upTo.Sub(backlog.Next) != time.Second {
			t.Fatalf("its turn ends at %v", upTo)
		}
		if time.Sleep(askEvery); r.asked() == nil {
			t.Fatal("it does not ask again")
		}
		time.Sleep(turnPatience)
		if _, paced := r.Turn(); paced {
			t.Error("it waits for a silent node")
		}
	})
}

// carryInTurns is carry for a node that gives turns, and takes 150 ms to store a report. It returns
// the longest queue on the link after the first 10 s of a minute, and how many reports were sent.
func (r lotRig) carryInTurns(kbit int, roundTrip time.Duration) (queue time.Duration, sent int) {
	const step, storing = 10 * time.Millisecond, 150 * time.Millisecond
	r.link.hello.GivesTurns, r.link.opened = true, time.Now().Add(-time.Second)
	var receipts []*api.Receipt
	var due []time.Time
	began, id := time.Now(), uint64(0)
	for free := began; time.Since(began) < time.Minute; time.Sleep(step) {
		for ; r.Pending() < backlogWindow && !r.link.turns.upTo.IsZero(); id++ {
			check(r.t, r.Offer(&api.Report{Id: id, Frame: make([]byte, 95)}, began.Add(-time.Hour)))
		}
		r.SetBacklog(Backlog{Reports: 1000, Next: began.Add(time.Duration(id) - time.Hour)})
		for b := (&batch{more: true}); b.more; {
			if r.nextBatch(b, time.Now()); len(b.wire) > 0 {
				var message api.ReportBatch
				check(r.t, message.UnmarshalVT(b.wire))
				free, sent = later(free, time.Now()).Add(time.Duration(8*len(b.wire))*time.Millisecond/time.Duration(kbit)), sent+len(b.ids)
				receipts = append(receipts, &api.Receipt{Acked: idsOf(&message), Turn: &api.Turn{ClockMs: message.Backlog.ClockMs + uint32(storing.Milliseconds())}})
				due = append(due, free.Add(roundTrip+storing))
			}
		}
		for ; len(due) > 0 && !due[0].After(time.Now()); receipts, due = receipts[1:], due[1:] {
			r.settle(r.link, receipts[0])
		}
		if time.Since(began) > 10*time.Second {
			queue = max(queue, time.Until(free))
		}
	}
	return queue, sent
}

func TestBacklogInTurnsLeavesAShortQueueOnAnyUplink(t *testing.T) {
	for _, link := range []struct {
		kbit      int
		roundTrip time.Duration
		perSecond int // at least
	}{{16, 100 * time.Millisecond, 15}, {128, 100 * time.Millisecond, 130}, {1000, 50 * time.Millisecond, 1000}, {10_000, 600 * time.Millisecond, 1100}} {
		onLotRig(t, func(r lotRig) {
			queue, sent := r.carryInTurns(link.kbit, link.roundTrip)
			leastQueue := leastWindow * 2 * 800 * time.Millisecond / time.Duration(link.kbit)
			if t.Log(link, queue, sent/60); queue > max(400*time.Millisecond, leastQueue) || sent/60 < link.perSecond {
				t.Errorf("at %d kbit/s it sent %d reports a second, behind a queue of %v", link.kbit, sent/60, queue)
			}
		})
	}
}
