package simulation

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

// This file is the model of erasing a meter: that its records are withheld afterwards, and nobody else's.

// place is an offset in one of a shard's feeds.
type place struct {
	shard  uint32
	offset uint64
}

// erasures is what the operator has erased, and what the consumers have seen.
type erasures struct {
	// begun has the EUIs of every call so far.
	begun map[uint64]bool
	// readings and verdicts have the EUI that each record bears, or 0 if it names no meter or was first seen erased.
	readings, verdicts map[place]uint64
	// withheldFrom is when an erasure returned, for the verdicts that had been seen to name its meter before it began.
	withheldFrom map[place]time.Duration
	// lastAt is when each meter's last returned, on the calendar. running counts those that have yet to.
	lastAt  map[uint64]time.Duration
	running map[uint64]int
}

// erasure is one call, which began at some time on the calendar.
type erasure struct{ beganOn, returnedAt time.Duration }

// covers reports whether a meter's erasure may cover what was heard at some time on the calendar.
func (e *erasures) covers(eui uint64, heardOn time.Duration) bool {
	last, returned := e.lastAt[eui]
	return e.begun[eui] && (e.running[eui] > 0 || !returned || heardOn <= last)
}

func newErasures() erasures {
	return erasures{
		begun: map[uint64]bool{}, readings: map[place]uint64{}, verdicts: map[place]uint64{}, withheldFrom: map[place]time.Duration{},
		lastAt: map[uint64]time.Duration{}, running: map[uint64]int{},
	}
}

// erase covers each EUI that a meter may have been listed under. The meter may be imported again.
func (k *cohort) erase(some []*resident) {
	some = slices.DeleteFunc(slices.Clone(some[:min(len(some), k.about(1, 16))]), func(r *resident) bool { return r.row == nil && len(r.replaced) > 0 })
	if len(some) == 0 {
		return
	}
	request, covered := &api.RemoveMetersRequest{}, map[*transmission]int{}
	var current []*session
	for _, r := range some {
		current = append(current, r.session)
		request.DevEuis = append(request.DevEuis, r.eui, r.eui|mistyped)
		k.erasures.begun[r.eui], k.erasures.begun[r.eui|mistyped] = true, true
		k.tell(r.session, "erasure begins")
		k.postpone(r.session)
		for _, tx := range r.inOrder {
			if tx.copies > 0 && !tx.resent && (tx.judged == tx.copies || tx.allAcked()) { // so no copy is on its way
				covered[tx] = tx.copies
			}
		}
	}
	var verdicts []place
	for at, eui := range k.erasures.verdicts {
		if slices.Contains(request.DevEuis, eui) {
			verdicts = append(verdicts, at)
		}
	}
	for _, eui := range request.DevEuis {
		k.erasures.running[eui]++
	}
	beganOn := k.calendar()
	k.removeBy(some, func() {
		k.insistInOrder("EraseMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
			request.Ticket = ticket
			_, err := admin.EraseMeters(ctx, request)
			return err
		})
	})
	for _, eui := range request.DevEuis {
		k.erasures.lastAt[eui] = k.calendar()
		k.erasures.running[eui]--
	}
	for _, s := range current {
		s.erasures = append(s.erasures, erasure{beganOn, k.Now()})
	}
	for _, at := range verdicts {
		k.erasures.withheldFrom[at] = k.Now()
	}
	for _, s := range k.sessions {
		if !slices.Contains(request.DevEuis, s.eui) {
			continue
		}
		for _, tx := range s.inOrder {
			if tx.copies > 0 && covered[tx] == tx.copies {
				tx.withheldFrom = k.Now()
			}
			if tx.heardAt > 0 {
				k.forgo("its meter was erased", tx)
				k.history.Erased(tx.origin)
			}
		}
	}
	k.pry(request.DevEuis)
}

// excuseIfBackdated takes a report that a station sends with some wait, which may be that of an older one in its batch.
// It is erased with its meter if that wait truly reaches back to one of that meter's erasures.
func (c *cluster) excuseIfBackdated(o *offer) {
	if tx := o.of; tx != nil && c.erasures.covers(tx.eui, o.datedOn) {
		c.forgo("it was dated before its meter's erasure", tx)
		c.history.Erased(tx.origin)
	}
}

// pry asks every holder for the first reading of some erased meters. It waits even for one that is paused.
func (c *cluster) pry(euis []uint64) {
	var places []place
	for at, eui := range c.erasures.readings {
		if slices.Contains(euis, eui) {
			places = append(places, at)
		}
	}
	if len(places) == 0 {
		return
	}
	at := slices.MinFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.shard, b.shard)) })
	request := &api.ReadRequest{Cursors: []*api.Cursor{{Shard: at.shard, Offset: at.offset}}, FollowsSplits: true}
	for _, node := range c.topology().Shards[at.shard].Nodes {
		c.clients.Go(func() {
			_ = c.stream(node, api.Feed_ReadReadings_FullMethodName, request, patience, func(stream *call) (bool, error) {
				var batch api.ReadingBatch
				err := stream.RecvMsg(&batch)
				c.history.Reader("pry").Readings(c.wall(), c.review(&batch, stream.began))
				return len(batch.Readings) == 0, err
			}) // a node may refuse
		})
	}
}

