//go:build !linux

package disk

import "os"

// SyncData makes f's contents durable.
func SyncData(f *os.File) error { return f.Sync() }

// Reserve gives f its full size.
func Reserve(f *os.File, size int64) error { return f.Truncate(size) }
