package vfs_test

import (
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/store/vfs"
)

// A child process has a copy of every descriptor until it begins its own program.
func TestALockEndsThoughItsDescriptorHasACopy(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		lock, err := vfs.System.Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		copied, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = syscall.Close(copied) })
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
