package vfs_test

import (
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAFailedSyncOfAnyFileEndsTheProcess(t *testing.T) {
	for name, write := range map[string]func(vfs.FS) error{
		"a checkpoint": func(files vfs.FS) error { return vfs.WriteFile(files, "/dir/file", []byte{1}) },
		"tables": func(files vfs.FS) error {
			_, err := tablefile.New(files, "/dir").Begin(func(io.Writer) error { return nil })
			return err
		},
		"tombstones": func(files vfs.FS) error {
			a := archive.New(files, "/dir")
			a.Add([]archive.Record{{1, archive.RecordBytes - 1: 0}})
			return a.Capture().Save(io.Discard)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := fake.New(1)
			disk.Fault = func(op fake.Op, path string) error {
				if op == fake.Sync && strings.HasPrefix(path, "/dir/") {
					return syscall.EIO
				}
				return nil
			}
			files := disk.Mount(loop.System)
			if err := vfs.MakeDir(files, "/dir"); err != nil {
				t.Fatal(err)
			}
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, syscall.EIO) {
					t.Errorf("it panicked with %v", err)
				}
			}()
			t.Errorf("it went on after %v", write(files))
		})
	}
}
