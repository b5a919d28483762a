//go:build (amd64 || arm64) && !purego

package prefetch

//go:noescape
func lines(start *byte, size uintptr)

// All asks for many lines at once. Each request waits for its page's translation, and only these waits overlap: see journal/the-followers-work.md.
//
//go:noescape
func All(lines []Line)
