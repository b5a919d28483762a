//go:build !linux

package vfs

const uncached = 0

func (f systemFile) SyncData() error { return f.Sync() }

func (f systemFile) Reserve(size int64) error { return f.Truncate(size) }
