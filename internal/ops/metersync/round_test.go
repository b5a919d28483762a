package metersync_test

import (
	"context"
	"testing"
)

func TestARoundSaysHowManySessionsItHasPutSinceItBegan(t *testing.T) {
	d, told := newDirect(100), 0
	s := d.syncer(t.TempDir(), "a")
	s.BeginRound = func(context.Context) (func(int) error, error) {
		if len(d.addrs) > 0 {
			t.Error("some meters were put before the round began")
		}
		return func(sessions int) error { told = sessions; return nil }, nil
	}
	check(s.Once(t.Context()))
	if told != 50 || len(d.addrs) != 50 {
		t.Errorf("it told of %d sessions, and put %d", told, len(d.addrs))
	}
}
