package secondpass

import (
	"testing"
	"time"
)

func TestAWorkerRestsOnlyOnceItHasCaughtUpOrKeepsFailing(t *testing.T) {
	var rests rests
	for i, c := range []struct {
		done  bool
		err   error
		wantS time.Duration
	}{
		{true, errRefused, 0}, {false, errRefused, 20}, {true, errRefused, 60}, {true, errRefused, 140}, {true, errRefused, 200}, {true, errRefused, 200},
		{false, nil, 0}, {true, errRefused, 0}, {true, nil, 200}, {true, errRefused, 0},
	} {
		if got := rests.after(&round{worked: 20 * time.Second, owed: []*owed{{done: true}, {done: c.done}}}, c.err); got != c.wantS*time.Second {
			t.Errorf("after round %d it rests for %v, and not %v", i, got, c.wantS*time.Second)
		}
	}
}
