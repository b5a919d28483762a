//go:build !amd64 || purego

package history

const native = false

func roomNative(*bucket, uint64) int      { panic("history: no native code") }
func insertNative(*bucket, uint64) uint64 { panic("history: no native code") }
func removeNative(*bucket, uint64) bool   { panic("history: no native code") }
func prefetchNative(*bucket)              { panic("history: no native code") }
