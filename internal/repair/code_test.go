package repair

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

// BenchmarkNewSolver builds the tables that a node needs before its first search.
func BenchmarkNewSolver(b *testing.B) {
	for b.Loop() {
		codes.Clear()
		NewSolver(frame.Default())
	}
}
