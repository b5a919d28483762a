package wal

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	// Prepare keeps minSpares files ready, and Release keeps at most maxSpares. The gap
	// holds what one checkpoint frees, so that a steady log deletes and fills no files.
	minSpares, maxSpares = 5, 9
	// fillBytes at a time do not hold up the log's own syncs for long.
	fillBytes = 1 << 20
)

// Prepare makes a spare file if there are too few, and fills it with zeros. The
// first write to a block that is merely reserved changes the file system's
// journal too, which makes a sync take about three times the operations.
// It does nothing while the disk is slow: the spares are for just that time.
func (l *Log) Prepare(ctx context.Context) error {
	l.mu.Lock()
	enough := len(l.spares) >= minSpares
	l.mu.Unlock()
	if enough || l.Slow() {
		return nil
	}
	f, err := l.newFile()
	if err != nil {
		return err
	}
	zeros := make([]byte, min(fillBytes, l.opts.SegmentSize))
	for at := int64(0); at < l.opts.SegmentSize && err == nil && ctx.Err() == nil && !l.Slow(); at += fillBytes {
		_, err = f.WriteAt(zeros[:min(fillBytes, l.opts.SegmentSize-at)], at)
		if err == nil {
			mustSync(f)
		}
	}
	if err != nil {
		return errors.Join(err, l.remove(f))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, f)
	return nil
}

func (l *Log) takeFile(fresh bool) (vfs.File, error) {
	l.mu.Lock()
	// While the log has outdated segments, a spare may have outdated records, which a new life would not wholly cover.
	if len(l.spares) > 0 && !fresh && l.outdatedBefore() == 0 {
		defer l.mu.Unlock()
		f := l.spares[0]
		l.spares = l.spares[1:]
		return f, nil
	}
	l.mu.Unlock()
	return l.newFile()
}

func (l *Log) newFile() (vfs.File, error) {
	f, err := l.opts.FS.Open(filepath.Join(l.dir, strconv.FormatUint(l.opts.Process.Uint64(), 10)+suffix), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(f.Reserve(l.opts.SegmentSize), vfs.Sync(l.opts.FS, l.dir)); err != nil {
		return nil, errors.Join(err, l.remove(f))
	}
	return f, nil
}

// Shed deletes all spare files but one, for a disk that needs their room.
func (l *Log) Shed() error {
	l.mu.Lock()
	l.keepSpares(1)
	l.mu.Unlock()
	return l.deleteSurplus()
}

// keepSpares makes the oldest spares surplus until so many are left. It needs l.mu.
func (l *Log) keepSpares(left int) {
	n := max(0, len(l.spares)-left)
	l.surplus, l.spares = append(l.surplus, l.spares[:n]...), l.spares[n:]
}

// deleteSurplus leaves what it cannot delete to the next call.
func (l *Log) deleteSurplus() error {
	if !loop.Try(l.deleting) {
		return nil
	}
	defer l.deleting.Release()
	l.mu.Lock()
	files := slices.Clone(l.surplus)
	l.mu.Unlock()
	if len(files) == 0 {
		return nil
	}
	var err error
	for _, f := range files {
		_ = f.Close() // it was synced, and an earlier call may have closed it
		err = errors.Join(err, l.opts.FS.RemoveAll(f.Name()))
	}
	if err := errors.Join(err, vfs.Sync(l.opts.FS, l.dir)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.surplus = l.surplus[len(files):]
	return nil
}

func (l *Log) remove(f vfs.File) error { return errors.Join(l.opts.FS.RemoveAll(f.Name()), f.Close()) }
