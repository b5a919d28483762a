package secondpass

import (
	"testing"
	"time"
)

func TestTheSearchIsGivenReportsAtItsOwnPace(t *testing.T) {
	const workers, atOnce, lasts = 2, 64, 30 * time.Second
	for _, cost := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond} {
		var b bookings
		var now, searched time.Duration
		for now < lasts {
			wait, _, _ := b.book(now, searched, atOnce, workers, time.Second)
			now, searched = now+wait, searched+atOnce*cost
		}
		if used := searched.Seconds() / now.Seconds() / workers; used < 0.8*searchShare || used > 1.2*searchShare {
			t.Errorf("at %v a report, the search worked for %.2f of its time", cost, used)
		}
	}
}

func TestKeysThatComeAllDayTakeATenthOfItAndABurstDoesNotWait(t *testing.T) {
	var keys thrift
	var worked time.Duration
	for now := time.Second; now <= 24*time.Hour; now += time.Second {
		if keys.allows(now) {
			keys.spend(now, time.Second, map[int]uint64{0: uint64(now)}, longestForKeys)
			worked += time.Second
		} else if now < 30*time.Second {
			t.Fatalf("it waits after %v", now)
		}
	}
	if share := worked.Hours() / 24; share < 0.099 || share > 0.101 {
		t.Errorf("they took %.3f of the day", share)
	}
}

func TestKeysThatComeTogetherWaitForNoSweepHoweverDearItIs(t *testing.T) {
	const eachRound = 10 * time.Second
	for _, rounds := range []int{1, 6, 60} {
		var sweeps thrift
		var now, worked time.Duration
		for id := uint64(1); now < 100*24*time.Hour; id++ {
			for ; !sweeps.allows(now); now += time.Minute {
				if id <= freePasses {
					t.Fatalf("sweep %d of %d rounds waits", id, rounds)
				}
			}
			for range rounds {
				now, worked = now+eachRound, worked+eachRound
				sweeps.spend(now, eachRound, map[int]uint64{3: id, 5: id + 7}, longestForSweeps)
			}
		}
		if share := worked.Seconds() / now.Seconds(); share < 0.099 || share > 0.101 {
			t.Errorf("sweeps of %d rounds took %.3f of the time", rounds, share)
		}
	}
}

func TestAWorkerPausesOnlyIfItsRoundsKeepFailing(t *testing.T) {
	var failures failures
	for i, c := range []struct {
		err            error
		waitedS, wantS time.Duration
	}{
		{errHeld, 0, 0}, {errHeld, 0, 20}, {errHeld, 0, 60}, {errHeld, 0, 140}, {errHeld, 0, 200}, {errHeld, 0, 200}, {nil, 0, 0}, {errRefused, 0, 0}, {nil, 0, 0},
		{errLeaderless, 0, 0}, {errBroken, 0, 0}, {errBroken, 0, 0}, {errRefused, 60, 0}, {errRefused, 50, 10},
	} {
		if got := failures.after(c.err, 20*time.Second, c.waitedS*time.Second); got != c.wantS*time.Second {
			t.Errorf("after round %d it pauses for %v, and not %v", i, got, c.wantS*time.Second)
		}
	}
}
