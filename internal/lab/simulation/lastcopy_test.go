package simulation

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestANodeThatCannotReadItsFeedsStopsLeading(t *testing.T) { failALeadersReads(t, syscall.EIO) }

func TestANodeWithACorruptFileSystemStopsLeading(t *testing.T) { failALeadersReads(t, syscall.EBADMSG) }

func failALeadersReads(t *testing.T, with error) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader := c.leader()
		behind := c.other(leader)
		c.archive.stalled = true
		behind.shutDown()
		c.awaitReadingFiles(leader, 6)
		leader.writeOnly, leader.readError = dataDir+"/feeds", with
		behind.start()
		c.await("another leader, and a snapshot", 20*time.Second, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && !r.Damaged && r.Leader != leader.id && c.alerts(leader, "Reads from the disk are failing")
		})
		leader.writeOnly = ""
		c.await("the mending", patience, func() bool { return !c.replicaOn(leader, 0).GetDamaged() })
	})
}

func TestANodeWhoseReadsHangStopsLeading(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader := c.leader()
		behind := c.other(leader)
		c.archive.stalled = true
		behind.shutDown()
		c.awaitReadingFiles(leader, 6)
		c.clients.After(0, c.stopFleet) // under load its feeds would back up, which ends its leading too
		c.wait(10 * time.Second)
		mended := c.Now() + 30*time.Second
		leader.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Read && strings.HasPrefix(path, dataDir+"/feeds") && c.Now() < mended {
				loop.Sleep(c.ctx, leader.life, mended-c.Now())
			}
			return nil
		}
		behind.start()
		c.await("another leader, and a snapshot", 25*time.Second, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && r.Leader != leader.id && c.alerts(leader, "A read from the disk")
		})
		c.await("the end of the alert", patience, func() bool { return !c.alerts(leader, "A read from the disk") })
	})
}

func TestANodeThatCannotOpenItsFeedsStopsLeading(t *testing.T) {
	var stillLeads bool
	c := newCluster(1)
	fillsFiles(3)(&c.shape)
	err := c.run(func() {
		leader := c.leader()
		behind := c.other(leader)
		c.archive.stalled = true
		behind.shutDown()
		c.awaitReadingFiles(leader, 6)
		c.clients.After(0, c.stopFleet)
		c.wait(10 * time.Second)
		mended := c.Now() + 30*time.Second
		leader.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Look && strings.HasPrefix(path, dataDir+"/feeds") && c.Now() < mended {
				return syscall.EMFILE
			}
			return nil
		}
		behind.start()
		c.wait(25 * time.Second)
		stillLeads = c.replicaOn(leader, 0).GetLeader() == leader.id && !c.replicaOn(behind, 0).GetReady()
		c.wait(10 * time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "leader-cannot-open-files", func() error {
		if stillLeads {
			return errors.New("it still leads, and the returning node has no snapshot")
		}
		return nil
	})
}
