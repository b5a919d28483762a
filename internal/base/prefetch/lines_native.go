//go:build (amd64 || arm64) && !purego

package prefetch

//go:noescape
func lines(start *byte, size uintptr)
