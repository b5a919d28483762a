// Package archive keeps small records in sorted files, with a thousandth of their size in memory.
//
// Records come in numbered batches, which are the same on every replica. How they
// lie in files is each replica's own affair. A batch stays in memory until the next
// checkpoint, which merges it with the newest files.
package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"fernmoor.example/reweave/internal/store/vfs"
)

var le = binary.LittleEndian

var (
	// ErrCorrupt reports a file, or a stream, that is not as it was written.
	ErrCorrupt = errors.New("the archive is corrupt")
	// ErrBehind reports a question about batches that this replica lacks.
	ErrBehind = errors.New("the archive lacks some batches")
)

// Archive is a directory of files. It is safe for concurrent use, but has one Image or Receive at a time.
type Archive struct {
	format    Format
	fs        vfs.FS
	dir       string
	inherited vfs.Links

	mu       sync.Mutex
	runs     []*run // oldest first; replaced, and never changed in place
	lastFile uint64 // the highest number that a file has had
	mending  uint64 // the file that Mend is writing, or 0
	scrubbed struct {
		file   uint64
		blocks int
	}
}

// New returns an empty Set. Load attaches files that are there already.
func New(files vfs.FS, dir string) *Archive { return &Archive{fs: files, dir: dir} }

// NewMap is New for a Map, whose records must bear the numbers of their batches.
func NewMap(files vfs.FS, dir string) *Archive { return &Archive{format: Map, fs: files, dir: dir} }

func (a *Archive) current() []*run {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.runs
}

func batchesOf(runs []*run) uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].To
}

// Batches returns how many it has.
func (a *Archive) Batches() uint64 { return batchesOf(a.current()) }

// Bytes returns the size of its files.
func (a *Archive) Bytes() (total int64) {
	for _, r := range a.current() {
		total += r.bytes()
	}
	return total
}

// Add takes over the next batch.
func (a *Archive) Add(records []Record) {
	slices.SortFunc(records, Record.Compare)
	var size int
	for _, r := range records {
		size += len(r)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	next := batchesOf(a.runs)
	a.runs = append(slices.Clip(a.runs), &run{extent: extent{From: next, To: next + 1, Count: uint64(size / a.format.unit())}, unsaved: records})
}

// replace puts a run in the place of those that have its batches, and reports whether one was still there.
func (a *Archive) replace(old []*run, fresh *run) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	runs := replaced(a.runs, old, fresh)
	if len(runs) > len(a.runs) {
		return false
	}
	a.runs = runs
	return true
}

func replaced(runs, old []*run, fresh *run) []*run {
	runs = append(slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return slices.Contains(old, r) }), fresh)
	slices.SortStableFunc(runs, func(x, y *run) int { return cmp.Compare(x.To, y.To) })
	return runs
}

// Find visits each record that has one of some keys, which are in order, and may
// do so twice, and visits a Map's earlier values too. It covers at least so many batches, or fails.
func (a *Archive) Find(batches uint64, keys []uint32, visit func(Record)) error {
	runs := a.current()
	if batchesOf(runs) < batches {
		return ErrBehind
	}
	for _, r := range runs {
		if err := a.findIn(r, keys, visit); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) findIn(r *run, keys []uint32, visit func(Record)) error {
	c := a.newCursor(r, 1)
	defer c.close()
	for _, key := range keys {
		for c.seek(key); c.at != nil && c.at.Key() == key; c.next() {
			visit(c.at)
		}
	}
	return c.err
}

// Reset empties the archive and deletes its files.
func (a *Archive) Reset() error {
	a.mu.Lock()
	a.runs = nil
	a.mu.Unlock()
	return a.fs.RemoveAll(a.dir)
}
