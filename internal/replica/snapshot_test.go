package replica_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs"
)

// tricklingImage is what a sender sees of a receiver that takes a little now and then.
type tricklingImage struct {
	recorderImage
	of *recorder
}

func (i tricklingImage) Send(w io.Writer, _ []byte) error {
	for i.of.trickles.Load() {
		if _, err := w.Write(make([]byte, 4<<10)); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return errors.New("the test has moved on")
}

// crowdedFS always has a quarter of a small disk free.
type crowdedFS struct{ vfs.FS }

func (crowdedFS) Space(string) (free, total uint64, err error) { return smallDisk / 4, smallDisk, nil }

func TestASlowReceiverOfASnapshotDoesNotFillTheSendersDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(1, 2, 3)
	c.adjust = func(cfg *replica.Config) { cfg.FS = crowdedFS{vfs.System} }
	c.start(1, 2, 3)
	c.check(1, 2, 3)
	c.stop(3)
	c.write(smallDisk/(4<<10), 4<<10) // far more than is kept for a member
	c.outgrowLog()
	trickle := func(on bool) {
		c.nodes[1].recorders[0].trickles.Store(on)
		c.nodes[2].recorders[0].trickles.Store(on)
	}
	trickle(true)
	defer trickle(false)
	c.start(3)
	c.await("a snapshot begins", func() bool { return c.nodes[3].recorders[0].snapshots.Load() > 0 })
	c.write(smallDisk/(4<<10), 4<<10)
	for _, id := range []replica.NodeID{1, 2} {
		c.await("the log is trimmed", func() bool { return c.nodes[id].Health().LogBytes <= smallDisk/2 })
	}
	trickle(false)
	c.check(1, 2, 3)
}
