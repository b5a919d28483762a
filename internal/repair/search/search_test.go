package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/record"
)

// Bursts of this many bytes are beyond either profile in a single copy.
const hopeless = 16

var profiles = []frame.Profile{frame.Lean, frame.Strong}

func TestADamagedAddressIsSolvedAndSentToItsOwner(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for _, p := range profiles {
			sent := r.send(p)
			h := r.hear(1, r.misaddressed(sent, 2))
			r.wait(30 * time.Millisecond)
			r.recovered(t, sent, h)
		}
	})
}

func TestCopiesOnDifferentNodesMeetAtOnce(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for i := range 12 {
			r.locked(func() { r.gatherer = uint32(i % nodes) })
			sent := r.send(profiles[i%2])
			first := r.hear(1, r.misaddressed(sent, hopeless))
			r.wait(time.Duration(i/6) * 3 * time.Second)
			second := r.hear(2, r.garble(sent, 30, 30+hopeless))
			r.wait(30 * time.Millisecond)
			r.recovered(t, sent, first, second)
		}
	})
}

func TestStraysFollowTheirGatherer(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for range 6 {
			sent := r.send(frame.Lean)
			first := r.hear(1, r.misaddressed(sent, hopeless))
			r.wait(2 * time.Second)
			r.locked(func() { r.gatherer = (r.gatherer + 1) % nodes })
			second := r.hear(2, r.garble(sent, 30, 30+hopeless))
			r.wait(1100 * time.Millisecond)
			r.recovered(t, sent, first, second)
		}
	})
}

func TestAPoolSaysWhenItsStraysDoNotFollowTheirGatherer(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for _, c := range []struct {
			level admit.Level
			after time.Duration
			want  bool
		}{{admit.Calm, 2 * time.Second, false}, {admit.Batch, 2 * time.Second, true}, {admit.Batch, 2 * timing.Hold, false}} {
			r.setLevel(c.level)
			r.hear(1, r.garble(r.send(frame.Lean), 10, 10+hopeless))
			r.wait(c.after)
			missed := func() bool { return slices.ContainsFunc(r.pools[:], (*search.Pool).MissedStrays) }
			if missed() {
				t.Errorf("%+v: a stray is missed before any way has changed", c)
			}
			r.reroutes.Add(1)
			if r.wait(timing.ShardTick); missed() != c.want {
				t.Errorf("%+v: a stray is missed: %v", c, !c.want)
			}
			r.wait(timing.Hold)
		}
	})
}

func TestARetransmissionCombinesWithACopyThatWasGivenUp(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		sent := r.send(frame.Lean)
		r.hear(1, r.garble(sent, 5, 5+hopeless))
		r.wait(4 * timing.Hold)
		again := r.hear(1, r.garble(sent, 30, 30+hopeless))
		r.wait(30 * time.Millisecond)
		r.recovered(t, sent, again)
	})
}

func TestACopyThatLooksForeignStillHelpsItsSibling(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		foreign := 0
		for i := range 20 {
			sent := r.send(frame.Lean)
			heard := [][]byte{r.garble(sent, len(sent)-hopeless, len(sent)), r.garble(sent, 10, 10+hopeless)}
			a := r.hear(1, heard[i%2])
			r.wait(100 * time.Millisecond)
			b := r.hear(2, heard[1-i%2])
			r.wait(30 * time.Millisecond)
			r.recovered(t, sent, a, b)
			if a.Foreign || b.Foreign {
				foreign++
			}
		}
		if foreign < 5 {
			t.Errorf("only %d copies looked foreign", foreign)
		}
	})
}

func TestMetersThatCollideAreNotMixedUp(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		// One channel, one instant, one address, and the copies interleaved.
		var sent [40][]byte
		var copies [len(sent)][]*heldCopy
		for i := range sent {
			sent[i] = r.sendFrom(frame.Lean, hints.AddrBits|77)
		}
		for station, from := range []int{5, 30} {
			for _, i := range r.Perm(len(sent)) {
				copies[i] = append(copies[i], r.hear(uint64(station), r.garble(sent[i], from, from+hopeless)))
			}
		}
		r.wait(30 * time.Millisecond)
		for i := range sent {
			r.recovered(t, sent[i], copies[i]...)
		}
	})
}

func TestAReportSentAgainIsOneVoteAndSharesTheVerdict(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		sent := r.send(frame.Lean)
		looped, copies := r.garble(sent, 5, 5+hopeless), []*heldCopy(nil)
		for range 30 {
			copies = append(copies, r.hear(1, looped))
			r.wait(20 * time.Millisecond)
		}
		if r.searches["quick"] != 1 || r.searches["full"] != 1 {
			t.Errorf("searches: %v", r.searches)
		}
		copies = append(copies, r.hear(2, r.garble(sent, 30, 30+hopeless)))
		r.wait(30 * time.Millisecond)
		r.recovered(t, sent, copies...)
	})
}

func TestACleanCopyEndsTheSearchAndExplainsMisaddressedCopies(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		sent := r.send(frame.Lean)
		l := layoutOf(sent)
		var astray []byte
		for astray == nil || leaderOf(shardOf(l, astray)) != leaderOf(shardOf(l, sent)) {
			astray = r.garble(sent, 0, 25)
		}
		r.hear(1, r.garble(sent, 5, 25))
		other := r.hear(2, astray)
		r.wait(10 * time.Millisecond)
		r.hear(3, sent)
		r.wait(timing.Hold)
		if r.searches["full"] > 0 || r.strays > 2 || !slices.Equal(other.verdict, sent) {
			t.Errorf("searches %v, %d strays, verdict %x", r.searches, r.strays, other.verdict)
		}
	})
}

