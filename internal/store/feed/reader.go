package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/store/vfs"
)

// ErrExpired reports an offset that is no longer kept.
var ErrExpired = errors.New("offset is no longer kept")

// ErrStuck reports a read that the disk has not answered in time.
var ErrStuck = errors.New("the disk does not answer")

// mostRefused reads may fail in a search for a consumer. A disk that fails them all would take minutes to go through, and another replica is sound.
const mostRefused = 8

// Reader reads a feed. It is quickest when it goes straight on.
type Reader struct {
	feed     *Feed
	patience time.Duration // for the disk; 0 has no end
	unpacked *Unpacked     // for its windows
	window   *window       // nil while it reads from memory
	resets   uint64        // the feed's, at the last read
	next     uint64        // the block after the last one read
	nextAt   uint64        // its first offset, if that read was from the disk

	page *page // in which the last run lay, if in memory
	// The record at offset resume starts resumeAt bytes into the records of the block that begins at resumeIn.
	resume, resumeIn uint64
	resumeAt         int
}

// NewReader returns a reader, for one goroutine.
func (f *Feed) NewReader() *Reader { return &Reader{feed: f} }

func (f *Feed) impatientReader() *Reader { return &Reader{feed: f, patience: timing.DiskRead} }

// copyingReader is for an image, whose shard makes no checkpoint and no other copy meanwhile.
func (f *Feed) copyingReader() *Reader { return &Reader{feed: f, patience: timing.DiskHung} }

// Hung reports whether some read has been waiting for the disk for timing.DiskHung.
func (f *Feed) Hung() bool { return f.reads.Longest(f.Process) >= timing.DiskHung }

// Read returns records from an offset on, at most a block of them, and none at
// or past the end. They are valid until the next call.
func (r *Reader) Read(offset uint64) (Run, error) {
	run, _, err := r.search(offset)
	return run, err
}

// Readable returns the first offset, from one on, whose record is neither damaged nor gone. That may be the feed's end.
func (r *Reader) Readable(offset uint64) (uint64, error) {
	for {
		_, resumes, err := r.search(offset)
		if resumes <= offset {
			return offset, err
		}
		offset = resumes
	}
}

// search is Read. If it finds that the record is damaged or gone, it also returns an offset up to which all are.
func (r *Reader) search(offset uint64) (_ Run, resumes uint64, _ error) {
	f := r.feed
	f.mu.Lock()
	if run, ok := r.fromMemory(offset); ok {
		f.mu.Unlock()
		r.window = nil
		return run.from(offset), 0, nil
	}
	low, high := f.first, f.written
	resumes = f.oldestInMemory().first()
	f.mu.Unlock()

	// A reader that keeps up wants the last block, and one that lags the next.
	guess := r.next
	if guess < low || guess >= high || guess == 0 {
		guess = high - 1
	}
	var damage error // of block high, which may then have the offset
	refused := 0
	for ; low < high; guess = (low + high) / 2 {
		b, failed := r.block(guess)
		number, err := guess, failed
		for errors.Is(err, ErrCorrupt) && number+1 < high { // the next good block says which way to go
			if vfs.Refused(err) {
				refused++
			}
			if r.patience > 0 && refused >= mostRefused {
				return Run{}, 0, err
			}
			number++
			b, err = r.block(number)
		}
		switch {
		case errors.Is(err, ErrExpired) || err == nil && offset >= b.end():
			low = number + 1
		case errors.Is(err, ErrCorrupt) || err == nil && offset < b.first():
			if high, damage = guess, failed; err == nil {
				resumes = min(resumes, b.first())
			}
		case err != nil:
			return Run{}, 0, err
		default:
			r.next, r.nextAt = number+1, b.end()
			return b.records().from(offset), 0, nil
		}
	}
	return Run{}, resumes, cmp.Or(damage, ErrExpired)
}

// oldestInMemory needs the feed's lock.
func (f *Feed) oldestInMemory() *page {
	if len(f.tail) > 0 {
		return f.tail[0]
	}
	return f.open
}

// Recent is Read, but passes over the records that are only on the disk, and so never waits.
func (r *Reader) Recent(offset uint64) Run {
	f := r.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	offset = max(offset, f.oldestInMemory().first())
	run, _ := r.fromMemory(offset)
	return run.from(offset)
}

// fromMemory returns a run that has the offset, and may start before it.
func (r *Reader) fromMemory(offset uint64) (Run, bool) {
	f := r.feed
	if offset >= f.open.end() {
		return Run{First: offset, End: offset}, true
	}
	p, i := f.open, len(f.tail)
	for ; offset < p.first(); p = f.tail[i] {
		i--
		if i < 0 {
			return Run{}, false
		}
	}
	run := p.records()
	size := len(run.data)
	if p != r.page {
		r.leavePage()
		r.page = p
		p.readers++
	}
	if r.noteResets(); p.first() == r.resumeIn && offset >= r.resume {
		run.First, run.data = r.resume, run.data[r.resumeAt:]
	}
	r.resume, r.resumeIn, r.resumeAt = run.End, p.first(), size
	r.next = f.sealed - uint64(len(f.tail)-i) + 1
	return run, true
}

