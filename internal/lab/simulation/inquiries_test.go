package simulation

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// What the operator asks is checked against what the consumers have received.

// ask is insist for a call that the cluster may answer with NotFound. It then returns nil.
func ask[Request, Response any](c *cluster, what string, call func(api.AdminClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request) (response *Response) {
	c.see("operator: calls " + what)
	c.insist(what, func(ctx context.Context, ch channel) (err error) {
		if response, err = call(api.NewAdminClient(ch), ctx, request); status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
	return response
}

// lookUp requires the cluster to know what the operator last told it, and every counter that has been delivered.
func (k *cohort) lookUp(some []*resident) {
	for _, r := range some[:min(len(some), 3)] {
		var next uint32
		for _, tx := range r.inOrder {
			if tx.delivered {
				next = max(next, tx.fcnt+1)
			}
		}
		askedAt := k.calendar()
		sessions := ask(k.cluster, "GetMeter", api.AdminClient.GetMeter, &api.GetMeterRequest{DevEui: r.eui}).GetSessions()
		at := slices.IndexFunc(sessions, func(s *api.SessionInfo) bool {
			return s.Session == r.id && s.State != api.SessionState_SESSION_STATE_ENDED
		})
		switch {
		case r.row == nil && at >= 0:
			k.fail("meter %016x is not imported, and has the session %v", r.eui, sessions[at])
		case r.listedRightly() && (at < 0 || sessions[at].NextFcnt < next || sessions[at].Fport != r.row.Fport):
			k.fail("meter %016x is imported and has delivered the counters before %d, but its sessions are %v", r.eui, next, sessions)
		}
		for _, old := range r.replaced {
			over := old.row == nil || old.supersededAt > 0 && !old.mayBeHeard && askedAt-old.supersededAt > graceFor+clockSlack+k.replicas.behind
			if slices.ContainsFunc(sessions, func(s *api.SessionInfo) bool {
				return s.Session == old.id && (over && s.State != api.SessionState_SESSION_STATE_ENDED || old.supersededAt > 0 && s.State == api.SessionState_SESSION_STATE_CURRENT)
			}) {
				k.fail("session %016x of meter %016x has been replaced or removed, but its sessions are %v", old.id, r.eui, sessions)
			}
			if slices.ContainsFunc(sessions, func(s *api.SessionInfo) bool {
				return s.Session == old.id && s.State != api.SessionState_SESSION_STATE_ENDED
			}) {
				old.seenLiveAt = max(old.seenLiveAt, askedAt-k.replicas.behind)
			}
		}
	}
}

// checkGraces waits for the end of a run, since at a look-up a session's last reading may not have reached a consumer.
func (c *cluster) checkGraces() {
	for _, s := range c.sessions {
		if s.supersededAt > 0 && s.seenLiveAt > s.endsBy() {
			c.fail("session %016x of meter %016x was replaced at %v and had its last reading by %v, but had not ended at %v", s.id, s.eui, s.supersededAt, s.lastReadingAt, s.seenLiveAt)
		}
	}
}

// correct requires the true payload of each reading that a wrong AppSKey has garbled, once the key is right.
func (k *cohort) correct(some []*resident) {
	for _, r := range some {
		if !r.listedRightly() {
			continue
		}
		for _, g := range r.garbled[:min(len(r.garbled), 3)] {
			found := ask(k.cluster, "CorrectReadings", api.AdminClient.CorrectReadings, &api.CorrectReadingsRequest{Shard: g.shard, Readings: []*api.Reading{g.reading}})
			if right := found.GetReadings(); len(right) != 1 || !right[0].Correction || !bytes.Equal(right[0].Payload, g.payload) {
				k.fail("counter %d of meter %016x is corrected to %v, and not %x", g.reading.Fcnt, r.eui, found, g.payload)
			}
		}
		r.garbled = nil
	}
}

// inquire is for the end of a run.
func (c *cluster) inquire() {
	c.checkGraces()
	if c.nextFault == nil || c.lodgers || c.replicas.forked {
		return
	}
	c.checkAccounts()
	if c.hasAllRetained() && c.lastOfFleet != nil {
		c.explain(c.lastOfFleet)
	}
}

func (c *cluster) checkAccounts() {
	asked := c.Now()
	before := c.history.Progress().Delivered
	accounts := ask(c, "GetAccounts", api.AdminClient.GetAccounts, &api.AccountsRequest{})
	passed := c.passedCounters()
	var sum api.Tally
	for _, day := range accounts.GetDays() {
		sum.Delivered, sum.Lost = sum.Delivered+day.Tally.Delivered, sum.Lost+day.Tally.Lost
	}
	c.clients.Wait(c.ctx, nil, time.Second) // for a reading that came meanwhile to reach a consumer
	if most := c.history.Progress().Delivered + int64(c.seen[readingErased]); int64(sum.Delivered) < before || int64(sum.Delivered) > most {
		c.fail("at %v the accounts have %d readings, and from %d to %d were delivered", asked, sum.Delivered, before, most)
	}
	if missed := passed - uint64(before); sum.Lost > missed {
		c.fail("the accounts call %d readings lost, and the meters have passed only %d counters that have none", sum.Lost, missed)
	}
}

// passedCounters counts those that meters have sent or skipped.
func (c *cluster) passedCounters() uint64 {
	passed := c.fleetFrames
	for _, s := range c.sessions {
		lowest := s.first
		for _, tx := range s.inOrder { // a meter may have counted again from below its first
			lowest = min(lowest, uint64(tx.fcnt))
		}
		passed += (s.top - lowest) * (1 + s.removals) // below the fourth level, a new row may count a gap again
	}
	return passed
}

// explain requires the history of a fleet's meter to have a reading that a consumer has received.
func (c *cluster) explain(r *api.Reading) {
	has := func(all []*api.Reading) bool {
		return slices.ContainsFunc(all, func(other *api.Reading) bool {
			return other.Offset == r.Offset && bytes.Equal(other.Payload, r.Payload)
		})
	}
	if e := ask(c, "Explain", api.AdminClient.Explain, &api.ExplainRequest{DevEui: r.DevEui, Fcnt: r.Fcnt, Session: r.Session}); e.GetComplete() && !has(e.Readings) {
		c.fail("the explanation of counter %d of meter %016x lacks its reading: %v", r.Fcnt, r.DevEui, e)
	}
	if h := ask(c, "GetMeterHistory", api.AdminClient.GetMeterHistory, &api.MeterHistoryRequest{DevEui: r.DevEui}); h.GetComplete() && !has(h.Readings) {
		c.fail("the history of meter %016x lacks the reading of counter %d", r.DevEui, r.Fcnt)
	}
}

// The others elect a leader, which takes the right key, before the old one has noticed that it is cut off.
func TestNoFormerLeaderCorrectsWithAnOldKey(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.usualSync = 3, 1, ms }, func(c *cluster) {
		k := c.newCohort(6)
		r := k.residents[0]
		r.Version = 1
		c.do("a garbled reading", func() {
			k.put(k.residents, func(row *api.Meter) { row.AppSKey = k.randomBytes(16) })
			k.damaged = 0
			k.sendOne(r.session, false, 0)
		})
		c.await("its delivery", patience, func() bool { return len(r.garbled) > 0 })
		former, g := c.leader(), r.garbled[0]
		other := c.other(former)
		c.isolate(former, true, true)
		c.await("another leader", patience, func() bool {
			leader := c.statusOf(other).Replicas[0].Leader
			return leader != 0 && leader != former.id
		})
		c.do("the correction", func() {
			row := listing(r.eui, r.Session)
			c.beforePut(r.session, row, false)
			ticket := &commandpb.Ticket{Clocks: map[uint32]uint64{}} // GetTicket would wait until the former leader knows better
			for _, m := range c.machines {
				if m != former {
					clock, err := peerpb.NewPeerClient(channel{c.clients, m.id, operator}).GetClock(c.ctx, &api.GetTicketRequest{})
					c.check(err)
					ticket.Clocks[m.id] = clock.Now
				}
			}
			_, err := api.NewAdminClient(channel{c.clients, other.id, operator}).PutMeters(c.ctx, &api.PutMetersRequest{Meters: []*api.Meter{row}, Ticket: commandpb.Encode(ticket)})
			c.check(err)
			found, err := api.NewAdminClient(channel{c.clients, former.id, operator}).CorrectReadings(c.ctx, &api.CorrectReadingsRequest{Readings: []*api.Reading{g.reading}})
			if err == nil && len(found.Readings) == 0 {
				c.fail("node %d finds nothing to correct", former.id)
			}
		})
	})
}

// Few random runs leap over two graces.
func TestAReplacedSessionEndsOnceItIsNoLongerHeard(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		k := c.newCohort(6)
		old := k.residents[0].session
		c.do("a join, and a frame that it overtakes", func() {
			k.damaged = 0
			k.importRightly(k.residents)
			k.sendOne(old, true, 0)
			k.rekey(k.residents)
			k.importRightly(k.residents)
			k.emptySpool(1)
		})
		c.await("its delivery", patience, func() bool { return old.lastReadingAt > 0 })
		for range 2 {
			c.leap(graceFor + time.Hour)
			c.wait(5 * time.Second)
		}
		c.do("a look-up", func() { k.lookUp(k.residents) })
	})
}
