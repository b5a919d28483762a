package simulation

import (
	"sync"
	"testing"
	"time"
)

// spareLimit is the deadline for a verdict, less the margin that real machines need.
const spareLimit = verdictLimit - 2*time.Second

// timeVerdicts runs a script on a settled group, and holds every verdict to spareLimit.
func timeVerdicts(t *testing.T, script func(w *world), moreSeeds ...uint64) {
	var mu sync.Mutex
	var slowest []time.Duration
	run := func(seed uint64) (*world, error) {
		w := newWorld(seed, realShards())
		return w, w.play(3, trio, func() {
			w.place(id(w.IntN(4)), trio...)
			w.settle()
			script(w)
			w.wait(verdictLimit)
			for _, since := range w.owed {
				w.slowestVerdict = max(w.slowestVerdict, w.now-since)
			}
			mu.Lock()
			slowest = append(slowest, w.slowestVerdict)
			mu.Unlock()
			if w.slowestVerdict > spareLimit {
				w.fail("late: a verdict took %v", w.slowestVerdict)
			}
		})
	}
	forSeeds(t, *seeds/10, run)
	for _, seed := range moreSeeds {
		if _, err := run(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	t.Logf("slowest verdict: %s", spread(slowest))
}

func TestLongRoundTripsBesideAnOutage(t *testing.T) {
	timeVerdicts(t, func(w *world) {
		w.weather.latency = 200*ms + w.upTo(200*ms)
		w.wait(5*time.Second + w.upTo(time.Second))
		end := outages[w.IntN(len(outages))](w.leader())
		w.wait(w.upTo(12 * time.Second))
		end()
	})
}

// The slow replica applies nothing all along. It may even have the best log, and win.
func TestDiskThatTakesOnlyTheLogBesideAnOutage(t *testing.T) {
	timeVerdicts(t, func(w *world) {
		slow, lost, _ := w.cast()
		slow.slowDown(300 * ms)
		slow.shedding = true
		w.wait(3 * time.Second)
		slow.backlogged = true
		w.wait(10*time.Second + w.upTo(time.Second))
		if s := slow.status(); s.Current || s.LastIndex < s.Applied+100 {
			w.fail("the slow replica says that it is current, or has stored little")
		}
		if w.chance(0.5) {
			w.cut[lost.id][6-slow.id-lost.id] = true
			w.wait(200 * ms)
		}
		end := outages[w.IntN(len(outages))](lost)
		w.wait(w.upTo(12 * time.Second))
		w.heal()
		end()
	})
}

// A starved process runs in bursts, with gaps that grow to twice the election timeout.
func TestStarvedNodesKeepTheirLeader(t *testing.T) {
	scenario(t, func(w *world) {
		terms := w.counts.terms
		starved := [][]*node{{w.leader()}, w.nodes}[w.IntN(2)]
		for gap := 100 * ms; gap < 1200*ms; gap += gap / 8 {
			for _, n := range starved {
				n.pause()
				w.after(gap-w.upTo(gap/4), n.resume)
			}
			w.wait(gap + 200*ms)
		}
		if w.counts.terms != terms || w.leader() == nil {
			w.fail("the leader changed")
		}
	})
}

// The only link that is left stalls, as it does when TCP must send a packet again.
func TestLeaderOutlastsALostPacketOnLongRoundTrips(t *testing.T) {
	scenario(t, func(w *world) {
		w.weather.latency = 300 * ms
		w.follower().crash()
		w.wait(3 * time.Second)
		terms := w.counts.terms
		w.isolate(w.leader().id, true, true)
		leader := w.leader()
		w.wait(1200 * ms)
		if leader.status().Current {
			w.fail("a leader that hears nobody keeps its consumers")
		}
		w.heal()
		w.wait(5 * time.Second)
		if w.counts.terms != terms {
			w.fail("the leader changed")
		}
	})
}

func TestFollowerThatAppliesNothingSoonSaysSo(t *testing.T) {
	scenario(t, func(w *world) {
		n := w.follower()
		n.slowDown(10 * ms)
		n.backlogged = true
		w.wait(500 * ms)
		if n.status().Outpaced {
			w.fail("a moment's delay sends its consumers away")
		}
		w.wait(time.Second)
		if !n.status().Outpaced {
			w.fail("it keeps its consumers")
		}
	})
}

// On an overloaded node syncs look slow, and feeds are written late.
func TestLeaderThatAppliesInBurstsKeepsItsGroup(t *testing.T) {
	scenario(t, func(w *world) {
		terms, leader := w.counts.terms, w.leader()
		leader.slowDown(10 * ms)
		for range 5 {
			leader.backlogged = true
			w.wait(w.upTo(1500 * ms))
			leader.backlogged = false
			w.wait(100 * ms)
		}
		if w.counts.terms != terms {
			w.fail("the leader changed")
		}
		leader.backlogged = true
		w.await("its relief", 3*time.Second, func() bool { return w.counts.terms != terms })
	})
}

// It comes back in the middle of the election, with the best log, and needs every vote.
func TestLeaderRebootsAtOnceOnLongRoundTrips(t *testing.T) {
	timeVerdicts(t, func(w *world) {
		w.weather.latency = 400 * ms
		w.wait(5*time.Second + w.upTo(time.Second))
		leader := w.leader()
		leader.crash()
		w.after(500*ms+w.upTo(600*ms), leader.start)
	}, 9101303, 9102541) // in these, all three ask for pre-votes at once
}
