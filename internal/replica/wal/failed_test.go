package wal

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestAFailedDiskIsNotRetried(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EROFS} {
		func() {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, cause) {
					t.Errorf("a write that met %v ended with %v", cause, err)
				}
			}()
			new(Log).retry(func() error { return &fs.PathError{Op: "write", Err: cause} })
		}()
	}
}
