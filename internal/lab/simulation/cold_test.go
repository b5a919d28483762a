package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// sleeper is a session that was replaced while a station held some of its frames.
type sleeper struct {
	meter
	held    []*transmission
	heardOn time.Duration
}

// replaceWithBacklog has each new session deliver its highest counter alone, and replaces it.
func (c *cluster) replaceWithBacklog(count, held uint32) (sleepers []*sleeper) {
	for i := range uint64(count) {
		s := &sleeper{meter: meter{eui: 1<<33 + i, session: c.newSession()}, heardOn: c.calendar()}
		s.session.Profile = frame.Lean
		c.do("a meter", func() { c.register(&s.meter) })
		for fcnt := range held {
			s.held = append(s.held, c.encode(s.eui, &s.session, fcnt, c.randomReading(), false))
		}
		last := c.encode(s.eui, &s.session, held, c.randomReading(), true)
		pick(c, c.stations...).hear(newReport(last.frame), last)
		sleepers = append(sleepers, s)
	}
	c.wait(3 * time.Second)
	for _, s := range sleepers {
		c.do("a rejoin", func() { c.register(&meter{eui: s.eui, session: c.newSession()}) })
	}
	return sleepers
}

// sendHeld has a station send one of a sleeper's frames, with its true wait.
func (c *cluster) sendHeld(s *sleeper, tx *transmission) {
	station := pick(c, c.stations...)
	station.hear(newReport(tx.frame), tx)
	station.waiting[len(station.waiting)-1].heardAt -= c.calendar() - s.heardOn
}

// usualLeadersLead says that no shard is being handed over, or is about to be.
func (c *cluster) usualLeadersLead() bool {
	top := c.topology()
	live := topology.LiveShards(top)
	for group, p := range topology.Groups(top) {
		leads := func(r *api.ReplicaStatus) bool { return int(r.Group) == group && r.Leader == p.Nodes[0] && r.Ready }
		if slices.Contains(live, p) && !slices.ContainsFunc(c.statusOf(c.machine(p.Nodes[0])).GetReplicas(), leads) {
			return false
		}
	}
	return true
}

// goCold passes a grace, and then the time for which a row stays. A shard's clock counts a leap only if its leader stays to
// log it: a successor counts from the last entry's arrival, so that clock stands still through a leap that overtakes the entry.
func (c *cluster) goCold() {
	for _, d := range []time.Duration{graceFor + time.Hour, rowLasts + time.Hour} {
		for before := c.leapt; c.leapt == before; {
			c.await("the usual leaders", patience, c.usualLeadersLead)
			c.leap(d)
		}
		c.wait(3 * time.Second)
	}
}

func coldFiles(m *machine) (all []byte) {
	image := fake.New(0)
	image.Restore(m.disk.Copy())
	files := image.Mount(loop.System)
	for _, path := range m.disk.Files(dataDir + "/cold") {
		content, _ := vfs.ReadFile(files, path)
		all = append(all, content...)
	}
	return all
}

