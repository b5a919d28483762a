package virtual

import (
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
)

func TestPeekingAgreesWithReceiving(t *testing.T) {
	rung, closed := loop.NewBell(), make(chan struct{})
	loop.Signal(rung)
	close(closed)
	for i, c := range []<-chan struct{}{nil, make(chan struct{}), loop.NewBell(), rung, rung, closed, closed} {
		if may, did := mayReceive(c), loop.Try(c); may != did {
			t.Errorf("channel %d seems ready: %t, and gives something: %t", i, may, did)
		}
	}
}
