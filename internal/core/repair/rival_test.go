package repair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestAnotherReadingWithTheSameCounterIsNoCopy(t *testing.T) {
	const tries = 3000
	rng := rand.New(rand.NewPCG(1, 2))
	for _, readingLen := range []int{12, 40, 120} {
		format, err := frame.NewFormat(readingLen)
		if err != nil {
			t.Fatal(err)
		}
		for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread, frame.Full} {
			var rivalsTaken, copiesRefused int
			for range tries {
				s := &frame.Session{Addr: 0x26000001, NwkSKey: frame.Key{byte(rng.Uint32()), byte(rng.Uint32())}, Profile: profile}
				reading := make([]byte, readingLen)
				first, _, _ := format.Encode(nil, s, frame.Uplink{FCnt: 90, Payload: reading, SF: 12})
				reading[rng.IntN(readingLen/2)] = 1 + byte(rng.IntN(255))
				rival, _, _ := format.Encode(nil, s, frame.Uplink{FCnt: 90, Payload: reading, SF: 12})
				heard, l := slices.Clone(first), format.Sized(profile, len(first))
				if profile == frame.Plain {
					l = format.Layout(profile)
				}
				for at, end := 9+rng.IntN(len(first)-11), 0; end < 3; end++ {
					flips := 1 + byte(rng.IntN(255))
					heard[at+end] ^= flips
					rival[at+end] ^= flips
				}
				if !MayBeRival(l.Code(), rival, first, true) {
					rivalsTaken++
				}
				if MayBeRival(l.Code(), heard, first, true) {
					copiesRefused++
				}
			}
			if rivalsTaken > tries/100 || copiesRefused > 0 {
				t.Errorf("%v of %d bytes: %d rivals were taken for copies, and %d copies were not", profile, readingLen, rivalsTaken, copiesRefused)
			}
		}
	}
}
