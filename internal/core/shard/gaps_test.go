package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
)

// raisedState returns a shard of the second level, with meters from 1 up in rows from 0 up.
func raisedState(meters int, next uint32) *State {
	s, put := commandState(), &control.Put{}
	s.raise()
	for eui := range uint64(meters) {
		put.Meters = append(put.Meters, newMeter(eui+1, frame.Lean, next).Meter)
	}
	s.put(put)
	return s
}

// use delivers a counter if it is open.
func (s *State) use(r row, fcnt uint32) bool {
	open := s.counter(r, fcnt) == counterOpen
	if open {
		s.useCounter(r, fcnt, make([]byte, 20), false)
	}
	return open
}

// The model is the set of delivered counters.
func TestACounterIsOpenJustIfItIsUnused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floor := rapid.SampledFrom([]uint32{0, 77, 1 << 31, math.MaxUint32 - 3000}).Draw(t, "floor")
		s, used, near := raisedState(2, floor), map[uint32]bool{}, []uint32{floor}
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			reach := rapid.SampledFrom([]int64{3, 130, 1000, 1 << 20}).Draw(t, "reach")
			fcnt := uint32(min(max(0, int64(rapid.SampledFrom(near).Draw(t, "near"))+rapid.Int64Range(-reach, reach).Draw(t, "by")), math.MaxUint32))
			near = append(near, fcnt)
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				s = throughImage(t, s)
			case 1: // an import that is ahead
				s.put(&control.Put{Meters: []*api.Meter{newMeter(1, frame.Lean, fcnt).Meter}})
			case 2:
				s.use(1, fcnt)
			default:
				for range rapid.SampledFrom([]int{1, 2, 140}).Draw(t, "in a row") {
					if got, want := s.use(0, fcnt), fcnt >= floor && !used[fcnt]; got != want {
						t.Fatalf("counter %d is open: %t", fcnt, got)
					}
					used[fcnt], fcnt = true, min(fcnt, math.MaxUint32-1)+1
				}
			}
		}
		open := s.gaps.matching(0, 5, 256, 50)
		for i, fcnt := range open {
			if fcnt%256 != 5 || fcnt < floor || used[fcnt] || i > 0 && fcnt >= open[i-1] {
				t.Fatalf("the open counters that end in 5 are not %v", open)
			}
		}
	})
}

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
			r.wait(holdAtMost)
			got := r.state.totals
			waited := profile == frame.Plain // for that frame
			if got.clean != frames+1 || !waited && got.unrecoverable != [reasonCount]uint64{} || r.state.gaps.used() > 0 {
				t.Errorf("%s, %v: %+v, and %d gaps are left", name, profile, got, r.state.gaps.used())
			}
		}
	}
}

func TestOrdinaryLossCannotCrowdOutAnOutage(t *testing.T) {
	const meters = 12_000
	s, rng := raisedState(meters, 0), rand.New(rand.NewPCG(1, 2))
	s.use(0, 288)
	for fcnt := range uint32(800) {
		s.clock += 5 * time.Minute
		for r := row(1); r < meters; r++ {
			if rng.IntN(100) >= 2 {
				s.use(r, fcnt)
			}
		}
	}
	if most := usualGaps(meters); s.gaps.rows > most+most/10 {
		t.Errorf("the table has %d rows, for a usual limit of %d", s.gaps.rows, most)
	}
	for fcnt := range uint32(288) {
		if !s.use(0, fcnt) {
			t.Fatalf("counter %d of the outage is closed", fcnt)
		}
	}
}

func TestGapsAreBoundedWhateverMetersSend(t *testing.T) {
	for _, meters := range []int{1, 300} {
		s := raisedState(meters, 0)
		for jump := range uint32(300) {
			for r := range row(meters) {
				s.use(r, 1000*jump)
			}
		}
		if most := min(mostGaps(uint64(meters)), meters*gapsOfOneSession); s.gaps.rows > most+2 {
			t.Errorf("%d meters have %d gaps", meters, s.gaps.rows)
		}
		for jump := range uint32(300) {
			if s.use(0, 1000*jump) {
				t.Fatalf("counter %d was opened again", 1000*jump)
			}
		}
	}
}

func TestAWholeFleetsBacklogFromTwoStationsIsDelivered(t *testing.T) {
	const meters, frames = 30_000, 3 * 96
	s := raisedState(meters, 50)
	for r := range row(meters) {
		s.use(r, 50+frames)
	}
	for station := range uint32(2) {
		for fcnt := 50 + 8*station; fcnt < 50+frames; fcnt += 16 {
			for r := range row(meters) {
				if !s.use(r, fcnt) {
					t.Fatalf("counter %d of row %d is closed", fcnt, r)
				}
			}
		}
	}
}
