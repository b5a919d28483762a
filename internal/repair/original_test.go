package repair

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

var everyProfile = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread, frame.Full}

func randomKey(rng *rand.Rand) (key frame.Key) {
	for i := range key {
		key[i] = byte(rng.Uint32())
	}
	return key
}

func originalOf(s *frame.Session, u frame.Uplink) Original {
	data, p, err := frame.FormatOf(len(u.Payload)).Encode(nil, s, u)
	if err != nil {
		panic(err)
	}
	return Original{Frame: data, Profile: p, PayloadLen: len(u.Payload)}
}

// withBurst returns a frame in which some bytes are wrong.
func withBurst(rng *rand.Rand, data []byte, most int) []byte {
	data = slices.Clone(data)
	for at, left := rng.IntN(len(data)), 1+rng.IntN(most); at < len(data) && left > 0; at, left = at+1, left-1 {
		data[at] ^= byte(1 + rng.IntN(255))
	}
	return data
}

func always() bool { return true }

func TestTheQuickBoundNeverExceedsTheEvidenceAndOftenSuffices(t *testing.T) {
	const tries = 2000
	rng := rand.New(rand.NewPCG(3, 4))
	for _, readingLen := range []int{2, 12, 40, 120} {
		for _, profile := range everyProfile[1:] {
			proved := 0
			for i := range tries {
				o := originalOf(&frame.Session{Addr: 0x26000001, NwkSKey: randomKey(rng), Profile: profile}, frame.Uplink{Payload: make([]byte, readingLen), SF: 7})
				heard := o.Frame
				for range i % 4 {
					heard = withBurst(rng, heard, 8)
				}
				if least := o.leastTagEvidence(heard); least > o.TagEvidence(heard) {
					t.Fatalf("%v: %x has the evidence %v of %x, and the bound %v", profile, heard, o.TagEvidence(heard), o.Frame, least)
				} else if i%4 == 1 && least >= certain {
					proved++
				}
			}
			if readingLen == 40 && proved < tries/4/2 {
				t.Errorf("%v: it proves %d of %d copies with one burst", profile, proved, tries/4)
			}
		}
	}
}

// Such frames are as alike as two transmissions can be: they differ only by their tags.
func TestAFrameWithTheSameCiphertextIsNoCopy(t *testing.T) {
	const tries = 3000
	rng := rand.New(rand.NewPCG(1, 2))
	for _, readingLen := range []int{2, 12, 40, 120} {
		for _, profile := range everyProfile {
			var named, lucky, doubted int
			for range tries {
				s := &frame.Session{Addr: 0x26000001, NwkSKey: randomKey(rng), Profile: profile}
				u := frame.Uplink{FCnt: 90, Payload: make([]byte, readingLen), SF: 12}
				o := originalOf(s, u)
				s.NwkSKey = randomKey(rng)
				rival := withBurst(rng, originalOf(s, u).Frame, 16)
				if o.HasCopy(rival, Circumstances{OwnKeyStream: always, Searched: true}) || CopyOf(o.layout(), rival, o.Frame) ||
					o.HasCopy(rival, Circumstances{OwnKeyStream: func() bool { return false }, Together: true, Searched: true}) {
					named++
				}
				if o.TagEvidence(rival) >= 6 {
					lucky++
				}
				if readingLen >= 12 && !o.HasCopy(withBurst(rng, o.Frame, 3), Circumstances{OwnKeyStream: always, Together: true}) {
					doubted++
				}
			}
			// The bound that gives 10^-15 at 50 bits can be seen at 6.
			if named > 0 || lucky > tries>>6 || doubted > 0 {
				t.Errorf("%v of %d bytes: %d others were named, %d had 6 bits of evidence, and %d copies were doubted", profile, readingLen, named, lucky, doubted)
			}
		}
	}
}

func TestEqualFOptsAreNoEvidence(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for _, profile := range []frame.Profile{frame.Plain, frame.Full} {
		for _, readingLen := range []int{1, 11, 40} {
			for range 1000 {
				u := frame.Uplink{Header: frame.Header{Port: 1}, Payload: make([]byte, readingLen), FOpts: bytes.Repeat([]byte{7}, 8+rng.IntN(8)), SF: 9}
				send := func() Original {
					return originalOf(&frame.Session{Addr: 0x26000001, NwkSKey: randomKey(rng), AppSKey: randomKey(rng), Profile: profile}, u)
				}
				o, other := send(), withBurst(rng, send().Frame, 1)
				if o.HasCopy(other, Circumstances{OwnKeyStream: always, Together: true}) || CopyOf(o.layout(), other, o.Frame) {
					t.Fatalf("%x is taken for a copy of %x", other, o.Frame)
				}
			}
		}
	}
}

// The rest have too little left to show whose they are.
func TestNearlyEveryCopyThatWasOnTheAirWithAReadingIsKnown(t *testing.T) {
	const tries = 2000
	rng := rand.New(rand.NewPCG(5, 6))
	for _, name := range damage.Names() {
		model, _ := damage.ByName(name)
		for _, profile := range everyProfile[1:] {
			o := originalOf(&frame.Session{Addr: 0x26000001, NwkSKey: randomKey(rng), Profile: profile}, frame.Uplink{Payload: make([]byte, 40), SF: 9})
			doubted := 0
			for range tries {
				heard := model.Mask(rng, damage.Air{SF: 9, Seed: rng.Uint64(), Shortfall: 1}, len(o.Frame))
				subtle.XORBytes(heard, heard, o.Frame)
				if !o.HasCopy(heard, Circumstances{OwnKeyStream: always, Together: true}) {
					doubted++
				}
			}
			if doubted > cmp.Or(map[string]int{"long-bursts": 30, "lost-tail": 30, "mixed": 10}[name], 2) {
				t.Errorf("%s, %v: %d of %d copies are doubted", name, profile, doubted, tries)
			}
		}
	}
}

// Its bytes are just those that a restarted meter's next reading would leave.
func TestACopyThatHasLostItsTagIsNeverProved(t *testing.T) {
	o := originalOf(&frame.Session{Addr: 0x26000001, Profile: frame.Lean}, frame.Uplink{Payload: make([]byte, 40)})
	heard := slices.Clone(o.Frame)
	clear(heard[42:])
	for together, want := range map[bool]Kinship{false: Unknown, true: Presumed} {
		if got := o.KinshipOf(heard, Circumstances{OwnKeyStream: always, Together: together}); got != want {
			t.Errorf("together %t: got %v, want %v", together, got, want)
		}
	}
}
