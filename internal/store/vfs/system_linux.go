package vfs

import "golang.org/x/sys/unix"

const uncached = unix.O_DIRECT

func (f systemFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func (f systemFile) Reserve(size int64) error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }
