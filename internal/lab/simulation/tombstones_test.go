package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/leader"
)

const lodgerReturns = "meter: is added again"

// lodger is a session that is removed and added again, always with counter 0.
type lodger struct {
	meter
	// replay has a station hear its last frame again.
	replay func()
}

func (c *cluster) hastenSweeps() {
	c.lodgers, c.sweeping = true, leader.Sweeping{After: 300 * ms, Sweep: 300 * ms, ArchiveAt: 1 + c.Uint32N(4), Spare: 1}
}

// insistInOrder repeats a call on meters under fresh tickets, so that no try can undo a later call.
func (c *cluster) insistInOrder(what string, call func(context.Context, api.AdminClient, []byte) error) {
	c.insist(what, func(ctx context.Context, ch channel) error {
		admin := api.NewAdminClient(ch)
		ticket, err := admin.GetTicket(ctx, &api.GetTicketRequest{})
		if err == nil {
			err = call(ctx, admin, ticket.Ticket)
		}
		if status.Code(err) == codes.Aborted {
			return status.Error(codes.Unavailable, err.Error())
		}
		return err
	})
}

// comeAndGo keeps adding sessions, new and old, and removing them once they have delivered. An old
// one must go on from its last counter, and its last frame is heard again.
func (c *cluster) comeAndGo() {
	const atOnce, until = 4, 45 * time.Second
	var gone []*lodger
	for round := uint64(0); c.Now() < until; round++ {
		var lodgers []*lodger
		put, remove := &api.PutMetersRequest{}, &api.RemoveMetersRequest{}
		for i := range uint64(atOnce) {
			l := &lodger{meter: meter{eui: 1<<32 + round*atOnce + i, session: c.newSession()}}
			l.session.Profile = frame.Lean
			if len(gone) > 0 && c.chance(0.7) {
				at := []int{c.IntN(len(gone)), len(gone) - 1}[c.IntN(2)] // the last is being buried about now
				l = gone[at]
				gone = slices.Delete(gone, at, at+1)
				c.see(lodgerReturns)
			}
			lodgers, put.Meters, remove.DevEuis = append(lodgers, l), append(put.Meters, l.listing()), append(remove.DevEuis, l.eui)
		}
		c.putMeters(put)
		for _, l := range lodgers {
			if l.replay != nil {
				if next := c.nextCounter(l); next != l.fcnt {
					c.fail("meter %x came back at counter %d, and had used those under %d", l.eui, next, l.fcnt)
				}
				l.replay()
			}
			c.sendClean(l)
		}
		for _, l := range lodgers {
			for c.nextCounter(l) != l.fcnt && c.ctx.Err() == nil {
				loop.Sleep(c.ctx, c.clients, 100*ms)
			}
		}
		c.removeMeters(remove)
		gone = append(gone, lodgers...)
		if !loop.Sleep(c.ctx, c.clients, c.upTo(700*ms)) {
			return
		}
	}
}

func (c *cluster) sendClean(l *lodger) {
	tx := c.encode(l.eui, &l.session, l.fcnt, c.randomReading(), false)
	l.fcnt++
	l.replay = func() { pick(c, c.stations...).hear(newReport(tx.frame), tx) }
	l.replay()
}

func (c *cluster) nextCounter(l *lodger) (next uint32) {
	c.insist("GetMeter", func(ctx context.Context, ch channel) error {
		info, err := api.NewAdminClient(ch).GetMeter(ctx, &api.GetMeterRequest{DevEui: l.eui})
		for _, session := range info.GetSessions() {
			next = session.NextFcnt
		}
		return err
	})
	return next
}

func TestArchivedCountersStayClosed(t *testing.T) {
	long.Skip(t)
	total := forSeeds(t, *seeds/4, func(c *cluster) error {
		c.hastenSweeps()
		return []func(*cluster) error{singleFaults, overlappingFaults}[c.IntN(2)](c)
	})
	if *seeds >= 100 && len(total.unseen(lodgerReturns, "node: crashes", snapshotInstalled)) > 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

// Every replica that held the shard is replaced, so all that the last ones know has come in snapshots.
func TestArchiveMovesWithItsShard(t *testing.T) {
	long.Skip(t)
	forSeeds(t, *seeds/50, func(c *cluster) error {
		c.nodes, c.shards, c.logSizedFor = 3, 1, 256<<10
		c.hastenSweeps()
		return c.run(func() {
			c.wait(8 * time.Second)
			for _, m := range c.active() {
				c.addNode()
				c.drainNode(m)
				c.settle()
			}
			for _, m := range c.machines {
				c.await("the archive's move", patience, func() bool { return (len(m.disk.Files(dataDir+"/tombstones")) > 0) == (m.id > 3) })
			}
		})
	})
}

func TestRemovedMetersAreForgotten(t *testing.T) {
	scenario(t, 100, func(s *shape) {
		s.nodes, s.shards, s.sweeping = 3, 2, leader.Sweeping{After: 300 * ms, Sweep: 100 * ms}
	}, func(c *cluster) {
		var euis []uint64
		for i := range uint64(20) {
			euis = append(euis, 1<<32+i)
			c.do("a meter", func() { c.register(&meter{eui: 1<<32 + i, session: c.newSession()}) })
		}
		c.do("their removal", func() {
			c.insistInOrder("RemoveMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
				_, err := admin.RemoveMeters(ctx, &api.RemoveMetersRequest{DevEuis: euis, Ticket: ticket})
				return err
			})
		})
		c.wait(20 * time.Second)
		c.do("a look at them", func() {
			for _, eui := range euis {
				if info, err := api.NewAdminClient(c.anyChannel()).GetMeter(c.ctx, &api.GetMeterRequest{DevEui: eui}); status.Code(err) != codes.NotFound {
					c.fail("a meter that was removed long ago is still listed: %v, %v", info, err)
				}
			}
		})
	})
}

func TestLeadersArchiveRots(t *testing.T) {
	long.Skip(t)
	forSeeds(t, *seeds/50, func(c *cluster) error {
		c.nodes, c.shards, c.logSizedFor = 3, 1, 256<<10
		c.hastenSweeps()
		return c.run(func() {
			leader := c.leader()
			for _, damage := range []func(string){func(dir string) { leader.disk.Rot(dir) }, leader.disk.Delete} {
				dir, mends := fmt.Sprintf("%s/tombstones/0", dataDir), c.times(damageMended)
				c.wait(10 * time.Second)
				for began := c.Now(); c.times(damageMended) == mends && c.Now() < began+20*time.Second; c.wait(5 * time.Second) {
					damage(dir)
				}
			}
			c.await("the mending of both", patience, func() bool { return c.times(damageMended) >= 2 })
		})
	})
}
