package hosted

import (
	"errors"
	"io"
	"path/filepath"
	"strconv"

	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/vfs"
)

// archives are those of a shard: of its tombstones, and of its cold sessions. They are safe for concurrent use.
type archives struct{ tombstones, cold *archive.Archive }

func newArchives(files vfs.FS, dir string, shard int) archives {
	number := strconv.Itoa(shard)
	return archives{archive.New(files, filepath.Join(dir, "tombstones", number)), archive.NewMap(files, filepath.Join(dir, "cold", number))}
}

func (a archives) archiveBytes() int64   { return a.tombstones.Bytes() + a.cold.Bytes() }
func (a archives) archivesDamaged() bool { return a.tombstones.Damaged() || a.cold.Damaged() }
func (a archives) resetArchives() error  { return errors.Join(a.tombstones.Reset(), a.cold.Reset()) }

func (a archives) scrubArchives() {
	a.tombstones.Scrub()
	a.cold.Scrub()
}

func (a archives) inheritArchives(files vfs.FS, parent archives) error {
	return errors.Join(a.tombstones.Inherit(files, parent.tombstones), a.cold.Inherit(files, parent.cold))
}

// usedBy returns those that have had a batch. An image of a state has just these, in this order.
func (a archives) usedBy(state *shard.State) (used []*archive.Archive) {
	if state.HasArchived() {
		used = append(used, a.tombstones)
	}
	if shard.Cold(state).Batches() > 0 {
		used = append(used, a.cold)
	}
	return used
}

func (a archives) loadArchives(r io.Reader, state *shard.State) error {
	for _, one := range a.usedBy(state) {
		if err := one.Load(r); err != nil {
			return err
		}
	}
	return nil
}

func (a archives) receiveArchives(r io.Reader, state *shard.State) (installs []func(), _ error) {
	for _, one := range a.usedBy(state) {
		install, err := one.Receive(r)
		if err != nil {
			return nil, err
		}
		installs = append(installs, install)
	}
	return installs, nil
}

// archiveImages are those that a state uses, at one entry.
type archiveImages []*archive.Image

func (a archives) captureArchives(state *shard.State) (images archiveImages) {
	own := state.Range()
	for _, one := range a.usedBy(state) {
		image := one.Capture()
		image.Wants = func(r archive.Record) bool { return sessions.IsTombstoneOf(own, r.Key()) }
		if one == a.cold {
			image.Wants, image.PurgeBefore = func(r archive.Record) bool { return cold.Belongs(own, r) }, shard.Cold(state).PurgeBefore()
		}
		images = append(images, image)
	}
	return images
}

// leaveOutDeleted keeps an erased meter's id and cold keys out of a backup. It is only for images that are sent whole.
func (ims archiveImages) leaveOutDeleted(state *shard.State) {
	for _, image := range ims {
		if wants := image.Wants; image.Format() == archive.Map {
			deleted := shard.Cold(state).Deleted()
			image.Wants = func(r archive.Record) bool { return wants(r) && !deleted[r.Name()] }
		}
	}
}

func (ims archiveImages) save(w io.Writer) error {
	for _, image := range ims {
		if err := image.Save(w); err != nil {
			return err
		}
	}
	return nil
}

func (ims archiveImages) send(w io.Writer, to holding) error {
	for _, image := range ims {
		have := to.TombstoneBatches
		if image.Format() == archive.Map {
			have = to.ColdBatches
		}
		if err := image.Send(w, have); err != nil {
			return err
		}
	}
	return nil
}

func (ims archiveImages) saved() (err error) {
	for _, image := range ims {
		err = errors.Join(err, image.Saved())
	}
	return err
}
