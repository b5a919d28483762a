//go:build (!amd64 && !arm64) || purego

package prefetch

func lines(*byte, uintptr) {}

// All does nothing on this processor.
func All([]Line) {}
