package archive

import (
	"errors"
	"slices"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Fetch returns another replica's Page.
type Fetch func(after Record) ([]byte, error)

var errPageFull = errors.New("the page is full")

// Page returns the next few records after one, from at least so many batches. At the end it returns none.
func (a *Archive) Page(batches uint64, after Record) (page []byte, err error) {
	runs := a.current()
	if batchesOf(runs) < batches {
		return nil, ErrBehind
	}
	after = a.format.first(after) // it comes from another node
	err = a.merged(runs, after)(func(r Record) error {
		if len(page)+len(r) > pageBytes {
			return errPageFull
		}
		page = append(page, r...)
		return nil
	})
	if len(page) > 0 { // if damage ended it, another replica may give the next
		return page, nil
	}
	return nil, err
}

func isDamaged(r *run) bool { return r.damaged.Load() }

// Damaged reports whether some file has been found corrupt or missing.
func (a *Archive) Damaged() bool { return slices.ContainsFunc(a.current(), isDamaged) }

// Mend replaces the damaged files by all that other replicas have, which must be at least so many
// batches. A Set's records of later ones do no harm. It writes through files, and one may run at a time.
func (a *Archive) Mend(files vfs.FS, fetcher func(batches uint64) Fetch) error {
	runs := a.current()
	damaged := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return !isDamaged(r) })
	if len(damaged) == 0 {
		return nil
	}
	if a.format == Map { // the others may have dropped a deletion that an older file here still needs
		damaged = runs[:slices.Index(runs, damaged[len(damaged)-1])+1]
	}
	span := spanOf(damaged)
	span.File = a.newFile()
	a.setMending(span.File)
	defer a.setMending(0)
	fresh, err := a.write(files, span, func(put func(Record) error) error {
		return a.paged(fetcher(span.To))(func(r Record) error {
			if a.format == Map && r.Batch() >= span.To { // after an accepted loss, another batch may get that number
				return nil
			}
			return put(r)
		})
	})
	if err == nil && !a.replace(damaged, fresh) {
		return files.RemoveAll(a.path(span.File))
	}
	return err
}

func (a *Archive) setMending(file uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mending = file
}

// Scrub checks the next megabyte of the files, which may otherwise rot unread for years. One may run at a time.
func (a *Archive) Scrub() {
	const blocks = 256
	var next *run
	for _, r := range a.current() {
		if r.File >= max(a.scrubbed.file, 1) && (next == nil || r.File < next.File) {
			next = r
		}
	}
	if next == nil {
		a.scrubbed.file, a.scrubbed.blocks = 0, 0
		return
	}
	if next.File != a.scrubbed.file {
		a.scrubbed.file, a.scrubbed.blocks = next.File, 0
	}
	c := a.newCursor(next, blocks)
	defer c.close()
	if a.scrubbed.blocks < len(next.index) {
		c.fill(a.scrubbed.blocks)
	}
	a.scrubbed.blocks += blocks
	if a.scrubbed.blocks >= len(next.index) {
		a.scrubbed.file, a.scrubbed.blocks = next.File+1, 0
	}
}
