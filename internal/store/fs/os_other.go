//go:build !linux

package fs

const uncached = 0

func (f osFile) SyncData() error          { return f.Sync() }
func (f osFile) Reserve(size int64) error { return f.Truncate(size) }
