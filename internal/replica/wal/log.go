package wal

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// MaxRecord is the largest payload.
const MaxRecord = 1 << 30

// ErrReleased is the result of reading a record that is no longer kept.
var ErrReleased = errors.New("the record has been released")

// Log is safe for concurrent use. Its callers must bound what they leave unsynced.
type Log struct {
	dir        string
	opts       Options
	work       chan struct{}
	open       context.Context // until Close begins
	beginClose context.CancelFunc
	closed     chan struct{}
	durable    atomic.Uint64
	deleting   loop.Lock
	writer     uint32
	reads      vfs.Reads

	oldestWrite time.Time

	mu     sync.Mutex
	queued batch
	// head is the position of the next record, and limit the end of its segment.
	head, limit uint64
	stale       uint64    // the head at the last Outdate
	lastBatch   uint64    // its size
	segments    []segment // oldest first
	spares      []vfs.File
	surplus     []vfs.File    // oldest first, until they are durably deleted
	writing     time.Duration // when the batch being written was begun, or zero
	stats       Stats
	stretch

	// These describe the newest segment, and are the write loop's own.
	written  span
	reserved int64
}

// batch is records laid out as on disk, but for their CRCs.
type batch struct {
	buf   []byte
	cuts  []cut
	wake  []Waker
	since time.Duration
	end   uint64
	after uint64 // the size of the record before the first

	opensTerm bool
}

// cut says that a new segment begins at buf[offset].
type cut struct {
	offset int
	start  uint64
	// fresh asks for a new file, though there may be spares.
	fresh bool
	seal  *seal.Seal
}

// Stats describes the log and the disk under it.
type Stats struct {
	// UnsyncedFor is the age of the oldest record that is not durable.
	UnsyncedFor time.Duration
	// ReadingFor is the age of the oldest Read that waits for the disk.
	ReadingFor time.Duration
	// UnsyncedBytes may not have reached the file system yet.
	UnsyncedBytes uint64
	// FsyncLatency is a moving average over the last few dozen batches, or the last few probes.
	FsyncLatency time.Duration
	Fsyncs       uint64
	WriteErrors  uint64
	// Stalled is why a write is being retried, or nil.
	Stalled error
	// LogBytes is the size of the segments that are kept.
	LogBytes int64
}

// Waker is told when a record is durable. Wake must not block.
type Waker interface{ Wake() }

// Append queues the record that encode appends to its argument, which must not
// be empty, and returns its position. It may stay queued until Flush or Wait.
// wake may be nil.
func (l *Log) Append(wake Waker, encode func([]byte) []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := &l.queued
	offset := len(b.buf)
	b.buf = encode(append(b.buf, make([]byte, recordPrefix)...))
	size := uint64(len(b.buf) - offset)
	le.PutUint32(b.buf[offset:], uint32(size-recordPrefix))
	l.makeRoom(offset, size)
	at := l.head
	l.head += size
	b.end = l.head
	if n := len(b.wake); wake != nil && (n == 0 || b.wake[n-1] != wake) {
		b.wake = append(b.wake, wake)
	}
	if offset == 0 {
		b.since, b.after = l.now(), l.lastRecord
	}
	l.lastRecord = size
	return at
}

// OpensTerm says that a queued record holds a new leader's first entry. It only affects Linger.
func (l *Log) OpensTerm() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued.opensTerm = true
}

// Flush has the queued records written, and does not wait for it.
func (l *Log) Flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued.buf) > 0 {
		loop.Signal(l.work)
	}
}

// bell has room for one value.
type bell chan struct{}

func (c bell) Wake() { loop.Signal(c) }

func (l *Log) now() time.Duration { return l.opts.Process.Now() }

// Durable returns a position below which every record is on disk.
func (l *Log) Durable() uint64 { return l.durable.Load() }

// Wait returns once every record queued before the call is durable.
func (l *Log) Wait(ctx context.Context) error {
	wake := make(bell, 1)
	l.mu.Lock()
	end := l.head
	if l.Durable() < end {
		l.queued.wake = append(l.queued.wake, wake)
		loop.Signal(l.work)
	}
	l.mu.Unlock()
	for l.Durable() < end {
		if !l.opts.Process.Wait(ctx, wake, loop.Forever) {
			return ctx.Err()
		}
	}
	return nil
}

