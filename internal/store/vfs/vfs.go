// Package vfs is the file system as durable storage needs it, behind an
// interface, so that a simulation can crash, fill, slow and rot it.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// FS gives errors as package os does. What it creates is for its owner alone.
type FS interface {
	// Open takes the flags of os.OpenFile, and Direct. It opens a directory too, for Sync.
	Open(path string, flag int) (File, error)
	Stat(path string) (Info, error)
	// List returns the names in a directory, in order.
	List(dir string) ([]string, error)
	Mkdir(dir string) error
	Rename(from, to string) error
	// Link gives a file a second name.
	Link(from, to string) error
	// RemoveAll succeeds if there is nothing to remove.
	RemoveAll(path string) error
	// Space returns the bytes of the file system that holds dir.
	Space(dir string) (available, total uint64, err error)
	// Lock keeps other processes out of dir until the result is closed.
	Lock(dir string) (io.Closer, error)
}

// File is an open file. Nothing written is durable before a sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	// WriteAllAt writes buffers one after another, in one operation.
	WriteAllAt(buffers [][]byte, offset int64) error
	// Reserve claims room, so that writing up to that size cannot run out of it.
	Reserve(size int64) error
	Sync() error
	// SyncData is Sync without waiting for timestamps.
	SyncData() error
}

// Info describes a file.
type Info struct {
	Size     int64
	Modified time.Time
}

// Direct opens a file past the page cache, where the system can, for reads and writes that are aligned.
//
// Data that is written once and seldom read gains nothing from the cache, and
// pays for a fresh page, a copy and a later write-back: a quarter of a busy
// node's CPU on virtual machines. A direct write still needs a sync to be durable.
const Direct = 1 << 30

// MakeDir is os.MkdirAll, and makes each new directory's name durable.
func MakeDir(files FS, dir string) error {
	if _, err := files.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeDir(files, filepath.Dir(dir)); err != nil {
		return err
	}
	// Whoever made the parent may not have come to its sync. One that cannot be synced is not ours.
	if above, err := files.Open(filepath.Dir(filepath.Dir(dir)), os.O_RDONLY); err == nil {
		_ = errors.Join(above.Sync(), above.Close())
	}
	if err := files.Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return Sync(files, filepath.Dir(dir))
}

// Sync makes a file durable, or a directory's creations, renames and removals, as MustSync does.
func Sync(files FS, path string) error {
	file, err := files.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	MustSync(file)
	return file.Close()
}

// MustSync ends the process if a sync fails. The kernel may have dropped the
// pages, so a retry could report success for data that is gone; a restart
// writes them again from the log.
func MustSync(file File) {
	if err := file.Sync(); err != nil {
		panic(err)
	}
}

// Refused reports whether the system failed an operation for another reason than that a file is missing: for want of
// permission or descriptors, say, or with an I/O error. That says nothing of what the file holds, so nothing may be given up for it.
func Refused(err error) bool {
	_, ofSystem := errors.AsType[*fs.PathError](err)
	return ofSystem && !errors.Is(err, fs.ErrNotExist)
}

// Damaged reports whether an error in reading a file is a reason to write it anew: it is missing, fails its checks, or lies on a bad sector.
func Damaged(err error) bool { return err != nil && !Refused(err) || errors.Is(err, syscall.EIO) }

// Contents returns a reader of the whole file.
func Contents(file File) io.Reader { return io.NewSectionReader(file, 0, 1<<62) }

// ReadFile is os.ReadFile.
func ReadFile(files FS, path string) ([]byte, error) {
	file, err := files.Open(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(Contents(file))
}

// PartialSuffix ends the name of a file that Replace has yet to finish.
const PartialSuffix = ".partial"

// Replace puts what write gives in the place of a file, durably and in one step. flag may be Direct.
func Replace(files FS, path string, flag int, write func(io.Writer) error) error {
	file, err := files.Open(path+PartialSuffix, flag|os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	err = write(io.NewOffsetWriter(file, 0))
	if err == nil {
		MustSync(file)
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = files.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, files.RemoveAll(file.Name()))
	}
	return Sync(files, filepath.Dir(path))
}

// WriteFile is Replace with the given content.
func WriteFile(files FS, path string, content []byte) error {
	return Replace(files, path, 0, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}
