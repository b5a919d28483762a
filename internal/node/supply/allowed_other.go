//go:build !linux

package supply

// allowed knows of no processors on this system.
func allowed() []int { return nil }
