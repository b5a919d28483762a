//go:build !amd64 || purego

package predict

const native = false

func roomNative(*bucket, uint64) int      { panic("predict: no native code") }
func insertNative(*bucket, uint64) uint64 { panic("predict: no native code") }
func removeNative(*bucket, uint64) bool   { panic("predict: no native code") }
