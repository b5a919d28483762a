package direct

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// MakeDir is os.MkdirAll, and makes each new directory's name durable.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(MakeDir(filepath.Dir(dir)), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	return Sync(filepath.Dir(dir))
}

// Sync makes a file or directory durable, as MustSync does.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	MustSync(file)
	return file.Close()
}

// MustSync ends the process if a sync fails. The kernel may have dropped the
// pages, so a retry could report success for data that is gone; a restart
// writes them again from the log.
func MustSync(file *os.File) {
	if err := file.Sync(); err != nil {
		panic(err)
	}
}