// noteResets forgets what the reader knew of a feed that has been emptied since.
func (r *Reader) noteResets() {
	if resets := r.feed.resets.Load(); resets != r.resets {
		r.resets, r.window, r.resume, r.resumeIn, r.resumeAt = resets, nil, 0, 0, 0
	}
}

// leavePage needs the feed's lock.
func (r *Reader) leavePage() {
	if r.page != nil {
		r.page.readers--
		r.page = nil
	}
}

// Pause ends the use of the last run. It returns the memory that the reader still has, to spare its next reads the disk.
func (r *Reader) Pause() (bytes int) {
	r.feed.mu.Lock()
	defer r.feed.mu.Unlock()
	if r.leavePage(); r.window == nil {
		return 0
	}
	return cap(r.window.blocks)
}

// Shrink frees that memory.
func (r *Reader) Shrink() { r.window = nil }

// block reads a written block, which Trim may delete at any moment, and notes any damage.
func (r *Reader) block(number uint64) (block, error) {
	b, err := r.read(number)
	missing := errors.Is(err, fs.ErrNotExist)
	damaged := missing || errors.Is(err, ErrCorrupt)
	if !damaged && !vfs.Refused(err) {
		return b, err
	}
	f := r.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if !damaged {
		f.refusals.note(f.Process.Awake())
		f.refusals.block = number
		return nil, err
	}
	if number < f.first || number >= f.written {
		return nil, ErrExpired
	}
	f.noteDamage(number)
	if missing {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, err
}

func (r *Reader) read(number uint64) (block, error) {
	if r.noteResets(); r.window == nil {
		r.window = &window{unpacked: r.unpacked}
	}
	w, files := r.window, r.feed.files
	if b := w.block(number); b != nil {
		return b, nil
	}
	r.feed.mu.Lock()
	written := r.feed.written
	r.feed.mu.Unlock()
	var err error
	if stuck := r.awaitDisk(func() {
		err = files.read(number, w)
		w.endAt(max(written, number+1)) // the rest of a pack may be from before a crash
	}); stuck != nil {
		return nil, stuck
	}
	return w.block(number), err
}

// awaitDisk leaves a read that outlasts the reader's patience to end by itself, with the window.
func (r *Reader) awaitDisk(read func()) error {
	began := r.feed.reads.Begin(r.feed.Process)
	timed := func() {
		defer r.feed.reads.End(began)
		read()
	}
	if r.patience == 0 {
		timed()
		return nil
	}
	done := make(chan struct{})
	r.feed.Process.Go(func() {
		timed()
		close(done)
	})
	if !r.feed.Process.Wait(context.Background(), done, r.patience) {
		r.window = nil
		return ErrStuck
	}
	return nil
}

// Oldest returns the first offset that is kept.
func (f *Feed) Oldest() (uint64, error) {
	for {
		f.mu.Lock()
		first, onDisk, oldest := f.first, f.first < f.written, f.oldestInMemory().first()
		if onDisk && f.oldestOf == first+1 {
			defer f.mu.Unlock()
			return f.oldest, nil
		}
		f.mu.Unlock()
		if !onDisk {
			return oldest, nil
		}
		oldest, err := f.readOldest(first)
		if err == nil {
			return oldest, nil
		}
		if !errors.Is(err, ErrExpired) {
			return 0, err
		}
	}
}

// oldestRead is a read of the first offset of a block. Its results may be used once done is closed.
type oldestRead struct {
	block, offset uint64
	err           error
	done          chan struct{}
}

// readOldest shares one read among all who ask meanwhile. Each would otherwise unpack a megabyte, outside any budget of memory or cores.
func (f *Feed) readOldest(first uint64) (uint64, error) {
	f.mu.Lock()
	if r := f.oldestRead; r != nil && r.block == first {
		f.mu.Unlock()
		loop.Await(f.Process, r.done)
		return r.offset, r.err
	}
	r := &oldestRead{block: first, done: make(chan struct{})}
	f.oldestRead = r
	f.mu.Unlock()
	defer close(r.done)
	b, err := f.impatientReader().block(first)
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.err = err; err == nil {
		r.offset, f.oldest, f.oldestOf = b.first(), b.first(), first+1
	}
	if f.oldestRead == r {
		f.oldestRead = nil
	}
	return r.offset, r.err
}
