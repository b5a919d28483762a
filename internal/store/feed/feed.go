// Package feed stores a sequence of records at stable offsets, in files that
// are written behind the appender and synced only for a checkpoint. It relies
// on its owner to replay, after a crash, what followed the last checkpoint.
package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Options say where a feed is kept. The zero value is the real disk.
type Options struct {
	FS      vfs.FS
	Process loop.Process
	// Gate should be shared by all users of the disk.
	Gate *vfs.Gate
	// SegmentBlocks is part of the stored format, and is set only to make a simulation's
	// feeds small. It is a multiple of 4, and also how many blocks may wait for the disk.
	SegmentBlocks uint64
	// Packing, if set, compresses what is written while Packs holds. It is needed to read that back.
	Packing Packing
	Packs   func() bool
	// Unpacked, if set, should be shared by all feeds, whose consumers then unpack less.
	Unpacked *Unpacked
	// Hurried, if set, reports whether the node is so short of CPU that packing should wait.
	Hurried func() bool
	// Spare, if set, is the time in which it catches up.
	Spare *sparetime.Budget
	// Needed, if set, returns the first record that a snapshot must not take away. It is called as one is installed.
	Needed func() uint64
	// Retained, if set, is called then too. It returns the first record that has not expired, and how many bytes the sender was asked for.
	Retained func() (from, asked uint64)
}

// Files are written past the page cache, so the feed batches its own writes,
// and keeps its newest blocks for the readers that are following it. A write
// costs about as much CPU whatever its size. It ends at a multiple of
// writeBlocks, so that none straddles two segments.
func (f *Feed) writeBlocks() uint64 { return f.files.packBlocks() }
func (f *Feed) keptBlocks() int     { return int(f.SegmentBlocks * 5 / 16) }

// ErrClosed reports use of a feed after Close.
var ErrClosed = errors.New("feed is closed")

// Feed is one sequence of records. One goroutine appends; any may read.
type Feed struct {
	Options
	files files
	end   atomic.Uint64 // open.end(), for readers that poll
	forks atomic.Pointer[numbering.Forks]
	// expired is the first offset that Expire has left in sight.
	expired atomic.Uint64

	// These belong to the appender, which writes past the open block's length
	// with no lock. A lock would wait for each record's stores to reach memory.
	filling     block // the open block, with the records that are not published
	unpublished int

	scrubbed  uint64 // the block at which Scrub goes on
	scrubbing bool   // it has chosen where to begin

	noted atomic.Bool // the damageNote is on disk
	reads vfs.Reads

	unpacked []postponed // oldest first. It belongs to the writer, and to Reset, which stops that.

	// replacing keeps a Reset apart from the mending of a block, and resets counts them.
	replacing loop.Lock
	resets    atomic.Uint64

	mu      sync.Mutex
	changed loop.Cond // written, writing or closed
	// Block numbers: first <= written <= sealed, and checkpointed <= written.
	first        uint64 // oldest on disk, at the start of a segment
	checkpointed uint64 // blocks that the last durable checkpoint counts on
	written      uint64
	wanted       uint64  // blocks that an image needs written
	tail         []*page // the newest sealed blocks, and all that are not written
	sealed       uint64  // the number after tail's last
	open         *page
	writing      bool   // the writer goroutine runs
	writeErr     error  // why it is stuck, if it is
	oldest       uint64 // the first offset of block oldestOf-1, as last read
	oldestOf     uint64
	oldestRead   *oldestRead // nil unless one is under way
	sending      int         // images on their way out, and a segment being packed, which Trim must not outrun
	inherited    bool        // another feed has begun from this one, and no later image has been saved
	closed       bool
	toMend       map[uint64]mendingStage // the first blocks of the segments that Mend should check
	lostBefore   uint64                  // the end of the newest damaged segment that no replica has
	start        startState
	extending    int // calls of Extend, which write segments before first
	refusals     refusals
}

// page is a block in memory. Its published records never change, so readers use
// them in place, and its memory is used again only if none of them has it.
type page struct {
	block
	readers int
}

// New returns an empty feed that keeps its files in dir. Load attaches those
// that are there already.
func New(dir string, o Options) *Feed {
	o.FS, o.Process, o.SegmentBlocks = cmp.Or(o.FS, vfs.System), cmp.Or(o.Process, loop.System), cmp.Or(o.SegmentBlocks, segmentBlocks)
	o.Gate = cmp.Or(o.Gate, vfs.NewGate(o.Process, func() bool { return false }))
	if o.Packs == nil {
		o.Packs = func() bool { return o.Packing != nil }
	}
	if o.Hurried == nil {
		o.Hurried = func() bool { return false }
	}
	f := &Feed{Options: o, files: files{o.FS, dir, o.SegmentBlocks, o.Packing, new(sizes), new(vfs.Links)}, replacing: loop.NewLock(1), toMend: map[uint64]mendingStage{}}
	f.files.sizes.reset()
	f.moveTo(0, 0, openBlock(nil, 0))
	return f
}

// End returns the offset after the last published record.
func (f *Feed) End() uint64 { return f.end.Load() }

// Append adds a record of at most MaxRecord bytes, which readers and images may
// not see until Publish. It blocks while the disk is far behind, or full.
func (f *Feed) Append(record []byte) {
	if !f.filling.fits(record) {
		f.sealOpen()
	}
	f.filling = f.filling.add(record)
	f.unpublished++
}

// Publish shows all that has been appended.
func (f *Feed) Publish() {
	if f.unpublished > 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.publish()
	}
}

func (f *Feed) publish() {
	f.filling.setCount(f.filling.count() + f.unpublished)
	f.open.block, f.unpublished = f.filling, 0
	f.end.Store(f.open.end())
}

