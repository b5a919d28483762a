// Package long marks the tests that `go test -short` leaves out.
package long

import "testing"

// Skip leaves a test out of the short suite. It is for scenarios of whole clusters that take seconds, and never for a unit test.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("left out by -short")
	}
}
