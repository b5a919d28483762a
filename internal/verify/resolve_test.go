package verify_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

func settle(b *verify.Budget, frames []verify.Frame, hints ...verify.Hint) *verify.Resolution {
	for s := b.NewResolver(frames, hints); ; {
		if result, _ := s.Step(0, 7); result != nil {
			return result
		}
	}
}

func TestARunIsSettledInAnyOrderAmongUnverifiedFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := rapid.SampledFrom([]frame.Profile{frame.Plain, frame.Lean, frame.Strong}).Draw(t, "profile")
		meters := []verify.Meter{meter(p, 1, 1000), meter(p, 2, rapid.Uint32Range(0, 2000).Draw(t, "neighbour"))}
		meters[0].ID, meters[0].Unproven = 7, true
		var want []uint32
		fcnt := uint32(1000)
		for _, step := range rapid.SliceOfN(rapid.Uint32Range(1, 16), 1, 60).Draw(t, "steps") {
			fcnt += step
			want = append(want, fcnt)
		}
		frames := []verify.Frame{{format.Layout(p), send(meter(p, 3, 0), 1010), 2, meters, 0, 0}}
		for _, fcnt := range rapid.Permutation(want).Draw(t, "order") {
			frames = append(frames, verify.Frame{Layout: format.Layout(p), Data: send(meters[0], fcnt), Station: 1, Meters: meters})
		}
		result := settle(verify.NewBudget(0, perSecond), frames)
		var got []uint32
		for _, proven := range result.Proven {
			got = append(got, proven.FCnt)
			if proven.Meter != 0 || !slices.Equal(frames[proven.Frame].Data, send(meters[0], proven.FCnt)) {
				t.Fatalf("%+v is wrong", proven)
			}
		}
		if !slices.Equal(got, want) || !slices.Equal(result.Unknown, []int{0}) || result.Starved {
			t.Fatalf("%+v, want the counters %v", result, want)
		}
	})
}

func TestALookAtACrowdedAddressPaysOnlyForNewTrials(t *testing.T) {
	b, l, sender := verify.NewBudget(0, 0), format.Layout(frame.Lean), meter(frame.Lean, 99, 1000)
	meters := make([]verify.Meter, 20)
	for i := range meters {
		meters[i] = meter(frame.Lean, i, 1000)
	}
	var frames []verify.Frame
	for i := range uint32(300) {
		frames = append(frames, verify.Frame{Layout: l, Data: send(sender, 1000+i), Station: uint64(i), Meters: meters})
	}
	settle(b, frames)
	if settle(b, frames); b.Totals().FailedTrials != 300*20 {
		t.Errorf("%d trials were paid for", b.Totals().FailedTrials)
	}
	for _, mistake := range []func(*frame.Session){
		func(s *frame.Session) { s.Usual.Port++ }, func(s *frame.Session) { s.Usual.ADR = !s.Usual.ADR }, func(s *frame.Session) { s.Profile = frame.Spread },
	} {
		*meters[0].Session = *sender.Session
		mistake(meters[0].Session)
		settle(b, frames)
	}
	if *meters[0].Session = *sender.Session; len(settle(b, frames).Proven) != len(frames) {
		t.Error("a failure is remembered for a session that has been put right")
	}
}

func TestLooksThatStarveGetFurtherEachTime(t *testing.T) {
	b, l, m := verify.NewBudget(0, 0), format.Layout(frame.Lean), meter(frame.Lean, 1, 1000)
	b.Open(1 << 20) // which leaves next to nothing
	b.SetRate(0, 10)
	var frames []verify.Frame
	for i := range 500 {
		frames = append(frames, verify.Frame{Layout: l, Data: send(meter(frame.Lean, 500-i, 0), 1000), Meters: []verify.Meter{m}})
	}
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		if result, _ := b.NewResolver(frames, nil).Step(now, 1<<30); len(result.Proven) == 1 {
			return
		}
	}
	t.Errorf("the last frame was never tried, after %+v", b.Totals())
}

func TestWhatAFarSearchFindsNeedsASecondFrame(t *testing.T) {
	const fcnt = 5_000_000
	for _, p := range []frame.Profile{frame.Plain, frame.Lean} {
		l, m := format.Layout(p), meter(p, 1, 0)
		search := func() (r verify.Result, steps int) {
			var s verify.FarSearch
			for r.Starved = true; r.Starved; steps++ {
				r = s.Step(l, send(m, fcnt), []verify.Meter{m}, 10)
			}
			return r, steps
		}
		if r, _ := search(); r.OK {
			t.Errorf("%v: a search from a known counter reached %d", p, r.FCnt)
		}
		m.CounterUnknown = true
		if r, steps := search(); r.FCnt != fcnt || steps != fcnt>>l.CounterBits()/10+1 {
			t.Fatalf("%v: %+v after %d steps", p, r, steps)
		}
		b, meters, hint := verify.NewBudget(0, perSecond), []verify.Meter{m}, verify.Hint{Match: verify.Match{FCnt: fcnt}}
		frames := []verify.Frame{{l, send(m, fcnt), 1, meters, 0, 0}, {l, send(m, fcnt), 2, meters, 0, 0}}
		if got := settle(b, frames, hint); len(got.Proven)+len(got.Unknown) != 0 {
			t.Errorf("%v: two copies of one frame gave %+v", p, got)
		}
		frames[1].Data = send(m, fcnt-3)
		if got := settle(b, frames, hint); !slices.Equal(got.Proven, []verify.Proven{{1, 0, fcnt - 3}, {0, 0, fcnt}}) {
			t.Errorf("%v: two frames gave %+v", p, got)
		}
	}
}

