package archive

import (
	"errors"
	"slices"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Inherit gives an empty archive all of another's batches, by links to its files, which it makes
// through files. The next Save makes them durable. After an error it has the batches all the same, and is Damaged.
func (a *Archive) Inherit(files vfs.FS, parent *Archive) error {
	for {
		runs := parent.current()
		// A checkpoint of the parent may merge its runs meanwhile, and delete their files.
		if err := a.link(files, parent, runs); err == nil || slices.Equal(runs, parent.current()) {
			return err
		}
	}
}

func (a *Archive) link(files vfs.FS, parent *Archive, runs []*run) (failure error) {
	own, lastFile := make([]*run, len(runs)), uint64(0)
	for i, r := range runs {
		var err error
		if r.File != 0 {
			err = a.inherited.Share(files, parent.path(r.File), a.path(r.File))
		}
		own[i] = &run{extent: r.extent, unsaved: r.unsaved, index: r.index}
		own[i].damaged.Store(err != nil || r.damaged.Load())
		failure, lastFile = errors.Join(failure, err), max(lastFile, r.File)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.runs, a.lastFile = own, max(a.lastFile, lastFile)
	return failure
}

// wanted gives the records of some runs that an image is to keep.
func (im *Image) wanted(runs []*run) source {
	return func(put func(Record) error) error {
		return im.archive.merged(runs, nil)(func(r Record) error {
			if im.Wants != nil && !im.Wants(r) {
				return nil
			}
			return put(r)
		})
	}
}
