// Package failure lets a helper that has no testing.T, such as must, fail only the test that called it.
// A plain panic would end every test of the package, and with it their nodes' logs.
package failure

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"
)

// raised has the text of each panic that is under way, by goroutine.
var raised sync.Map

func goroutine(stack []byte) string {
	name, _, _ := bytes.Cut(stack, []byte(" ["))
	return string(name)
}

// Raise panics. On the goroutine of a test that has called Contain, that only fails the test.
func Raise(err error) {
	stack := debug.Stack()
	raised.Store(goroutine(stack), fmt.Sprintf("%v\n%s", err, stack))
	panic(err)
}

// Contain turns the test's Raise into its failure. Only the cleanups that were registered earlier see it as failed.
func Contain(t testing.TB) {
	t.Cleanup(func() { // a panic runs this on its own goroutine, and the Goexit of Fatal ends that panic
		if text, ok := raised.LoadAndDelete(goroutine(debug.Stack())); ok {
			t.Fatal(text)
		}
	})
}
