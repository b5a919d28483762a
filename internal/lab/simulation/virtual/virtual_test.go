package virtual

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

func TestTheSeedAloneDecidesTheOrder(t *testing.T) {
	order := func(seed uint64) (order []int) {
		w := NewWorld(seed)
		p, begin := w.NewProcess(), make(chan struct{})
		for i := range 8 {
			p.Go(func() {
				loop.Await(p, begin)
				order = append(order, i)
			})
		}
		p.After(time.Hour, func() { close(begin) })
		w.Run(2*time.Hour, nil)
		return order
	}
	first, again, other := order(1), order(1), order(2)
	if len(first) != 8 || !slices.Equal(first, again) || slices.Equal(first, other) {
		t.Errorf("one seed gave %v and %v, and another %v", first, again, other)
	}
}

func TestAPauseDropsBeatsAndIsLeftOutOfAwakeTime(t *testing.T) {
	w := NewWorld(1)
	p := w.NewProcess()
	ctx, cancel := p.WithTimeout(context.Background(), 9500*time.Millisecond)
	defer cancel()
	var beats []time.Duration
	p.Go(func() { loop.Every(ctx, p, time.Second, func() { beats = append(beats, w.Now()/time.Millisecond) }) })
	w.After(2500*time.Millisecond, func() { p.Pause(5 * time.Second) })
	w.Run(10*time.Second, nil)
	if want := []time.Duration{0, 1000, 2000, 7500, 8000, 9000}; !slices.Equal(beats, want) || w.Tasks() != 0 {
		t.Errorf("beats came at %d ms, and %d tasks are left", beats, w.Tasks())
	}
	if lost := p.Now() - p.Awake(); lost != 5*time.Second-loop.MostOfAPause {
		t.Errorf("the pause cost %v", lost)
	}
}

func TestALockIsHeldAcrossWaitsAndGivenInOrder(t *testing.T) {
	w := NewWorld(1)
	p, lock := w.NewProcess(), loop.NewLock(1)
	var order []int
	p.Go(func() {
		tasks := loop.NewGroup(p)
		for i := range 4 {
			tasks.Go(func() {
				loop.Await(p, lock)
				defer lock.Release()
				loop.Sleep(context.Background(), p, time.Second)
				order = append(order, i)
			})
		}
		_ = tasks.Wait()
	})
	if !w.Run(4*time.Second, func() bool { return w.Tasks() == 0 }) || w.Now() != 4*time.Second || !slices.IsSorted(order) {
		t.Errorf("after %v the order is %v", w.Now(), order)
	}
}

func TestAStepOfTheClockChangesNoInterval(t *testing.T) {
	w := NewWorld(1)
	p := w.NewProcess()
	before := p.Wall()
	w.Run(time.Second, nil)
	p.Skew = -time.Hour
	if after := p.Wall(); after.Sub(before) != time.Second || !after.Round(0).Equal(Epoch.Add(time.Second-time.Hour)) {
		t.Errorf("%v came after %v", after, before)
	}
}

func TestALeapEndsTimeoutsAndIsLeftOutOfAwakeTime(t *testing.T) {
	w := NewWorld(1)
	p := w.NewProcess()
	var woke []time.Duration
	for _, d := range []time.Duration{time.Hour, 24*time.Hour + 5*time.Second} {
		p.Go(func() {
			loop.Sleep(context.Background(), p, d)
			woke = append(woke, w.Now())
		})
	}
	w.Run(time.Second, nil)
	p.Leap(24 * time.Hour)
	w.Run(time.Minute, nil)
	if !slices.Equal(woke, []time.Duration{time.Second, 5 * time.Second}) || p.Now()-p.Awake() != 24*time.Hour {
		t.Errorf("they woke at %v, and %v were lost", woke, p.Now()-p.Awake())
	}
}

func TestARunWhoseClockStandsStillFails(t *testing.T) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for name, pause := range map[string]func(*Process){
		"a sleep after its context has ended": func(p *Process) { loop.Sleep(ended, p, time.Second) },
		"a sleep of no length":                func(p *Process) { loop.Sleep(context.Background(), p, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(1)
			p := w.NewProcess()
			p.Go(func() {
				for range 2 * mostSteps {
					pause(p)
				}
			})
			defer func() {
				if cause := fmt.Sprint(recover()); !strings.Contains(cause, "stands still") {
					t.Errorf("the run ended with %s", cause)
				}
			}()
			w.Run(time.Minute, nil)
		})
	}
}
