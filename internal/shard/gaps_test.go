package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
)

func TestThreeDaysOfFramesAreDeliveredInAnyOrder(t *testing.T) {
	const frames = 3 * 96
	for name, arrange := range map[string]func([]uint32){
		"newest first":               slices.Reverse[[]uint32],
		"live, and then the backlog": func(all []uint32) { copy(all, append([]uint32{all[frames-1]}, all[:frames-1]...)) },
		"shuffled": func(all []uint32) {
			rand.New(rand.NewPCG(1, 2)).Shuffle(frames, func(i, j int) { all[i], all[j] = all[j], all[i] })
		},
	} {
		for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread} {
			r, m := newRig(t), newMeter(1, profile, 0)
			r.put(m)
			var order []uint32
			for fcnt := range uint32(frames) {
				order = append(order, fcnt)
			}
			arrange(order)
			order = append(order, frames) // which settles a plain meter's jump
			for i, fcnt := range order {
				r.admit(r.heard(m, fcnt, 0))
				r.admit(r.heard(m, fcnt, 0))
				r.wait(time.Second)
				if i%50 == 0 {
					r.elect()
				}
			}
			r.wait(timing.HoldAtMost)
			got := r.state.Totals()
			waited := profile == frame.Plain // for that frame
			if got.ReadingsClean != frames+1 || !waited && slices.Max(got.Unrecoverable) > 0 || r.state.counters.Tables()[0].Used() > 0 {
				t.Errorf("%s, %v: %+v, and %d gaps are left", name, profile, got, r.state.counters.Tables()[0].Used())
			}
		}
	}
}