// reviewPlace checks that only an erased meter's record is withheld. It reports whether nobody has seen the place before.
func (c *cluster) reviewPlace(seen map[place]uint64, at place, eui uint64, erased bool) (first bool) {
	before, known := seen[at]
	if erased && (len(c.erasures.begun) == 0 || before != 0 && !c.erasures.begun[before]) {
		c.fail("lost: shard %d withholds offset %d, of meter %016x, which was never erased", at.shard, at.offset, before)
	}
	if !known {
		seen[at] = eui
	}
	return !known
}

// withheld reports whether no call that began at some time may give the reading of a counter.
func (c *cluster) withheld(s *session, fcnt uint32, askedAt time.Duration) bool {
	rivals := s.sent[fcnt]
	return len(rivals) > 0 && !slices.ContainsFunc(rivals, func(tx *transmission) bool {
		stored := tx.withheldFrom > 0 && tx.withheldFrom <= askedAt
		givenFrom := max(askedAt, tx.firstSentAt) // however old the stream is, it cannot have had the reading before that
		return !stored && !slices.ContainsFunc(s.erasures, func(e erasure) bool { return e.returnedAt <= givenFrom && c.datedBefore(tx, e.beganOn) })
	})
}

func (tx *transmission) allAcked() bool {
	return len(tx.offers) == tx.copies && !slices.ContainsFunc(tx.offers, func(o *offer) bool { return !o.acked })
}

// datedBefore reports whether every copy that a node can have had so far bears an earlier time, by any node's clock.
func (c *cluster) datedBefore(tx *transmission, on time.Duration) bool {
	const rounding = 2 * ms
	return len(tx.offers) > 0 && !slices.ContainsFunc(tx.offers, func(o *offer) bool {
		return o.guessed || o.latestDate(c.calendar())+2*c.worstSkew+rounding >= on
	})
}

func TestAnErasureTakesTheReportsThatAreOnTheirWay(t *testing.T) { eraseAheadOfReports(t, 0) }

func TestOneFastClockSparesNoErasedReport(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Second, 13 * time.Minute} {
		t.Run(ahead.String(), func(t *testing.T) { eraseAheadOfReports(t, ahead) })
	}
}

// The stations keep frames from before each erasure until its meter is registered again, and some are sent twice.
func eraseAheadOfReports(t *testing.T, oneClockAhead time.Duration) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync, s.rate, s.clocksAgree = 3, 2, ms, 5, true }, func(c *cluster) {
		if excused := c.worstSkew; oneClockAhead > 0 {
			c.anyMachine().stepClock(oneClockAhead)
			c.worstSkew = excused
			c.wait(time.Second)
		}
		for round := range 8 {
			k := c.newCohort(6)
			c.do("a meter that returns", func() {
				k.importRightly(k.residents)
				k.sendOne(k.residents[0].session, false, 0)
				loop.Sleep(c.ctx, c.clients, 2*ms)
				for _, s := range c.stations {
					for _, o := range s.waiting {
						o.notBefore = c.Now() + c.upTo(8*time.Second)
					}
				}
				if loop.Sleep(c.ctx, c.clients, 200*ms); round%4 == 3 {
					c.anyMachine().life.Pause(2 * time.Second)
				}
				k.erase(k.residents[:1])
				k.importRightly(k.residents)
				loop.Sleep(c.ctx, c.clients, 3*time.Second)
			})
		}
	})
}

// A follower learns of an erasure later than its leader, and much later if it is paused.
func TestNoReplicaGivesAnErasedReading(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync, s.rate = 3, 2, ms, 15 }, func(c *cluster) {
		c.latency = ms / 5
		for round := range 20 {
			k := c.newCohort(6)
			c.do("a reading", func() {
				k.importRightly(k.residents)
				k.sendOne(k.residents[0].session, false, 0)
				loop.Sleep(c.ctx, c.clients, 300*ms+c.upTo(c.pulse))
			})
			if round == 19 {
				c.other(c.leader()).life.Pause(8 * time.Second)
			}
			c.do("an erasure", func() { k.erase(k.residents) })
		}
	})
}

// An erasure does not wait for a node that is cut off, which is then only a few entries behind.
func TestNoReplicaGivesAnErasedReadingAsItReturns(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync, s.rate = 3, 2, ms, 1 }, func(c *cluster) {
		c.latency = 10 * ms
		k, away := c.newCohort(6), c.other(c.leader())
		k.damaged = 0
		c.do("a reading", func() {
			k.importRightly(k.residents)
			k.sendOne(k.residents[0].session, false, 0)
			loop.Sleep(c.ctx, c.clients, 2*time.Second)
		})
		c.isolate(away, true, true)
		c.wait(2 * time.Second)
		c.do("an erasure", func() { k.erase(k.residents) })
		c.heal()
		c.do("readers", func() {
			for range 300 {
				c.pry([]uint64{k.residents[0].eui})
				loop.Sleep(c.ctx, c.clients, 5*ms)
			}
		})
	})
}

func TestNoWrongClockWidensAnErasure(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync, s.rate = 3, 2, ms, 1 }, func(c *cluster) {
		for i, m := range c.active() {
			m.stepClock(time.Duration(i)*5*time.Second - m.skew)
		}
		c.wait(time.Second)
		for range 8 {
			k := c.newCohort(6)
			k.damaged = 0
			c.do("a meter that returns", func() {
				k.importRightly(k.residents)
				k.erase(k.residents[:1])
				k.importRightly(k.residents)
				k.sendOne(k.residents[0].session, false, 0)
				loop.Sleep(c.ctx, c.clients, time.Second)
			})
		}
	})
}