func TestMostNoiseIsNeverSearched(t *testing.T) {
	const frames = 500
	for _, level := range []admit.Level{admit.Calm, admit.Batch} {
		run(t, func(t *testing.T, r *rig) {
			r.setLevel(level)
			for range frames {
				data := r.random(format.Layout(frame.Lean).Size())
				r.hear(1, data)
				r.hear(2, data)
			}
			r.wait(2 * timing.Hold)
			if r.searches["full"] > frames*3/10 || r.strays > frames*6/10 || len(r.delivered) > 0 || level > admit.Calm && r.searches["new_range"] > 0 {
				t.Errorf("at level %v: searches %v, %d strays", level, r.searches, r.strays)
			}
		})
	}
}

func TestNoTransmissionTakesMoreThanItsBudget(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		sent := r.send(frame.Strong)
		for station := range uint64(100) {
			r.hear(station, r.garble(sent, 20, 50))
			r.wait(250 * time.Millisecond)
		}
		if spent := 40*(r.searches["quick"]+r.searches["new_range"]) + 400*r.searches["full"]; spent > 2000 || r.searches["full"] == 0 {
			t.Errorf("searches: %v", r.searches)
		}
	})
}

func TestOverloadShedsTheLeastPromisingSearches(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.locked(func() { r.cost["full"] = 100 * time.Millisecond }) // 30 a second in all
		var wanted [][]byte
		var offered []time.Time
		for range 150 { // 100 hopeless copies a second, for 15 s
			for range 10 {
				r.hear(1, r.garble(r.send(frame.Lean), 10, 10+hopeless))
			}
			quick, full := r.send(frame.Lean), r.send(frame.Strong)
			r.hear(2, r.garble(quick, 10, 12))
			r.hear(3, r.garble(r.garble(full, 10, 12), 41, 43))
			wanted, offered = append(wanted, quick, full), append(offered, time.Now(), time.Now())
			r.wait(100 * time.Millisecond)
		}
		r.wait(10 * time.Second)
		missed := 0
		for i, sent := range wanted {
			if at := r.delivered[string(sent)]; at.IsZero() || at.Sub(offered[i]) > 9*time.Second {
				missed++
			}
		}
		if missed > len(wanted)/20 || r.dropped == 0 {
			t.Errorf("missed %d of %d, and shed %d searches", missed, len(wanted), r.dropped)
		}
	})
}

func TestCleanSiblingsTeachThePoolWhatDamageToExpect(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		// One flipped bit in each of three chunks: Quick tries that only where it is common.
		scattered := func(sent []byte) []byte {
			heard := slices.Clone(sent)
			for _, from := range []int{4, 14, 28} {
				heard[from+r.IntN(9)] ^= 1 << r.IntN(8)
			}
			return heard
		}
		prompt := func() (n int) {
			r.setLevel(admit.Defer) // so that no Full search runs early
			defer r.setLevel(admit.Calm)
			for range 20 {
				h := r.hear(1, scattered(r.send(frame.Lean)))
				r.wait(30 * time.Millisecond)
				if h.verdict != nil {
					n++
				}
			}
			return n
		}
		before := prompt()
		for station := range uint64(150) {
			sent := r.send(frame.Lean)
			h := r.hear(station+2, scattered(sent))
			r.wait(10 * time.Millisecond)
			h.Explain(&record.Finding{Frame: sent})
		}
		r.wait(time.Second)
		if after := prompt(); before > 2 || after < 18 {
			t.Errorf("of 20, %d were prompt before, and %d after", before, after)
		}
	})
}

func TestACrowdOfNoiseDoesNotPushOutACopyThatWaits(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		sent := r.send(frame.Lean)
		r.hear(1, r.garble(sent, 5, 5+hopeless))
		pool := r.pools[leaderOf(shardOf(layoutOf(sent), sent))]
		for range 300 { // 30,000 a second at one node
			for range 300 {
				report := record.AppendReport(nil, &api.Report{Frame: r.random(len(sent)), Crc: api.RadioCRC_RADIO_CRC_ABSENT}, 2, 0)
				pool.Add(&search.Copy{Report: report, Request: &leader.SearchRequest{Foreign: true}})
			}
			r.wait(10 * time.Millisecond)
		}
		late := r.hear(3, r.garble(sent, 30, 30+hopeless))
		r.wait(30 * time.Millisecond)
		r.recovered(t, sent, late)
		if r.dropped > 0 || pool.Bytes() < maxBytes*3/4 {
			t.Errorf("%d dropped, and %d bytes", r.dropped, pool.Bytes())
		}
	})
}

func TestAForeignLookingCopyThatIsRepeatedStillHelpsItsSibling(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for range 10 {
			sent := r.send(frame.Lean)
			heard := r.garble(sent, len(sent)-hopeless, len(sent))
			r.hear(1, heard)
			r.hear(1, heard)
			r.wait(100 * time.Millisecond)
			sibling := r.hear(2, r.garble(sent, 10, 10+hopeless))
			r.wait(30 * time.Millisecond)
			r.recovered(t, sent, sibling)
		}
	})
}
