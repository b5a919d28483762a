package vfs_test

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestASpareKeepsRoomForACopyOnAFullDisk(t *testing.T) {
	const size = 1 << 20
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk, cramped := fake.New(1), false
	files := disk.Mount(loop.System)
	spare := vfs.NewSpare(files, loop.System, "/spare", func() bool { return cramped })
	must(vfs.WriteFile(files, "/table", make([]byte, size)))
	must(spare.Hold(4*size, 4*size))
	must(spare.Hold(size, 0))
	if disk.Used() != 2*size {
		t.Fatalf("a table and its spare take %d bytes", disk.Used())
	}
	const left = size / 8
	disk.Taken = disk.Capacity - disk.Used() - left
	steady := func() {
		t.Helper()
		if available, _, err := spare.Space(size); available != left || err != nil {
			t.Errorf("%d bytes count as free: %v", available, err)
		}
	}
	borrower := spare.NewBorrower()
	if err := vfs.WriteFile(borrower, "/table", make([]byte, size)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("without the spare: %v", err)
	}
	cramped = true
	for range 3 {
		must(vfs.Replace(borrower, "/table", 0, func(w io.Writer) error {
			for written := int64(0); written < size; written += size / 4 {
				must(spare.Hold(size, size))
				steady()
				if _, err := w.Write(make([]byte, size/4)); err != nil {
					return err
				}
			}
			return nil
		}))
		borrower.Repay()
		steady()
		must(spare.Hold(size, size/2))
		steady()
		if disk.Used() != size+size/2 {
			t.Errorf("a table and half a spare take %d bytes", disk.Used())
		}
		must(spare.Hold(size, size))
	}
}
