package fs

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
)

// PartialSuffix ends the name of a file that Replace has not finished.
const PartialSuffix = ".partial"

// MakeDir is os.MkdirAll, and makes each new directory's name durable.
func MakeDir(disk FS, dir string) error {
	if _, err := disk.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MakeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.Mkdir(dir); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return Sync(disk, parent)
}

// Sync opens a file or directory for MustSync.
func Sync(disk FS, path string) error {
	f, err := disk.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	MustSync(disk, f)
	return f.Close()
}

// MustSync ends the process if a sync fails. The kernel may have dropped the
// pages, so a retry could report success for data that is gone; a restart
// writes them again from the log.
func MustSync(disk FS, f File) {
	if err := f.Sync(); err != nil {
		disk.Abort(err)
	}
}

// Replace puts what write writes in place of a file, durably and in one step. open is
// disk's Open or OpenDirect. Two calls for one path must not overlap.
func Replace(disk FS, open func(string, int) (File, error), path string, write func(io.Writer) error) error {
	f, err := open(path+PartialSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if err = write(io.NewOffsetWriter(f, 0)); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = disk.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, disk.RemoveAll(f.Name()))
	}
	return Sync(disk, filepath.Dir(path))
}

// WriteFile is Replace for a small file.
func WriteFile(disk FS, path string, data []byte) error {
	return Replace(disk, disk.Open, path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile returns all of a file.
func ReadFile(disk FS, path string) ([]byte, error) {
	f, err := disk.Open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(FromStart(f))
}

// FromStart reads a file to its end.
func FromStart(f File) io.Reader { return io.NewSectionReader(f, 0, math.MaxInt64) }
