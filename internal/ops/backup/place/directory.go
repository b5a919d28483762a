package place

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"fernmoor.example/reweave/internal/store/vfs"
)

type directory string

func (d directory) String() string          { return string(d) }
func (d directory) path(name string) string { return filepath.Join(string(d), name) }

// unfinished holds the files that are being written.
func (d directory) unfinished() directory { return directory(d.path(".unfinished")) }

func (d directory) Put(_ context.Context, name string, fill func(io.Writer) error) error {
	if err := vfs.MakeDir(vfs.System, string(d.unfinished())); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(d.path(name), renameio.WithTempDir(string(d.unfinished())), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // Tidy removes what this cannot
	if err := fill(file); err != nil {
		return err
	}
	return errors.Join(file.CloseAtomicallyReplace(), vfs.Sync(vfs.System, string(d)))
}

func (d directory) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.path(name))
}

func (d directory) List(context.Context) (files []File, _ error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if info, err := os.Stat(d.path(entry.Name())); err == nil && info.Mode().IsRegular() {
			files = append(files, File{entry.Name(), info.Size(), info.ModTime()})
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, err
}

func (d directory) Remove(_ context.Context, name string) error { return os.RemoveAll(d.path(name)) }

func (d directory) Tidy(ctx context.Context, abandoned func(File) bool) error {
	files, err := d.unfinished().List(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if abandoned(file) {
			err = errors.Join(err, d.unfinished().Remove(ctx, file.Name))
		}
	}
	return err
}
