package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// An error that shows no damage must cost no data, even if every node meets it.

func TestARefusedReadOfTheLogCutsNothing(t *testing.T) {
	scenario(t, 50, func(s *shape) { threeNodes(s); s.fleetSize = 300 }, func(c *cluster) {
		for m, passed := c.anyMachine(), 0; m.refusing == ""; passed++ { // until a start has no more to refuse
			m.kill()
			m.refuseAtStart(dataDir+"/replicas/log", passed)
			c.settle()
		}
		if n := c.times("log is older") + c.times("log is damaged"); n > 0 {
			c.fail("a sound log was given up %d times", n)
		}
	})
}

func TestTheSameRefusalAtEveryNodesSplitLosesNothing(t *testing.T) {
	scenario(t, 50, func(s *shape) {
		threeNodes(s)
		s.fleetSize, s.damaged, s.diskBytes = 300, 0, 256<<20
	}, func(c *cluster) {
		k := c.keepFrames(1800)
		for _, m := range c.active() { // so that none has them in memory
			m.shutDown()
			m.start()
			c.settle()
		}
		c.withoutMajority(func() {
			for _, m := range c.active() {
				var until time.Duration // from the first touch of a child's files, since a split waits for any earlier refusal
				m.disk.Fault = func(op fake.Op, path string) error {
					if until == 0 && strings.HasPrefix(path, dataDir+"/feeds/2") {
						until = c.Now() + time.Second
					}
					if c.Now() < until && op == fake.Look && strings.HasPrefix(path, dataDir+"/feeds/0/kept") {
						return syscall.EMFILE
					}
					return nil
				}
			}
			c.askForSplit(0)
			c.wait(8 * time.Second)
		})
		c.do("their keys", func() { k.importRightly(k.residents) })
	})
}

func TestKeptFramesThatANodeCannotReadAtASplitAreFetched(t *testing.T) {
	scenario(t, 50, func(s *shape) {
		threeNodes(s)
		s.fleetSize, s.damaged, s.diskBytes = 300, 0, 256<<20
	}, func(c *cluster) {
		k, m := c.keepFrames(1800), c.anyMachine()
		m.shutDown() // so that it has none of them in memory
		m.start()
		c.settle()
		m.writeOnly, m.readError, m.spoilt = dataDir+"/feeds/0/kept", syscall.EIO, true
		c.splitAll()
		m.writeOnly = ""
		c.wait(mendWithin)
		m.spoilt = false // so readKept requires every frame of it
		if c.wait(2 * readKeptEvery); c.times("has been mended") == 0 {
			c.fail("the split cost node %d nothing", m.id)
		}
		c.do("their keys", func() { k.importRightly(k.residents) })
	})
}
