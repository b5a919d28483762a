package server

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestThePlaceholderHoldsUpNoCollectionAndEndsWhenTold(t *testing.T) {
	nappers := func() int {
		stacks := make([]byte, 1<<20)
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "server.napUntil(")
	}
	await := func(want int) {
		for deadline := time.Now().Add(time.Minute); nappers() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d goroutines nap, want %d", nappers(), want)
			}
		}
	}
	var p placeholder
	if first, again := p.hold(true), p.hold(true); first != 1 || again != 1 {
		t.Fatalf("it takes %d places, and then %d", first, again)
	}
	await(1)
	runtime.GC() // which must stop it, and would otherwise never return
	if places := p.hold(false); places != 0 {
		t.Errorf("it still takes %d places", places)
	}
	await(0)
}
