// Package await lets a test wait for what other goroutines or processes do.
package await

import (
	"testing"
	"time"
)

// Patience is how long a test waits for what must come. It is ample on a busy
// machine, since no test asserts speed.
const Patience = time.Minute

// Until returns once done is true, or fails the test.
func Until(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", Patience, what)
		}
	}
}
