package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Links gives second names to files, in directories that need not exist, and leaves the syncs for later.
// The zero value is ready, and is safe for concurrent use.
type Links struct {
	mu       sync.Mutex
	unsynced []string // directories
}

// Share gives a file that will never change a second name, or copies it where the file system
// has no links. The file and its path must be durable. The new name is so only after Sync.
func (l *Links) Share(files FS, from, to string) error {
	dirs := []string{filepath.Dir(to)} // up to the first that holds both
	for dir := dirs[0]; !strings.HasPrefix(from, dir+string(filepath.Separator)) && dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		dirs = append(dirs, dir)
	}
	l.mu.Lock()
	l.unsynced = append(l.unsynced, dirs...)
	l.mu.Unlock()
	for _, dir := range slices.Backward(dirs[:len(dirs)-1]) {
		if err := files.Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if files.Link(from, to) == nil {
		return nil
	}
	original, err := files.Open(from, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer original.Close()
	return Replace(files, to, 0, func(w io.Writer) error {
		_, err := io.Copy(w, Contents(original))
		return err
	})
}

// Sync makes the names durable, but for those that have been deleted since. It must not run beside Share.
func (l *Links) Sync(files FS) error {
	l.mu.Lock()
	dirs := slices.Compact(slices.Sorted(slices.Values(l.unsynced)))
	l.mu.Unlock()
	for _, dir := range dirs {
		if err := Sync(files, dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsynced = nil
	return nil
}
