package wal

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	retryInterval = 100 * time.Millisecond
	maxIdleBuffer = 16 << 20
	slowSync      = timing.DiskStretched
	// longestSync is the most that one stall counts for in the average.
	longestSync = 16 * time.Second
	probeEvery  = 2 * time.Second
)

func (l *Log) writeLoop() {
	defer close(l.closed)
	var b batch
	var next time.Duration // the earliest for a sync
	for last := false; !last; {
		l.awaitWork()
		last = l.open.Err() != nil
		if early := next - l.now(); early > 0 {
			loop.Sleep(context.Background(), l.opts.Process, early)
		}
		if cap(b.buf) > maxIdleBuffer {
			b.buf = nil
		}
		l.mu.Lock()
		b, l.queued = l.queued, batch{buf: b.buf[:0], cuts: b.cuts[:0], wake: b.wake[:0]}
		l.writing, l.lastBatch = b.since, uint64(len(b.buf))
		loop.Try(l.work) // for records that are in this batch
		l.mu.Unlock()
		began := l.now()
		if len(b.buf) > 0 && !l.commit(&b) {
			return
		}
		for _, c := range b.wake {
			c.Wake()
		}
		took := l.now() - began
		if took >= slowSync {
			l.opts.Logger.Debug("a sync of the log was slow", "took", took.String(), "bytes", len(b.buf))
		}
		next = began + max(l.opts.SyncInterval, took+Linger(took, b.opensTerm))
	}
}

// Linger is the pause after a batch that took so long. What a sync sets off, such
// as a new leader's first entry, arrives a round trip later. Were the next sync
// under way by then, each step of an election or a change would wait for two.
// After a term's first entry, a node must also set up all its new leaders.
func Linger(took time.Duration, opensTerm bool) time.Duration {
	switch {
	case took < slowSync:
		return 0
	case opensTerm:
		return min(took/4, 125*time.Millisecond)
	}
	return 25 * time.Millisecond
}

// commit makes b durable. It returns false only if the log closes while stalled.
func (l *Log) commit(b *batch) bool {
	began, from := l.now(), 0
	for _, c := range b.cuts {
		if !l.extend(b.buf[from:c.offset], false) || !l.retry(func() error { return l.roll(c) }) {
			return false
		}
		from = c.offset
	}
	if !l.extend(b.buf[from:], true) {
		return false
	}
	l.durable.Store(b.end)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = 0
	l.stats.Fsyncs++
	l.stats.FsyncLatency += (min(l.now()-began, longestSync) - l.stats.FsyncLatency) / time.Duration(min(l.stats.Fsyncs, 16))
	return true
}

// awaitWork probes a disk that has been slow, since a quiet log has no other syncs to show that it has recovered.
func (l *Log) awaitWork() {
	for l.Stats().FsyncLatency >= min(timing.DiskSlow, slowSync) {
		if l.opts.Process.Wait(l.open, l.work, probeEvery) || l.open.Err() != nil {
			return
		}
		l.probe()
	}
	l.opts.Process.Wait(l.open, l.work, loop.Forever)
}

// probe times a write and a sync where the next record will go. A zero is no record.
func (l *Log) probe() {
	l.mu.Lock()
	s, began := l.segments[len(l.segments)-1], l.now()
	l.mu.Unlock()
	if _, err := s.file.WriteAt(make([]byte, 1), int64(l.written.end-s.start)); err != nil {
		return // the next record meets it again
	}
	mustSync(s.file)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.FsyncLatency += (min(l.now()-began, longestSync) - l.stats.FsyncLatency) / 4
}

// extend adds records to the newest segment and syncs it. Only a segment that stays open gets room for more:
// in any other, that room would be lost until its release, and UnsyncedBytes would not have foretold it.
func (l *Log) extend(records []byte, staysOpen bool) bool {
	if len(records) == 0 {
		return true
	}
	l.mu.Lock()
	s, stretching := l.segments[len(l.segments)-1], l.stretching
	l.mu.Unlock()
	offset := int64(l.written.end - s.start)
	l.reserve(s, offset+int64(len(records)), stretching && staysOpen)
	for i := 0; i < len(records); {
		next := i + recordPrefix + int(le.Uint32(records[i:]))
		le.PutUint32(records[i+4:], s.checksum(offset+int64(i), records[i+recordPrefix:next]))
		i = next
	}
	s.seal.XORAt(records, offset)
	if !l.retry(func() error { _, err := s.file.WriteAt(records, offset); return err }) {
		return false
	}
	mustSync(s.file)
	l.written.end += uint64(len(records))
	return true
}

// mustSync ends the process if it fails. The kernel may have dropped the pages, and a second
// fsync would report success. Only a restart, after which this disk is suspect, is safe.
func mustSync(f vfs.File) {
	if err := f.SyncData(); err != nil {
		panic(fmt.Errorf("fsync of %s failed: %w", f.Name(), err))
	}
}

// roll begins a segment, in a released file if there is one.
func (l *Log) roll(c cut) error {
	f, err := l.takeFile(c.fresh)
	if err != nil {
		return err
	}
	h := header{start: c.start, previous: l.written, salt: l.writer ^ stir(c.start), seal: c.seal}
	_, err = f.WriteAt(h.encode(), 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.spares = append(l.spares, f)
		return err
	}
	l.segments = append(l.segments, segment{h, f})
	l.written, l.reserved = span{c.start, c.start + recordsAt(c.seal)}, l.opts.SegmentSize
	return nil
}

// panicIfFailed ends the process for the errors that waiting does not mend. A node that
// has gone is replaced at once, and holds no file open on a disk that must be checked.
func panicIfFailed(err error) {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
		panic(fmt.Errorf("the disk has failed: %w", err))
	}
}

// retry repeats a write until it works, as it will once a full disk has room.
func (l *Log) retry(write func() error) bool {
	for failed := false; ; failed = true {
		err := write()
		if err == nil && !failed {
			return true
		}
		panicIfFailed(err)
		l.mu.Lock()
		l.stats.Stalled = err
		if err != nil {
			l.stats.WriteErrors++
		}
		l.mu.Unlock()
		if err == nil {
			l.opts.Logger.Info("the log takes writes again")
			return true
		}
		if !failed {
			l.opts.Logger.Error("cannot write the log; retrying until the disk takes it", "error", err)
		}
		if !loop.Sleep(l.open, l.opts.Process, retryInterval) {
			return false
		}
	}
}
