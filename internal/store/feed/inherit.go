package feed

import (
	"errors"
	"path/filepath"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Inherit makes an empty feed go on from where another stands, which has the same Packing, and to which nothing
// may be appended meanwhile. It waits for no write or sync: full segments are linked, and the rest is taken
// into memory for the writer. After an error the feed goes on all the same, and is Damaged.
//
// The parent is not trimmed until it has saved a later image, since a crash before that may call for it again.
func (f *Feed) Inherit(parent *Feed) (failure error) {
	damaged := parent.Damaged()
	parent.mu.Lock()
	parent.inherited = true
	first, sealed, written := parent.first, parent.sealed, parent.written-parent.written%f.SegmentBlocks
	open := copyOf(parent.open.block)
	parent.mu.Unlock()

	for start := first; start < written; start += f.SegmentBlocks {
		failure = errors.Join(failure,
			parent.files.eachFile(start, func(path string) error {
				return vfs.Insist(f.Process, func() error {
					return f.files.inherited.Share(f.FS, path, filepath.Join(f.files.dir, filepath.Base(path)))
				})
			}),
			vfs.Insist(f.Process, func() error { return f.files.measure(start) }))
	}
	var tail []*page
	for reader, number := parent.NewReader(), written; number < sealed; number++ {
		var b block
		if err := vfs.Insist(f.Process, func() (err error) { b, err = reader.sealed(number); return err }); err == nil {
			tail = append(tail, &page{block: copyOf(b)})
		} else {
			tail, written, failure = nil, number+1, errors.Join(failure, err)
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.moveTo(first, written, open)
	f.tail, f.sealed = tail, sealed
	if failure != nil || damaged {
		f.noteDamage(first)
	}
	f.startWriter()
	return failure
}

// copyOf returns a block that may be filled, and written past the page cache.
func copyOf(b block) block { return append(vfs.Buffer(blockBytes)[:0], b...) }
