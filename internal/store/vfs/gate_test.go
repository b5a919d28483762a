package vfs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"fernmoor.example/reweave/internal/base/loop"
)

func TestGateNarrowsWhileTheDiskIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		var entered atomic.Int32
		g := NewGate(loop.System, slow.Load)
		expect := func(want int32) {
			t.Helper()
			synctest.Wait()
			if entered.Load() != want {
				t.Fatalf("%d writers have entered, want %d", entered.Load(), want)
			}
		}
		for range gateWidth + 3 {
			go func() { g.Enter(); entered.Add(1) }()
		}
		expect(gateWidth)
		slow.Store(true)
		for range gateWidth - 1 {
			g.Leave()
			expect(gateWidth)
		}
		g.Leave()
		expect(gateWidth + 1)
		slow.Store(false)
		g.Leave()
		expect(gateWidth + 3)
	})
}
