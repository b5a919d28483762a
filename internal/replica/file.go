package replica

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/direct"
	"fernmoor.example/reweave/internal/store/disk"
)

// A state file is a stream of frames, padded with zeros. It goes to and from the
// disk a block at a time, past the page cache. That saves the CPU of filling the
// cache, and leaves no backlog for the log's fsync to queue behind.
const partialSuffix = ".partial"

// writeState replaces the file at path, durably and in one step, and returns its size.
func writeState(ctx context.Context, path string, p consensus.Point, body func(io.Writer) error) (int64, error) {
	f, err := direct.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	file := &meteredFile{ctx: ctx, file: f}
	w := direct.NewWriter(file)
	if err = (&frameWriter{w: w}).state(p, body); err == nil {
		err = errors.Join(w.Flush(), f.Sync())
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return 0, errors.Join(err, os.Remove(f.Name()))
	}
	return file.size, disk.SyncDir(filepath.Dir(path))
}

// meteredFile counts what is written, and fails once ctx ends.
type meteredFile struct {
	ctx  context.Context
	file *os.File
	size int64
}

func (m *meteredFile) Write(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := m.file.Write(p)
	m.size += int64(n)
	return n, err
}
