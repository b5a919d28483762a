package search_test

import (
	"bytes"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived/arrivals"
)

func TestEqualDamageStopsNoRepair(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		tail := r.random(12)
		cut := func(data []byte) []byte { return append(bytes.Clone(data[:len(data)-len(tail)]), tail...) }
		var sent [60][]byte
		var copies [len(sent)][]*heldCopy
		for i := range sent {
			for range i % 4 { // nothing will ever explain these
				r.hear(1, cut(r.garble(r.sendFull(40, frame.Uplink{}), 8, 30)))
			}
			sent[i] = r.sendFull(40, frame.Uplink{})
			copies[i] = append(copies[i], r.hear(1, cut(sent[i])), r.hear(2, r.garble(sent[i], 6, 6+hopeless)))
			r.wait(50 * time.Millisecond)
		}
		r.wait(timing.Hold / 2)
		for i := range sent {
			r.recovered(t, sent[i], copies[i]...)
		}
	})
}

func TestEqualFOptsStopNoRepairAndShareNoVerdict(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		answers := frame.Uplink{FOpts: []byte{7, 3, 7, 3, 7, 3, 7, 3, 7, 3, 3, 7, 5, 7, 8}}
		var sent [100][]byte
		var copies, lost [len(sent)]*heldCopy
		for i := range sent {
			lost[i] = r.hear(2, r.garble(r.sendFull(40, answers), 8, 40))
			sent[i] = r.sendFull(40, answers)
			at := 4 + r.IntN(len(sent[i])-8)
			copies[i] = r.hear(1, r.garble(sent[i], at, at+1))
			r.wait(20 * time.Millisecond)
		}
		r.wait(timing.Hold / 2)
		for i := range sent {
			r.recovered(t, sent[i], copies[i])
			if lost[i].verdict != nil {
				t.Errorf("a hopeless copy was taken for %x", lost[i].verdict)
			}
		}
	})
}

func TestACopyThatAHintDoesNotExplainIsSearched(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for range 6 {
			sent := r.send(frame.Lean)
			var other arrivals.Batch
			other.Add(layoutOf(sent), r.garble(sent, 0, 20))
			r.arrivals.Take(&other)
			a, b := r.hear(1, r.misaddressed(sent, hopeless)), r.hear(2, r.garble(sent, 20, 20+hopeless))
			r.wait(timing.Hold / 2)
			r.recovered(t, sent, a, b)
		}
	})
}

func TestARetransmissionMeetsAStrayOfTheFirstTry(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for gatherer := range uint32(nodes) {
			r.locked(func() { r.gatherer = gatherer })
			sent := r.send(frame.Lean)
			r.hear(1, r.misaddressed(sent, hopeless))
			r.wait(25 * time.Second)
			again := r.hear(1, r.garble(sent, 24, 24+hopeless))
			r.wait(time.Second)
			r.recovered(t, sent, again)
		}
	})
}

// Such a frame has a size that usual ones have too: at SF12, or at another data rate.
func TestAnExplicitFrameIsRepairedAsALeanOneIs(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for _, r.sf = range []uint32{7, 9, 12} {
			const tries = 40
			rebuilt := 0
			for range tries {
				sent := r.sendFull(40, frame.Uplink{ADRACKReq: true})
				at := 4 + r.IntN(len(sent)-12)
				h := r.hear(1, r.garble(sent, at, at+3))
				r.wait(time.Second)
				if bytes.Equal(h.verdict, sent) {
					rebuilt++
				}
			}
			if rebuilt < tries*9/10 {
				t.Errorf("at SF%d, %d of %d were rebuilt", r.sf, rebuilt, tries)
			}
		}
	})
}

func TestAnotherMetersLengthStopsNoRepairOfALoneCopy(t *testing.T) {
	for _, c := range []struct {
		lengths frame.Lengths
		sf      uint32
	}{{frame.Lengths{11, 4}, 9}, {frame.Lengths{40, 32}, 7}} {
		run(t, func(t *testing.T, r *rig) {
			r.lengths.Store(&c.lengths)
			r.sf = c.sf
			for range 100 {
				sent := r.sendFull(c.lengths[0], frame.Uplink{})
				at := r.IntN(len(sent) / 2)
				h := r.hear(1, r.garble(sent, at, at+1))
				r.wait(time.Second)
				r.recovered(t, sent, h)
			}
		})
	}
}

func TestTheCopiesThatAShortFrameWasRebuiltFromHaveItsVerdict(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.lengths.Store(&frame.Lengths{2})
		r.sf = 7
		for range 50 {
			sent := r.sendFull(2, frame.Uplink{})
			a, b := r.hear(1, r.garble(sent, 4, 9)), r.hear(2, r.garble(sent, len(sent)-6, len(sent)-1))
			r.wait(time.Second)
			r.recovered(t, sent, a, b)
		}
	})
}
