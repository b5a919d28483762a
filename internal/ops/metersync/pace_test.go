package metersync

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

// A round speeds up until a request is refused, and that may be a join's.
func TestARoundGivesWayToAJoinThatItHasCrowdedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, retryAfter = 25, time.Second
		p := newPacer(1000)
		goOnUntil := func(reached float64) {
			for p.reached < reached {
				p.wait(t.Context())
				p.answered()
			}
		}
		goOnUntil(limit)
		p.limited(byRound, retryAfter)
		goOnUntil(1.2 * limit)
		p.limited(byEvent, retryAfter)
		refusedAt := time.Now()
		p.wait(t.Context())
		if waited := time.Since(refusedAt); waited <= retryAfter || p.perSecond() >= limit {
			t.Errorf("the join asks again after %v, and the round after %v, for %d devices a second", retryAfter, waited, p.perSecond())
		}

		pace := p.slowedTo
		for range 20 { // joins may pass the limit by themselves
			time.Sleep(3 * retryAfter)
			p.limited(byEvent, retryAfter)
		}
		if p.slowedTo < pace {
			t.Errorf("joins alone slowed the round from %.1f to %.1f devices a second", pace, p.slowedTo)
		}
	})
}

// Just before it is refused, a round lives on the server's saved allowance, at far over the limit.
func TestARoundThatHasTriedTheLimitStaysUnderItForLong(t *testing.T) {
	for first := 1; first <= 25; first++ {
		synctest.Test(t, func(t *testing.T) {
			const limit = 25
			p, allowance := newPacer(1000), rate.NewLimiter(limit, limit)
			for range first {
				p.answered()
			}
			p.limited(byRound, time.Second)
			untilRefused := func() time.Duration {
				began := time.Now()
				for p.wait(t.Context()); allowance.Allow(); p.wait(t.Context()) {
					p.answered()
				}
				p.limited(byRound, time.Second)
				return time.Since(began)
			}
			untilRefused()
			pace := p.slowedTo
			if lasted := untilRefused(); pace > 0.75*limit || lasted < 15*time.Second {
				t.Errorf("after %d answers at first, it goes on at %.1f of %d devices a second, and is refused after %v", first, pace, limit, lasted)
			}
		})
	}
}

func TestJoinsThatAreRefusedNowAndThenKeepNoRoundSlow(t *testing.T) {
	for _, refusals := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			const most = 100
			p := newPacer(most)
			for range refusals {
				p.wait(t.Context())
				time.Sleep(time.Millisecond)
				p.limited(byRound, time.Second)
			}
			for range 24 {
				for burst := time.Now().Add(10 * time.Second); time.Now().Before(burst); p.answered() {
					p.wait(t.Context())
				}
				p.limited(byEvent, time.Second)
			}
			if p.perSecond() < most {
				t.Errorf("four minutes after %d refusals, the round asks for %d devices a second", refusals, p.perSecond())
			}
		})
	}
}

// This has the traffic of TestARoundLeavesRoomForJoinsUnderARateLimit, and no machine to slow it down.
func TestARoundCrowdsOutOneJoinOfTwelveAtMost(t *testing.T) {
	const limit, joins, callsEach = 50, 12, 2
	for lag := time.Millisecond + 1; lag < 100*time.Millisecond; lag += time.Millisecond { // never at the same instant as the round
		synctest.Test(t, func(t *testing.T) {
			p, allowance, refused := newPacer(1000), rate.NewLimiter(limit, limit), 0
			var calls atomic.Int64
			ask := func(by cause) bool {
				if calls.Add(callsEach); allowance.AllowN(time.Now(), callsEach) {
					return true
				}
				p.limited(by, time.Second)
				return false
			}
			go func() {
				for p.wait(t.Context()); t.Context().Err() == nil; p.wait(t.Context()) {
					if ask(byRound) {
						p.answered()
					}
				}
			}()
			for join := range int64(joins) {
				for calls.Load() <= 2*limit+join*limit/2 {
					time.Sleep(lag)
				}
				for ; !ask(byEvent); refused++ {
					time.Sleep(time.Second)
				}
			}
			if refused > 1 {
				t.Errorf("with a lag of %v, joins were refused %d times", lag, refused)
			}
		})
	}
}
