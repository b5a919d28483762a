package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData makes f's contents durable without waiting for its timestamps.
func SyncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

// Reserve claims size bytes for f, so that writing them cannot run out of space.
func Reserve(f *os.File, size int64) error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }
