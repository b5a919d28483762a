package replica

import (
	"context"
	"io"
	"path/filepath"

	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// stateFile describes one that was written.
type stateFile struct {
	size int64
	crc  uint32 // the last frame's, which covers all
}

// writeState replaces the file at path, durably and in one step, and says what it wrote.
//
// A state file is a stream of frames, under a seal that may be nil, padded with zeros. It goes to and from the
// disk a block at a time, past the page cache. That saves the CPU of filling the
// cache, and leaves no backlog for the log's fsync to queue behind.
func writeState(ctx context.Context, files vfs.FS, path string, s *seal.Seal, p consensus.Point, body func(io.Writer) error) (stateFile, error) {
	if err := vfs.MakeDir(files, filepath.Dir(path)); err != nil {
		return stateFile{}, err
	}
	file, frames := &meteredFile{ctx: ctx}, new(frameWriter)
	err := vfs.Replace(files, path, vfs.Direct, func(to io.Writer) error {
		file.file = to
		w := vfs.NewWriter(file)
		sealed, err := s.Writer(w)
		if err != nil {
			return err
		}
		frames.w = sealed
		if err := frames.state(p, body); err != nil {
			return err
		}
		return w.Flush()
	})
	return stateFile{file.size, frames.crc}, err
}

// meteredFile counts what is written, and fails once ctx ends.
type meteredFile struct {
	ctx  context.Context
	file io.Writer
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