// Read returns the payload of the durable record at a position that Append or Open gave.
func (l *Log) Read(at uint64) ([]byte, error) {
	l.mu.Lock()
	i := l.segmentAfter(at)
	if i == 0 {
		l.mu.Unlock()
		return nil, ErrReleased
	}
	s, end := l.segments[i-1], l.head
	if i < len(l.segments) {
		end = l.segments[i].start + recordsAt(l.segments[i].seal)
	}
	l.mu.Unlock()
	defer l.reads.End(l.reads.Begin(l.opts.Process))
	// If the file is reused meanwhile, the CRC fails.
	offset, room := int64(at-s.start), int64(end-at)
	payload, err := s.readRecord(io.NewSectionReader(s.seal.ReaderAt(s.file), offset, room), offset, room, nil)
	panicIfFailed(err)
	return payload, err
}

// segmentAfter returns the index of the first that starts beyond a position. It needs l.mu.
func (l *Log) segmentAfter(at uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > at })
}

// Writer returns a random number that names this opening of the log.
func (l *Log) Writer() uint32 { return l.writer }

// WriterOf returns the Writer of a durable record, or 0 if it has been released.
// Where a release drew each salt by itself, it is a number that names nobody.
func (l *Log) WriterOf(at uint64) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := l.segmentAfter(at)
	if i == 0 {
		return 0
	}
	return l.segments[i-1].salt ^ stir(l.segments[i-1].start)
}

// Bounds returns the lowest position still kept, and that of the next record.
func (l *Log) Bounds() (oldest, head uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.oldest(), l.head
}

func (l *Log) oldest() uint64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[0].start
}

// OutdatedBefore returns the position up to which the log must be released, for all that it keeps to be under the current
// storage key. That is 0 if it all is, and the highest position until another record has been written.
func (l *Log) OutdatedBefore() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outdatedBefore()
}

// Outdate has all that the log now holds count as outdated, whatever its key.
func (l *Log) Outdate() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stale = l.head
}

// outdated takes a segment's start and key. It needs l.mu.
func (l *Log) outdated(start uint64, key seal.KeyID) bool {
	return start < l.stale || l.opts.Keys.Outdated(key)
}

func (l *Log) outdatedBefore() uint64 {
	next := uint64(math.MaxUint64)
	for _, s := range slices.Backward(l.segments) {
		if l.outdated(s.start, s.seal.KeyID()) {
			return next
		}
		next = s.start
	}
	return 0
}

// Release gives up the segments that hold only records below before.
func (l *Log) Release(before uint64) error {
	l.mu.Lock()
	for len(l.segments) > 1 && l.segments[1].start <= min(before, l.Durable()) {
		l.spares = append(l.spares, l.segments[0].file)
		if l.segments[1].start-l.segments[0].start > 2*uint64(l.opts.SegmentSize) || l.outdated(l.segments[0].start, l.segments[0].seal.KeyID()) {
			// It is too large or too revealing to keep, and without it the older files would be replayed with a gap.
			l.keepSpares(0)
		}
		l.segments = l.segments[1:]
	}
	l.keepSpares(maxSpares)
	l.mu.Unlock()
	return l.deleteSurplus()
}

// HasOutdated reports whether some file may still hold a record that is not under the current storage key.
func (l *Log) HasOutdated() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outdatedBefore() != 0 || len(l.surplus) > 0
}

// Stats describes the log at this moment.
func (l *Log) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.stats
	s.ReadingFor = l.reads.Longest(l.opts.Process)
	s.LogBytes, s.UnsyncedBytes = int64(l.limit-l.oldest()), l.head-l.Durable()
	if l.writing != 0 {
		s.UnsyncedFor = l.now() - l.writing
	} else if len(l.queued.buf) > 0 {
		s.UnsyncedFor = l.now() - l.queued.since
	}
	return s
}

// Slow says whether syncs are slow just now, or have been lately.
func (l *Log) Slow() bool {
	s := l.Stats()
	return max(s.FsyncLatency, s.UnsyncedFor/2) >= slowSync
}

// Close writes what is queued, unless the disk refuses it. Nothing may be appended afterwards.
func (l *Log) Close() error {
	l.beginClose()
	loop.Await(l.opts.Process, l.closed)
	return errors.Join(l.Stats().Stalled, l.closeFiles())
}

func (l *Log) closeFiles() error {
	var err error
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	for _, f := range l.spares {
		err = errors.Join(err, f.Close())
	}
	for _, f := range l.surplus {
		_ = f.Close() // it may be closed already
	}
	return err
}
