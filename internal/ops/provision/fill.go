package provision

import (
	"errors"
	"os"
	"path/filepath"

	"fernmoor.example/reweave/internal/store/vfs"
)

// ScratchName is that of the directory in which FillAtOnce works.
const ScratchName = "restoring" + vfs.PartialSuffix

// FillAtOnce has fill make a cluster's files in a directory inside, from which they move up only if it succeeds.
// It may put other files in scratch. Both can have keys, so what a killed process has left is deleted by the next try.
func (d Dir) FillAtOnce(fill func(made Dir, scratch string) error) error {
	target := string(d)
	_, missing := os.Stat(target)
	if err := vfs.MakeDir(vfs.System, target); err != nil {
		return err
	}
	lock, err := vfs.System.Lock(target)
	if err != nil {
		return err
	}
	defer lock.Close()
	if missing != nil {
		defer os.Remove(target) // only if it is still empty
	}
	scratch := filepath.Join(target, ScratchName)
	if err := errors.Join(os.RemoveAll(scratch), d.CheckUnused()); err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	made := filepath.Join(scratch, "cluster")
	if err := vfs.MakeDir(vfs.System, made); err != nil {
		return err
	}
	if err := fill(Dir(made), scratch); err != nil {
		return err
	}
	names, err := vfs.System.List(made)
	for _, name := range names {
		err = errors.Join(err, os.Rename(filepath.Join(made, name), filepath.Join(target, name)))
	}
	return errors.Join(err, vfs.Sync(vfs.System, target))
}
