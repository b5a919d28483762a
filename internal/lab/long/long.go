// Package long keeps long tests from holding up `go test -short`.
package long

import (
	"cmp"
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// Skip leaves a test out of the short suite. It is for scenarios of whole clusters that take seconds, and never for a unit test.
// With REWEAVE_EVERY_TEST set, -short only makes tests smaller, and none is left out.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() && os.Getenv("REWEAVE_EVERY_TEST") == "" {
		t.Skip("left out by -short")
	}
}

// Shorten lowers a count of seeds, or a sample's size, to so many in the short suite. It is for a TestMain.
func Shorten[N cmp.Ordered](size *N, most N) {
	if flag.Parse(); testing.Short() {
		*size = min(*size, most)
	}
}

// Overlap lets more tests run at once than a small machine has cores. It is for the TestMain of tests that mostly wait.
func Overlap() {
	if err := flag.Set("test.parallel", strconv.Itoa(max(5, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
