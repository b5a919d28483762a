//go:build !amd64 || purego

package table

var native = false

func siftNative([]sieveWord, *byte, *byte) uint64 { panic("there is no native sieve") }
func restoreNative([]sieveWord, *byte, *byte)     { panic("there is no native sieve") }
