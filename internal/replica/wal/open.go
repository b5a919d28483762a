package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

const suffix = ".log"

// Options are a log's settings.
type Options struct {
	// FS and Process default to the real ones.
	FS          vfs.FS
	Process     loop.Process
	SegmentSize int64
	// SyncInterval is the least time between the starts of two fsyncs. On a fast
	// disk it trades a little latency for fewer, larger writes.
	SyncInterval time.Duration
	Logger       *slog.Logger
	// Keys may be nil.
	Keys *seal.Keyring
}

// Open reads the log in dir, which must exist, and gives each record to replay
// in order. The payload is valid only during the call. Damage costs the rest of
// its segment, so replay must be able to tell when records are missing. It may
// also be given records that had been released. A read that fails is no damage, and fails Open.
func Open(dir string, opts Options, replay func(at uint64, payload []byte) error) (*Log, error) {
	opts.FS, opts.Process = cmp.Or(opts.FS, vfs.System), cmp.Or(opts.Process, loop.System)
	l := &Log{dir: dir, opts: opts, work: loop.NewBell(), closed: make(chan struct{}), deleting: loop.NewLock(1), writer: uint32(opts.Process.Uint64())}
	l.open, l.beginClose = context.WithCancel(context.Background())
	names := loop.NewGroup(opts.Process) // beside the last segment's sync, since each may take a second
	names.Try(func() error { return vfs.Sync(opts.FS, dir) })
	if err := errors.Join(l.recover(replay), names.Wait()); err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	l.durable.Store(l.head)
	opts.Process.Go(l.writeLoop)
	return l, nil
}

func (l *Log) recover(replay func(at uint64, payload []byte) error) error {
	names, err := l.opts.FS.List(l.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		f, err := l.opts.FS.Open(filepath.Join(l.dir, name), os.O_RDWR)
		if err != nil {
			return err
		}
		switch h, err := readHeader(f, l.opts.Keys); {
		case err == nil:
			l.segments = append(l.segments, segment{h, f})
		case errors.Is(err, errNoHeader):
			l.spares = append(l.spares, f)
			if err := clearHeader(f); err != nil {
				return err
			}
		default:
			return errors.Join(fmt.Errorf("%s: %w", f.Name(), err), f.Close())
		}
	}
	slices.SortFunc(l.segments, func(a, b segment) int { return cmp.Compare(a.start, b.start) })
	// A killed process leaves writes that can be read and are not yet durable.
	// Each segment is synced before the next begins, so they lie in the last.
	if n := len(l.segments); n > 0 {
		if err := l.segments[n-1].file.SyncData(); err != nil {
			return err
		}
	}
	for i, s := range l.segments {
		// The oldest may have been released, and a power cut may have kept its header and some records of its next life.
		if i > 1 && s.previous.start == l.written.start && s.previous.end > l.written.end {
			l.opts.Logger.Warn("the log is damaged; what is missing will come from the other replicas",
				"bytes", s.previous.end-l.written.end)
		}
		if err := l.replaySegment(s, replay); err != nil {
			return fmt.Errorf("%s: %w", s.file.Name(), err)
		}
	}
	return nil
}

// clearHeader makes a file a spare for good. Were its header to read well at a later start,
// its records could be replayed after newer ones.
func clearHeader(f vfs.File) error {
	found, zeros := make([]byte, headerSize), make([]byte, headerSize)
	if _, err := f.ReadAt(found, 0); err != nil && !isEnd(err) {
		return err
	}
	if bytes.Equal(found, zeros) {
		return nil
	}
	if _, err := f.WriteAt(zeros, 0); err != nil {
		return err
	}
	return f.SyncData()
}

// OldestWrite returns when the file that has been left alone for longest was last written, of the segments that Open found.
// It is zero if there were none.
func (l *Log) OldestWrite() time.Time { return l.oldestWrite }

func (l *Log) replaySegment(s segment, replay func(at uint64, payload []byte) error) error {
	info, err := l.opts.FS.Stat(s.file.Name())
	if err != nil {
		return err
	}
	if l.oldestWrite.IsZero() || info.Modified.Before(l.oldestWrite) {
		l.oldestWrite = info.Modified
	}
	end, err := s.scan(s.file, info.Size, replay)
	l.written = span{s.start, end}
	// Nothing is ever added to a recovered segment: older bytes may lie beyond its end.
	l.head = max(l.head, s.start+uint64(info.Size))
	l.start, l.limit = l.head, l.head
	return err
}