// The strangers' frames come first, and all their guesses would cost more than the budget has.
func TestStrangersAtACrowdedAddressDoNotStarveAnExpectedFrame(t *testing.T) {
	l, meters := format.Layout(frame.Lean), make([]verify.Meter, 100)
	for i := range meters {
		meters[i] = meter(frame.Lean, i, uint32(1000+37*i))
		meters[i].ID = uint32(i)
	}
	var frames []verify.Frame
	for fcnt := range uint32(600) {
		frames = append(frames, verify.Frame{Layout: l, Data: send(meter(frame.Lean, 200, 0), fcnt), Station: 1, Meters: meters})
	}
	frames = append(frames, verify.Frame{Layout: l, Data: send(meters[7], meters[7].Next+3), Station: 1, Meters: meters})
	if got := settle(verify.NewBudget(0, perSecond), frames); !got.Starved || len(got.Proven) != 1 {
		t.Errorf("starved: %t, and proven: %v", got.Starved, got.Proven)
	}
}

// amongOtherWays returns a sender's frames amid a stranger's, none of which a near guess finds. Each may also be read in many unlikely ways.
func amongOtherWays(sender verify.Meter, strangers, own uint32) (frames []verify.Frame) {
	var ways []verify.Meter
	for i := range 100 {
		ways = append(ways, meter(frame.Lean, 2+i, sender.Next))
		ways[i].ID, ways[i].Odds = sender.ID, verify.Possible
	}
	ways = append(ways, sender)
	add := func(data []byte) {
		frames = append(frames, verify.Frame{Layout: format.Layout(frame.Lean), Data: data, Station: 1, Meters: ways})
	}
	for i := range strangers + own {
		if nth := i - strangers/2; nth < own {
			add(send(sender, sender.Next+100+nth%20))
		} else {
			add(send(meter(frame.Lean, 200, 0), i))
		}
	}
	return frames
}

func TestUnlikelyWaysDoNotStarveAFrameThatIsNotNear(t *testing.T) {
	if got := settle(verify.NewBudget(0, perSecond), amongOtherWays(meter(frame.Lean, 1, 1000), 600, 1)); !got.Starved || len(got.Proven) != 1 {
		t.Errorf("starved: %t, and proven: %v", got.Starved, got.Proven)
	}
}

func TestALookThatStarvesDoesNotLiveOnItsIncome(t *testing.T) {
	b, sender := verify.NewBudget(0, 0), meter(frame.Lean, 1, 1000)
	b.Open(1 << 20) // which leaves next to nothing
	b.SetRate(0, 100)
	sender.Odds = verify.OtherVersion
	frames := amongOtherWays(sender, 0, 200)
	for s, now := b.NewResolver(frames, nil), 10*time.Second; ; now += time.Second {
		if got, _ := s.Step(now, 10_000); got != nil {
			if !got.Starved || len(got.Proven) == 0 || len(got.Proven) > len(frames)/2 {
				t.Errorf("it ended after %v with %d frames proven, and starved: %t", now, len(got.Proven), got.Starved)
			}
			return
		}
	}
}

// Each pass lists a stranger's guesses again, though it tries none of them twice.
func TestListingTheGuessesThatWereTriedCountsAsWork(t *testing.T) {
	l, m := format.Layout(frame.Lean), meter(frame.Lean, 1, 1000)
	var hints []verify.Hint
	for i := range uint32(400) {
		hints = append(hints, verify.Hint{Match: verify.Match{Meter: m.ID, FCnt: 1000 + i<<l.CounterBits()}})
	}
	frames := []verify.Frame{{Layout: l, Data: send(meter(frame.Lean, 2, 0), 1000), Meters: []verify.Meter{m}}}
	resolver, passes := verify.NewBudget(0, perSecond).NewResolver(frames, hints), 0
	for result, trials := resolver.Step(0, 1); result == nil && passes < 3; result, trials = resolver.Step(0, 1) {
		if passes++; trials < len(hints)/10 {
			t.Errorf("pass %d counts as %d trials", passes, trials)
		}
	}
	if passes < 3 {
		t.Errorf("there were %d passes", passes)
	}
}