func TestAHungReadOfAnArchiveRaisesAnAlert(t *testing.T) {
	scenario(t, 100, func(s *shape) {
		threeNodes(s)
		s.logSizedFor, s.sweeping = 128<<10, leader.Sweeping{Sweep: 300 * ms, ArchiveAt: 4}
	}, func(c *cluster) {
		sleepers := c.replaceWithBacklog(8, 1)
		c.goCold()
		m := c.leader()
		c.await("a file of cold sessions", patience, func() bool { return len(coldFiles(m)) > 0 })
		mended := c.Now() + 25*time.Second
		m.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Read && strings.HasPrefix(path, dataDir+"/cold") && c.Now() < mended {
				loop.Sleep(c.ctx, m.life, mended-c.Now())
			}
			return nil
		}
		stranger := c.newSession() // whose frame has the leader look for cold sessions at its address
		stranger.Addr, stranger.Profile = sleepers[0].session.Addr, frame.Lean
		sent, _, err := frame.Default().Encode(nil, &stranger, frame.Uplink{Header: stranger.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
		c.check(err)
		pick(c, c.stations...).hear(newReport(sent), nil)
		c.await("an alert", 24*time.Second, func() bool { return c.alerts(m, "A read from the disk") })
		c.await("the end of the alert", patience, func() bool { return !c.alerts(m, "A read from the disk") })
	})
}

func TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard(t *testing.T) {
	scenario(t, 25, func(s *shape) {
		splittable(s)
		s.logSizedFor, s.sweeping = 128<<10, leader.Sweeping{Sweep: 300 * ms, ArchiveAt: 4}
	}, func(c *cluster) {
		setClocks := func() {
			for _, m := range c.machines {
				m.stepClock(-m.skew)
			}
		}
		events := []func(){ // of ten days each, and a simulated station can tell of 49
			c.splitAll,
			func() {
				c.rotations++
				c.wait(5 * time.Second)
				for _, m := range c.active() {
					c.takeDown(m)
					m.start()
				}
				c.settle()
			},
			func() {
				c.backUp(0)
				c.wait(time.Second)
				pick(c, c.active()...).disk.Rot(dataDir + "/cold")
			},
			func() {
				old := pick(c, c.active()...)
				c.addNode()
				c.drainNode(old)
				c.settle()
			},
		}
		setClocks()
		sleepers := c.replaceWithBacklog(8, uint32(len(events)))
		for round, event := range c.Perm(len(events)) {
			c.goCold()
			events[event]()
			setClocks()
			for _, s := range sleepers {
				for _, tx := range s.held[:round+1] {
					c.sendHeld(s, tx)
				}
			}
			c.await("the backlog's readings", patience, func() bool {
				return !slices.ContainsFunc(sleepers, func(s *sleeper) bool { return c.readingsOf(s.eui) < round+2 })
			})
		}
		c.goCold()
		stored := func(m *machine, what func(*sleeper) []byte) bool {
			return slices.ContainsFunc(sleepers, func(s *sleeper) bool { return bytes.Contains(coldFiles(m), what(s)) })
		}
		id := func(s *sleeper) []byte { return binary.LittleEndian.AppendUint64(nil, record.SessionID(s.listing())) }
		anyStores := func(what func(*sleeper) []byte) bool {
			return slices.ContainsFunc(c.active(), func(m *machine) bool { return stored(m, what) })
		}
		c.await("the cold sessions' files", patience, func() bool { return anyStores(id) })
		if anyStores(func(s *sleeper) []byte { return s.session.AppSKey[:] }) {
			c.fail("a cold key is stored in the clear")
		}
		for _, s := range sleepers {
			c.do("a removal", func() { c.removeMeters(&api.RemoveMetersRequest{DevEuis: []uint64{s.eui}}) })
		}
		for until := c.leapt + 24*time.Hour; c.leapt < until; c.wait(2 * time.Second) {
			c.leap(4 * time.Hour)
		}
		if anyStores(id) {
			c.fail("a removed meter's cold keys are still on a disk after a day")
		}
	})
}

func (c *cluster) readingsOf(eui uint64) (count int) {
	for _, of := range c.erasures.readings {
		if of == eui {
			count++
		}
	}
	return count
}

// Any node may take the call, so the wrong clock is each one's in turn.
func TestOneWrongClockDoesNotMoveTheTimeOfABacklog(t *testing.T) {
	scenario(t, 25, func(s *shape) { quietUndamagedFleet(s); threeNodes(s) }, func(c *cluster) {
		for i := range uint64(6) {
			if err := c.sendAroundADisabling(i, time.Duration(i%2*2)*time.Hour-time.Hour); err != nil {
				c.fail("%v", err)
			}
		}
	})
}

// Neither of two nodes can tell whose clock is wrong.
func TestABacklogIsDeliveredThroughAFastClockWhileANodeIsDown(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(1)
	quietUndamagedFleet(&c.shape)
	threeNodes(&c.shape)
	knownbug.Expect(t, "fast-clock-strands-a-cold-backlog", func() (stranded error) {
		if err := c.run(func() {
			c.machines[2].kill()
			for i := uint64(0); i < 12 && stranded == nil; i += 3 {
				stranded = cmp.Or(c.sendAroundADisabling(i, time.Hour), c.sendAroundADisabling(i+1, time.Hour))
			}
			c.machines[2].start()
		}); err != nil {
			t.Fatal(err)
		}
		return stranded
	})
}

// sendAroundADisabling has a new meter send before it and after it. Both frames come while one clock, which takes turns, is wrong.
func (c *cluster) sendAroundADisabling(turn uint64, wrongBy time.Duration) error {
	for _, m := range c.machines {
		m.stepClock(-m.skew)
	}
	s := &sleeper{meter: meter{eui: 1<<33 + turn, session: c.newSession()}, heardOn: c.calendar()}
	s.session.Profile = frame.Lean
	c.do("a meter", func() { c.register(&s.meter) })
	c.wait(2 * time.Second)
	c.do("a disabling", func() { c.removeMeters(&api.RemoveMetersRequest{DevEuis: []uint64{s.eui}, KeepSettings: true}) })
	c.machines[turn%3].stepClock(wrongBy)
	c.wait(4 * time.Second)
	for fcnt := range uint32(2) {
		tx := c.encode(s.eui, &s.session, fcnt, c.randomReading(), false)
		c.forgo("its readings are counted here", tx)
		c.sendHeld(s, tx)
		c.wait(10 * time.Second)
		if got := c.readingsOf(s.eui); got != 1 {
			return fmt.Errorf("meter %d has %d readings of %d frames, and sent just the first before it was disabled", turn, got, fcnt+1)
		}
		s.heardOn = c.calendar()
	}
	return nil
}

func TestOneWrongClockDoesNotMoveTheTimeOfADisabling(t *testing.T) {
	scenario(t, 2, func(s *shape) { quietUndamagedFleet(s); threeNodes(s) }, func(c *cluster) {
		for i := range uint64(12) {
			s := &sleeper{meter: meter{eui: 1<<33 + i, session: c.newSession()}, heardOn: c.calendar()}
			s.session.Profile = frame.Lean
			c.do("a meter", func() { c.register(&s.meter) })
			setClocks := func(oneBy time.Duration) {
				for j, m := range c.machines {
					if m.stepClock(-m.skew); uint64(j) == i%3 {
						m.stepClock(oneBy)
					}
				}
				c.wait(2 * time.Second)
			}
			setClocks(time.Duration(i%2*2)*time.Hour - time.Hour)
			c.do("a disabling", func() { c.removeMeters(&api.RemoveMetersRequest{DevEuis: []uint64{s.eui}, KeepSettings: true}) })
			setClocks(0)
			c.sendHeld(s, c.encode(s.eui, &s.session, 0, c.randomReading(), false))
			c.wait(2 * time.Second)
			s.heardOn = c.calendar()
			late := c.encode(s.eui, &s.session, 1, c.randomReading(), false)
			c.forgo("its meter is disabled", late)
			c.sendHeld(s, late)
			if c.wait(10 * time.Second); c.readingsOf(s.eui) != 1 {
				c.fail("meter %d has %d readings, and sent one frame before it was disabled and one after", i, c.readingsOf(s.eui))
			}
		}
	})
}
