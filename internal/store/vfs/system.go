package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// System is the real file system.
var System FS = system{}

type system struct{}

func (system) Open(path string, flag int) (File, error) {
	direct := 0
	if flag&Direct != 0 {
		direct = uncached
	}
	flag &^= Direct
	file, err := os.OpenFile(path, flag|direct, 0o600)
	if direct != 0 && errors.Is(err, unix.EINVAL) { // this file system has only the cache
		file, err = os.OpenFile(path, flag&^os.O_EXCL, 0o600)
	}
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

func (system) Stat(path string) (Info, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Info{}, err
	}
	return Info{info.Size(), info.ModTime()}, nil
}

func (system) List(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (system) Mkdir(dir string) error       { return os.Mkdir(dir, 0o700) }
func (system) Rename(from, to string) error { return os.Rename(from, to) }
func (system) Link(from, to string) error   { return os.Link(from, to) }
func (system) RemoveAll(path string) error  { return os.RemoveAll(path) }

func (system) Space(dir string) (available, total uint64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return s.Bavail * uint64(s.Bsize), s.Blocks * uint64(s.Bsize), nil
}

func (system) Lock(dir string) (io.Closer, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", dir, err), f.Close())
	}
	return systemLock{f}, nil
}

type systemLock struct{ *os.File }

// Close unlocks first, since a child process that is starting has a copy of the descriptor.
func (l systemLock) Close() error {
	return errors.Join(unix.Flock(int(l.Fd()), unix.LOCK_UN), l.File.Close())
}

type systemFile struct{ *os.File }

func (f systemFile) WriteAllAt(buffers [][]byte, offset int64) error {
	n, err := unix.Pwritev(int(f.Fd()), buffers, offset)
	for _, b := range buffers {
		n -= len(b)
	}
	if err == nil && n < 0 {
		err = io.ErrShortWrite
	}
	if err != nil {
		return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	return nil
}
