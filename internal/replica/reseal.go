package replica

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// When a Host is first allowed to encrypt, or gets a new storage key, all that it has stored is outdated.
// The trimmer then checkpoints every group, and deletes the log up to the first segment under the new key.

// outdated reports whether the group has a checkpoint that must be written again, even if its state is the same.
func (g *Group) outdated() bool {
	saved := g.saved.Load()
	return saved != nil && (g.host.cfg.Keys.Outdated(saved.sealedBy) || g.unsound.Load())
}

// Pruner is a Machine whose checkpoints replace encrypted side files. It is safe for concurrent use.
type Pruner interface {
	// Unpruned reports whether it has failed to delete some, which may be under an old key.
	Unpruned() bool
}

func (g *Group) unpruned() bool {
	p, ok := g.machine.(Pruner)
	return ok && p.Unpruned()
}

const repruneEvery = 20 * time.Second

// reprune checkpoints the groups that are unpruned, even if idle. Only then is it safe
// to delete: after a checkpoint that failed, the newest side files are not the needed ones.
func (t *trimmer) reprune() {
	if t.cfg.Process.Now()-t.repruned < repruneEvery {
		return
	}
	_, head := t.log.Bounds()
	for _, g := range t.inOrder() {
		if g.loaded.Load() && g.unpruned() && !t.spares(g, head) && loop.Try(g.busy) {
			_ = g.checkpoint(func() bool { return t.log.Slow() || t.pace.hushed.Load() }) // it stays unpruned
			g.busy.Release()
		}
	}
	t.repruned = t.cfg.Process.Now()
}

// resealer finishes that work, and tells the operator.
type resealer struct {
	*Host
	key seal.KeyID // the current one, as last seen
	// unchecked is set while some file may not be under that key, and moving if one was known not to be.
	unchecked, moving bool
}

func newResealer(h *Host) *resealer {
	r := &resealer{Host: h, key: h.cfg.Keys.Current(), unchecked: true}
	if h.log.OutdatedBefore() != 0 {
		r.key = 0
	}
	return r
}

func (r *resealer) look() {
	if current := r.cfg.Keys.Current(); current != r.key {
		r.key, r.unchecked, r.moving = current, true, true
		r.cfg.Logger.Info("encrypting the stored keys of meters")
	}
	waits := func(g *Group) bool { return !g.loaded.Load() || g.outdated() || g.unpruned() }
	if !r.unchecked || r.log.HasOutdated() || slices.ContainsFunc(r.inOrder(), waits) || r.dropping.Load() > 0 {
		return
	}
	if err := r.resealSetAside(); err != nil {
		r.cfg.Logger.Warn("cannot encrypt a replica that was set aside, so delete it", "error", err)
	} else if r.moving {
		r.cfg.Logger.Info("the stored keys of meters are encrypted")
	}
	r.unchecked, r.moving = false, false
}

func (r *resealer) resealSetAside() error {
	names, err := r.cfg.FS.List(r.path(asideDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !strings.HasSuffix(name, vfs.PartialSuffix) {
			err = errors.Join(err, r.resealFile(r.path(asideDir, name)))
		}
	}
	return err
}

func (r *resealer) resealFile(path string) error {
	old, err := r.cfg.FS.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer old.Close()
	content, id, err := r.cfg.Keys.Reader(vfs.Contents(old))
	if err != nil || !r.cfg.Keys.Outdated(id) {
		return err
	}
	return vfs.Replace(r.cfg.FS, path, 0, func(file io.Writer) error {
		w, err := r.cfg.Keys.NewSeal().Writer(file)
		if err == nil {
			_, err = io.Copy(w, content)
		}
		return err
	})
}
