package replica

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/vfs"
)

const retryInterval = 500 * time.Millisecond

func (h *Host) checkpointPath(id GroupID) string {
	return h.path(checkpointDir, strconv.FormatUint(uint64(id), 10))
}

// findCheckpoints adds the groups that have a checkpoint and no log, and
// finishes the removals that a crash cut short.
func (h *Host) findCheckpoints() error {
	names, err := h.cfg.FS.List(h.path(checkpointDir))
	if err != nil {
		return err
	}
	removed := false
	for _, name := range names {
		id, notID := strconv.ParseUint(name, 10, 32)
		if strings.HasSuffix(name, vfs.PartialSuffix) || notID == nil && h.rest(GroupID(id)).Dropped {
			removed, err = true, errors.Join(err, h.cfg.FS.RemoveAll(h.path(checkpointDir, name)))
		} else if notID == nil {
			h.checkpointed[GroupID(id)] = true
		}
	}
	if !removed {
		return nil
	}
	return errors.Join(err, vfs.Sync(h.cfg.FS, h.path(checkpointDir)))
}

func (h *Host) removeCheckpoint(id GroupID) error {
	if _, err := h.cfg.FS.Stat(h.checkpointPath(id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := h.cfg.FS.RemoveAll(h.checkpointPath(id)); err != nil {
		return err
	}
	return vfs.Sync(h.cfg.FS, h.path(checkpointDir))
}

// erase deletes the checkpoint before the side files that it refers to.
func (g *Group) erase() error {
	if err := g.host.removeCheckpoint(g.id); err != nil {
		return err
	}
	g.unsound.Store(false)
	g.unsaved.Store(false)
	g.uncarried.Store(0)
	g.checkpointBytes.Store(0)
	g.saved.Store(nil)
	err := g.machine.Reset()
	g.spoilt = err != nil
	return err
}

// usable erases a machine that failed to load. That waits until there is
// something to put in its place, since the same fault may have hit every replica.
// It returns false only if the group is stopping.
func (g *Group) usable() bool {
	return !g.spoilt || g.insist(g.ctx, "reset the replica", g.erase)
}

// insist repeats a step that cannot be skipped, and says whether it worked before ctx ended.
func (g *Group) insist(ctx context.Context, what string, step func() error) bool {
	for first := true; ; first = false {
		err := step()
		if err == nil {
			return true
		}
		if first && ctx.Err() == nil {
			g.logger.Error("cannot "+what+"; retrying", "error", err)
		}
		if !loop.Sleep(ctx, g.process, retryInterval) {
			return false
		}
	}
}

// checkpoint saves the machine, so that the group needs none of the log so far. It
// gives up as soon as putOff holds. The caller holds busy.
func (g *Group) checkpoint(putOff func() bool) error {
	var (
		p     consensus.Point
		at    consensus.Position
		image Image
		err   error
	)
	stopped := g.call(func() {
		err = g.life.Err()
		if err != nil {
			return
		}
		if g.Fosters() {
			err = errPutOff
			return
		}
		if g.spoilt && g.core.Point().Applied.Index > 0 && !g.usable() {
			err = errStopped
			return
		}
		g.backing.to.Store(g.core.Backed())
		var carried bool
		if at, carried, err = g.carryLog(); !carried && err == nil {
			p, at, err = g.core.Checkpoint()
		}
		if err != nil {
			return
		}
		_, head := g.host.log.Bounds()
		g.restated.Store(head - uint64(at))
		if !carried && (p.Applied != g.checkpointed || g.outdated() || g.unpruned()) {
			image = g.machine.Capture()
		}
	})
	err = errors.Join(stopped, err)
	if err != nil {
		return err
	}
	switch {
	case image == nil:
		err = g.host.log.Wait(g.ctx)
	case g.mayPass(p, backedWithin):
		err = g.save(p, yieldingImage{image, putOff})
	default:
		image.Release(false)
		err = errPutOff
	}
	if err == nil {
		g.needs.Store(uint64(at))
	}
	return err
}

// carryLog stands in for a checkpoint that would take a Withholder past the entry that began its children, or that only a leader
// could allow while there is none. It copies the group's part of the log forward, so that the rest can go. A part that is too long
// for that stays where it is, though the log may then fill the disk. It needs busy, and the group's goroutine.
func (g *Group) carryLog() (at consensus.Position, carried bool, err error) {
	var warning string
	switch leader, _ := g.core.Leader(); {
	case g.withholds() && g.checkpointed.Index < g.bornAt.Load():
		warning = "the children of a split have no leader; the log grows until they have"
	case leader == 0 && !g.unsaved.Load() && !g.mayPass(g.core.Point(), 0):
		if g.UnbackedFor() < electedWithin {
			return 0, false, errPutOff
		}
		warning = "the group has no leader; the log grows until it has"
	default:
		return 0, false, nil
	}
	most := g.host.mostCarried()
	if at, carried, err = g.core.Restate(g.checkpointed, uint64(most)); errors.Is(err, consensus.ErrTooLong) {
		g.uncarried.Store(most)
		g.logger.Warn(warning)
		err = errPutOff
	}
	return at, carried, err
}

func (h *Host) mostCarried() int64 {
	if h.fullSince.Load() != 0 {
		return segmentSize(h.cfg.DiskBytes)
	}
	return min(64<<20, h.cfg.DiskBytes/6) // one record, and well short of what makes the next copy due
}

var errPutOff = errors.New("the checkpoint can wait")

// yieldingImage fails to save once putOff holds.
type yieldingImage struct {
	Image
	putOff func() bool
}

func (im yieldingImage) Save(w io.Writer) error { return im.Image.Save(yieldingWriter{w, im.putOff}) }

type yieldingWriter struct {
	io.Writer
	putOff func() bool
}

func (w yieldingWriter) Write(p []byte) (int, error) {
	if w.putOff() {
		return 0, errPutOff
	}
	return w.Writer.Write(p)
}

// save replaces the checkpoint with image, and releases it. The log goes first,
// so that no checkpoint is ever newer than the term and lineage recorded there.
func (g *Group) save(p consensus.Point, image Image) error {
	err := g.host.log.Wait(g.ctx)
	if g.Fosters() {
		err = errPutOff
	}
	var file stateFile
	s := g.host.cfg.Keys.NewSeal() // before the machine asks, so its side files are never under an older key
	if err == nil {
		file, err = writeState(g.ctx, g.host.cfg.FS, g.host.checkpointPath(g.id), s, p, image.Save)
	}
	image.Release(err == nil)
	if err == nil {
		g.checkpointed = p.Applied
		g.unsound.Store(false)
		g.unsaved.Store(false)
		g.uncarried.Store(0)
		g.checkpointBytes.Store(file.size)
		g.saved.Store(&savedCheckpoint{s.KeyID(), file.crc})
		g.host.checkpoints.Add(1)
	}
	return err
}

func (w world) Save() {
	life := w.life
	w.tasks.Go(func() {
		if !w.process.Wait(life, w.busy, loop.Forever) {
			return
		}
		defer w.busy.Release()
		w.insist(life, "save the replica", func() error {
			var usable bool
			if err := w.call(func() { usable = w.usable() }); err != nil || !usable {
				return errStopped
			}
			p, image, err := w.capture()
			if err == nil {
				err = w.save(p, image)
			}
			if err == nil {
				err = w.call(func() { w.core.Saved(p) })
			}
			return err
		})
	})
}

func (g *Group) capture() (p consensus.Point, image Image, err error) {
	err = g.call(func() { p, image = g.core.Point(), g.machine.Capture() })
	return p, image, err
}
