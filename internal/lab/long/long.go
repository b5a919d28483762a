// Package long marks the tests that `go test -short` leaves out.
package long

import (
	"flag"
	"testing"
)

// Skip leaves a test out of the short suite. It is for scenarios of whole clusters that take seconds, and never for a unit test.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("left out by -short")
	}
}

// Shorten lowers a count of seeds to so many in the short suite. It is for a TestMain.
func Shorten(seeds *int, most int) {
	if flag.Parse(); testing.Short() {
		*seeds = min(*seeds, most)
	}
}
