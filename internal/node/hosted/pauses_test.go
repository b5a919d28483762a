package hosted

import (
	"testing"
	"time"
)

func TestANodeThatWasPausedAnswersNoReaderAtOnce(t *testing.T) {
	l, clock := newAging(t, 1)
	serves := func() bool {
		_, err := l.Feeds(0)
		return err == nil
	}
	l.pulseUntil("it serves", serves)
	feeds := must(l.Feeds(0))
	clock.passed.Store(int64(time.Minute))
	if feeds.InTouch() || serves() {
		t.Error("it serves what may have been erased while it was stopped")
	}
	l.pulseUntil("it serves again", serves)
}
