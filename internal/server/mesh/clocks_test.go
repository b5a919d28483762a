package mesh

import (
	"testing"
	"time"
)

func TestAPeersClockIsReadFromItsQuickestMessage(t *testing.T) {
	const ahead = time.Hour
	var c peerClock
	for i, delay := range []time.Duration{300 * time.Millisecond, time.Millisecond, 6 * time.Second} {
		sent := time.Duration(i) * time.Second
		c.hear(sent+delay, appendClocks(sent+ahead, time.Unix(5000, 0).Add(sent+ahead)))
	}
	if c.ahead > ahead || c.ahead < ahead-10*time.Millisecond || c.zero.Unix() != 5000 {
		t.Errorf("it is taken to be %v ahead, and to have begun at %d", c.ahead, c.zero.Unix())
	}
}
