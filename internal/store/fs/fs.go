// Package fs is the file system as a node uses it: an interface, so that package
// fake can stand in for the disk, and the few routines that are built on it.
//
// What is written is durable once its file is synced. A name that is made,
// changed or removed is durable once its directory is synced.
package fs

import (
	"io"
	"time"
)

// FS is one process's access to files, which only their owner may read. It is safe
// for concurrent use. Any method may wait, and errors match those of package os.
type FS interface {
	// Open takes the flags of os.OpenFile but O_APPEND. A directory may be opened to sync it.
	Open(path string, flag int) (File, error)
	// OpenDirect is Open past the page cache, where there is a way. See Align.
	OpenDirect(path string, flag int) (File, error)
	Stat(path string) (Info, error)
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	Mkdir(dir string) error
	// Rename works within one directory.
	Rename(from, to string) error
	// RemoveAll takes a file or a whole directory, and does not mind if there is none.
	RemoveAll(path string) error
	// Space measures the file system that holds dir.
	Space(dir string) (Space, error)
	// Lock keeps other processes out of dir until the result is closed.
	Lock(dir string) (io.Closer, error)
	// Abort ends the process, because the disk has failed. A fake returns instead,
	// once nothing that the process does can matter any more.
	Abort(cause error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteBuffersAt writes them end to end, in one operation.
	WriteBuffersAt(buffers [][]byte, offset int64) error
	// Reserve claims size bytes, so that writing them cannot run out of space.
	Reserve(size int64) error
	Sync() error
	// SyncData is Sync without the timestamps.
	SyncData() error
	Name() string
}

// Info describes a file.
type Info struct {
	Size     int64
	Modified time.Time
}

// Space is in bytes.
type Space struct{ Available, Total uint64 }
