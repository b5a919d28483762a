package loop

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

func TestAwakeTimeLeavesOutAPause(t *testing.T) {
	var now time.Duration
	c := &awakeClock{now: func() time.Duration { return now }}
	for range 100 {
		now += timing.Tick + time.Millisecond
		if got := c.read(); got != now {
			t.Fatalf("after %v without a pause it reads %v", now, got)
		}
	}
	before := c.read()
	now += time.Hour
	if counted := c.read() - before; counted > MostOfAPause {
		t.Errorf("it counted %v of a pause", counted)
	}
}

func TestWaitSaysWhatEndedIt(t *testing.T) {
	bell := NewBell()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if System.Wait(t.Context(), bell, time.Millisecond) || System.Wait(ended, bell, Forever) {
		t.Error("a bell that nobody rang was heard")
	}
	System.Go(func() { Signal(bell) })
	if !System.Wait(t.Context(), bell, time.Hour) {
		t.Error("a bell was not heard")
	}
}

func TestAGroupsFirstErrorEndsItsOtherTasks(t *testing.T) {
	first := errors.New("first")
	g, ctx := WithGroup(t.Context(), System)
	g.Try(func() error {
		Sleep(ctx, System, Forever)
		return ctx.Err()
	})
	g.Try(func() error { return first })
	if err := g.Wait(); !errors.Is(err, first) {
		t.Errorf("got %v", err)
	}
}
