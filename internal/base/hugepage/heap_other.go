//go:build !linux

package hugepage

import "context"

// CollapseHeap does nothing on this system.
func CollapseHeap(context.Context, func() bool, func() bool) {}
