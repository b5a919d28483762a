package frame_test

import (
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestAnIntactFrameNamesItsOwnLayout(t *testing.T) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		for _, p := range allProfiles[1:] {
			data, _ := exampleFrame(frame.FormatOf(n), p)
			want := frame.FormatOf(n).Layout(p).Code()
			for _, fleet := range []frame.Lengths{nil, {40}, {n}, {n - 9}, {n + 9}, {n - 9, n, n + 9}} {
				if got, intact := fleet.Identify(data); got != want || !intact {
					t.Fatalf("%v of %d bytes is not known in a fleet of %v", p, n, fleet)
				}
			}
		}
	}
}

func TestDamagedFramesOfOneSizeAreMostlyToldApart(t *testing.T) {
	const trials = 4000
	r, fleet := rand.New(rand.NewPCG(1, 0)), frame.Lengths{40, 49}
	for _, l := range []*frame.Layout{frame.LayoutOf(frame.Lean, 64), frame.LayoutOf(frame.Strong, 64)} {
		right := 0
		for range trials {
			s := &frame.Session{Addr: frame.DevAddr(r.Uint32()), Profile: l.Profile()}
			data, _, _ := l.Format().Encode(nil, s, frame.Uplink{Payload: make([]byte, l.ReadingLen())})
			for from, i := r.IntN(54), 0; i < 10; i++ {
				data[from+i] ^= byte(1 + r.IntN(255))
			}
			if got, intact := fleet.Identify(data); got == l && !intact {
				right++
			}
		}
		if right < trials*98/100 {
			t.Errorf("%d of %d %v frames", right, trials, l.Profile())
		}
	}
	if got, _ := fleet.Identify(make([]byte, 50)); got != nil {
		t.Error("a damaged frame of a size that is not in use has a layout")
	}
}
