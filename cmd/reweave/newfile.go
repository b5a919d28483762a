package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// intoNewFile runs a job that writes to a file, which must not exist: a flag for an
// output is easily taken for an input. If the job fails and has written nothing, the file is
// removed. With no path, the job gets nil.
func intoNewFile(path string, job func(*os.File) error) error {
	if path == "" {
		return job(nil)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, so it stays as it is: this flag names a new file to write", path)
	} else if err != nil {
		return err
	}
	err = job(file)
	if info, unknown := file.Stat(); err != nil && unknown == nil && info.Size() == 0 {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, file.Close())
}
