package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// A core needs only its checkpoint's first frame, so it votes and stores while the
// machine waits for a replayer, and then reads the rest. Jobs are held until then.

// loadPatience is how long a load keeps its replayer. One that the disk blocks must not hold up the other groups.
const loadPatience = 2 * time.Second

// openedCheckpoint has been read up to the machine's bytes.
type openedCheckpoint struct {
	file     vfs.File
	frames   *frameReader
	point    consensus.Point
	sealedBy seal.KeyID
}

// openCheckpoint returns nil if the machine must start empty. The log is then of use only if it still begins at the beginning.
// Otherwise its side files stay until there is something to put in their place: the checkpoints may only be mislaid, on every node.
func (g *Group) openCheckpoint(stored *consensus.Stored) (opened *openedCheckpoint, ok bool) {
	ok = g.insist(g.ctx, "read the checkpoint", func() error {
		f, err := g.host.cfg.FS.Open(g.host.checkpointPath(g.id), vfs.Direct|os.O_RDONLY)
		switch missing := errors.Is(err, fs.ErrNotExist); {
		case missing && stored.Replayable():
			return g.erase()
		case missing:
			g.spoilt = true
			return nil
		case err != nil:
			return err
		}
		if opened, err = g.readPoint(f); err == nil {
			return nil
		}
		_ = f.Close() // it was only read
		return g.giveUp(err)
	})
	return opened, ok
}

func (g *Group) readPoint(f vfs.File) (*openedCheckpoint, error) {
	info, err := g.host.cfg.FS.Stat(f.Name())
	if err != nil {
		return nil, err
	}
	g.checkpointBytes.Store(info.Size)
	frames, sealedBy, err := g.host.cfg.Keys.Reader(vfs.NewReader(vfs.Contents(f)))
	if err != nil {
		return nil, err
	}
	c := &openedCheckpoint{file: f, frames: &frameReader{r: frames}, sealedBy: sealedBy}
	if c.point, err = c.frames.point(); err != nil {
		return nil, err
	}
	return c, nil
}

// giveUp takes a checkpoint that fails its checks, or lacks a file, for damaged, and returns nil. The replica then shelves its
// log. If the checkpoint may be sound, it stops the node instead, and changes nothing: the same cause may have hit every replica.
func (g *Group) giveUp(why error) error {
	switch path := g.host.checkpointPath(g.id); {
	case errors.Is(why, seal.ErrNoKey):
		why = fmt.Errorf("%s: %w", path, why)
	case errors.Is(why, errors.ErrUnsupported):
		why = fmt.Errorf("%s was written by another release: %w", path, why)
	case vfs.Refused(why):
		why = fmt.Errorf("cannot load %s, and nothing has been changed: %w", path, why)
	default:
		g.logger.Error("the checkpoint is unusable; rebuilding this replica from the others", "error", why)
		g.spoilt = true
		return nil
	}
	g.host.fail(why)
	g.stop()
	return why
}

// load brings the machine to its checkpoint, once a replayer says so, and then lets the jobs run.
func (g *Group) load(c *openedCheckpoint) {
	err := errStopped
	if g.process.Wait(g.ctx, g.mayLoad, loop.Forever) {
		err = g.machine.Load(c.frames)
	}
	if err == nil {
		_, _ = io.Copy(io.Discard, c.frames) // for the last CRC. The scrub finds any damage there
	}
	_ = c.file.Close() // it was only read
	g.mail.release(func() {
		g.loading = false
		switch {
		case err == nil:
			g.saved.Store(&savedCheckpoint{c.sealedBy, c.frames.crc})
			g.core.Loaded()
			g.serve(c.point)
		case g.ctx.Err() == nil && g.giveUp(err) == nil:
			g.core.Halt() // as if the process had started again, and found the damage first
			g.endLife()
			g.begin(g.core.Stored, consensus.Point{})
		}
		close(g.loadEnded)
		g.replayed.Store(false)
		g.mail.Wake()
	})
}

// serve shows the rest of the node a machine that is at p. Until then the log is kept whole, in case the load fails.
func (g *Group) serve(p consensus.Point) {
	g.needs.Store(uint64(g.core.Needs(p)))
	g.publish()
	g.loaded.Store(true)
}
