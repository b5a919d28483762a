//go:build !linux

package hugepage

func advise([]byte) {}

// Prefer does nothing on this system.
func Prefer(int) {}