// EndSegment fills the segment with empty blocks, so that Trim can delete its records however few follow them.
// Every replica must call it after the same record. It publishes, and blocks as Append does.
func (f *Feed) EndSegment() {
	for f.filling.count()+f.unpublished > 0 || f.Have()%f.SegmentBlocks != 0 {
		f.sealOpen()
	}
}

// Backlogged reports whether so much waits for the disk that Append may soon block.
func (f *Feed) Backlogged() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return 4*(f.sealed-f.written) >= 3*f.SegmentBlocks && !f.closed
}

func (f *Feed) sealOpen() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.publish(); f.sealed-f.written >= f.SegmentBlocks && !f.closed; {
		f.changed.Wait(f.Process, &f.mu)
	}
	f.open.block = f.open.seal()
	f.tail = append(f.tail, f.open)
	f.sealed++
	var buf []byte
	// Two go for each that comes, until a tail that a slow write lengthened is short again.
	for range min(2, len(f.tail)-max(f.keptBlocks(), int(f.sealed-f.packStart(f.written)))) {
		if f.tail[0].readers == 0 {
			buf = f.tail[0].block
		}
		f.tail = slices.Delete(f.tail, 0, 1)
	}
	f.filling = openBlock(buf, f.open.end())
	f.open = &page{block: f.filling}
	f.startWriter()
}

// worthWriting holds for as long as a write fails, whatever its size, since only one that succeeds can clear Err.
func (f *Feed) worthWriting() bool {
	batch := f.writeBlocks()
	if f.Gate.Slow() {
		batch *= 2
	}
	return !f.closed && (f.writeErr != nil || f.sealed/batch > f.written/batch || f.written < min(f.wanted, f.sealed))
}

func (f *Feed) startWriter() {
	if !f.writing && f.worthWriting() {
		f.writing = true
		f.Process.Go(f.write)
	}
}

// write retries a failed write without end, because space may be freed and a
// record may never be dropped.
func (f *Feed) write() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.worthWriting() {
		from := f.written
		f.mu.Unlock()
		f.Gate.Enter() // the blocks that are sealed meanwhile go in the same write
		pack := f.Packs() && !f.postpones(from)
		f.mu.Lock()
		number, blocks := f.nextWrite(pack)
		f.mu.Unlock()
		err := f.files.overwritePlain(from, blocks[from-number:], pack)
		if err == nil {
			err = f.files.write(number, blocks, pack)
		}
		if err == nil {
			f.catchUp(number + uint64(len(blocks)))
		}
		f.Gate.Leave()
		if err != nil {
			loop.Sleep(context.Background(), f.Process, 100*time.Millisecond)
		}
		f.mu.Lock()
		f.writeErr = err
		if err == nil {
			f.written = number + uint64(len(blocks))
		} else if vfs.Refused(err) && !errors.Is(err, syscall.ENOSPC) { // a full disk has its own rules
			f.refusals.note(f.Process.Awake())
		}
		f.changed.Broadcast()
	}
	if n := len(f.tail); f.written == f.sealed && n > 0 && f.tail[n-1].count() == 0 {
		f.tail = nil // EndSegment has lengthened it, and no more blocks may come to shorten it
	}
	f.writing = false
	f.changed.Broadcast()
}

// packStart returns the first block of a block's pack.
func (f *Feed) packStart(number uint64) uint64 { return number - number%f.writeBlocks() }

// nextWrite returns the blocks to write, from a number on. It leaves out a pack that is not
// complete unless an image waits, and takes in what such an image had written early. It needs mu.
func (f *Feed) nextWrite(pack bool) (number uint64, blocks []block) {
	number = f.written
	end, inMemory := min(f.sealed, number+uint64(f.files.roomAfter(number))), f.sealed-uint64(len(f.tail))
	if whole := f.packStart(end); whole > number {
		if f.wanted <= whole {
			end = whole
		}
		if pack && f.packStart(number) >= inMemory {
			number = f.packStart(number)
		}
	}
	for _, p := range f.tail[number-inMemory : end-inMemory] {
		blocks = append(blocks, p.block)
	}
	return number, blocks
}

// Err returns the error that holds up writing, or nil.
func (f *Feed) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.writeErr
}

// Close stops writing, and releases a blocked Append.
func (f *Feed) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	f.changed.Broadcast()
	for f.writing {
		f.changed.Wait(f.Process, &f.mu)
	}
}

// Reset empties the feed and deletes its files.
func (f *Feed) Reset() error {
	loop.Await(f.Process, f.replacing)
	defer f.replacing.Release()
	f.resets.Add(1)
	f.Expire(0)
	f.mu.Lock()
	closed := f.closed
	for f.closed = true; f.writing; {
		f.changed.Wait(f.Process, &f.mu)
	}
	f.closed, f.checkpointed, f.writeErr, f.lostBefore = closed, 0, nil, 0
	f.unpacked, f.inherited, f.start = nil, false, startSure
	f.noted.Store(false)
	clear(f.toMend)
	f.files.sizes.reset()
	f.moveTo(0, 0, openBlock(nil, 0))
	f.mu.Unlock() // deleting may take long
	return f.FS.RemoveAll(f.files.dir)
}

// moveTo replaces the feed's position. The writer must be idle.
func (f *Feed) moveTo(first, written uint64, open block) {
	f.first, f.written, f.sealed, f.wanted, f.oldestOf, f.oldestRead = first, written, written, 0, 0, nil
	f.tail, f.open, f.filling, f.unpublished = nil, &page{block: open}, open, 0
	f.end.Store(open.end())
}
