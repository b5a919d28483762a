// Package knownbug marks a test as expected to fail, for a bug that docs/known-issues.md lists.
package knownbug

import "testing"

// Expect runs a scenario, which returns what went wrong, or nil if the product behaved as promised.
// The test passes while the bug shows, and fails once it does not, so that no fixed bug stays listed.
//
// A scenario that cannot be set up fails the test in the usual way. It must show its bug every time.
func Expect(t testing.TB, name string, scenario func() error) {
	t.Helper()
	if err := scenario(); err != nil {
		t.Logf("expected failure, of the known bug %s: %v", name, err)
	} else {
		t.Errorf("the known bug %s no longer shows: make this an ordinary test, and take the bug out of docs/known-issues.md", name)
	}
}
