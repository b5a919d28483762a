package fs

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// OS is the real file system.
var OS FS = system{}

type system struct{}

func (system) Open(path string, flag int) (File, error) {
	f, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (s system) OpenDirect(path string, flag int) (File, error) {
	f, err := s.Open(path, flag|uncached)
	if errors.Is(err, unix.EINVAL) { // the file may have been made all the same
		return s.Open(path, flag&^os.O_EXCL)
	}
	return f, err
}

func (system) Stat(path string) (Info, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Info{}, err
	}
	return Info{info.Size(), info.ModTime()}, nil
}

func (system) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (system) Mkdir(dir string) error       { return os.Mkdir(dir, 0o700) }
func (system) Rename(from, to string) error { return os.Rename(from, to) }
func (system) RemoveAll(path string) error  { return os.RemoveAll(path) }
func (system) Abort(cause error)            { panic(cause) }

func (system) Space(dir string) (Space, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return Space{Available: s.Bavail * uint64(s.Bsize), Total: s.Blocks * uint64(s.Bsize)}, nil
}

func (system) Lock(dir string) (io.Closer, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", dir, err), f.Close())
	}
	return f, nil
}

type osFile struct{ *os.File }

func (f osFile) WriteBuffersAt(buffers [][]byte, offset int64) error {
	n, err := unix.Pwritev(int(f.Fd()), buffers, offset)
	for _, b := range buffers {
		n -= len(b)
	}
	if err == nil && n < 0 {
		err = io.ErrShortWrite
	}
	if err != nil {
		return &os.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}
