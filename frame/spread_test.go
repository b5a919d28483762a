package frame_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

func TestOnlyTheSessionTellsSpreadFromLean(t *testing.T) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		f, err := frame.NewFormat(n)
		if err != nil {
			t.Fatal(err)
		}
		l := f.Layout(frame.Lean)
		lean, leanMeter := exampleFrame(f, frame.Lean)
		spread, spreadMeter := exampleFrame(f, frame.Spread)
		if len(spread) != len(lean) || l.Syndrome(spread) != l.Syndrome(lean) || l.Addr(spread) != spreadMeter.Addr {
			t.Fatalf("%d bytes: %x is not a lean frame", n, spread)
		}
		if !l.Verify(spread, spreadMeter, 70000) || l.Verify(spread, leanMeter, 70000) || l.Verify(lean, spreadMeter, 70000) {
			t.Fatalf("%d bytes: the session's profile does not decide", n)
		}
		if !bytes.Equal(l.AppendPHYPayload(nil, spread, spreadMeter, 70000), l.AppendPHYPayload(nil, lean, leanMeter, 70000)) {
			t.Fatalf("%d bytes: the two stand for different uplinks", n)
		}
	}
}

// No burst and no LoRa symbol may hit many more of the bits that history cannot
// predict than its share.
func TestSpreadIsEvenAtEveryLength(t *testing.T) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		f, _ := frame.NewFormat(n)
		l := f.Layout(frame.Spread)
		share := 92 / float64(8*l.Size()-32)
		for _, hit := range []struct{ bits, stride int }{{32, 1}, {128, 1}, {7, 4}, {10, 4}} {
			for from := 0; from+hit.stride*(hit.bits-1) < 8*l.Size()-4; from++ {
				unknown := 0
				for i := range hit.bits {
					if l.Field(from+i*hit.stride) >= frame.FieldTag {
						unknown++
					}
				}
				if limit := share*float64(hit.bits) + 3; float64(unknown) > limit {
					t.Fatalf("%d bytes: %+v from bit %d holds %d, over %.1f", n, hit, from, unknown, limit)
				}
			}
		}
	}
}

func TestFieldsSayWhereTheCipherTextIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, _ := frame.NewFormat(rapid.IntRange(1, frame.MaxReadingLen).Draw(t, "len"))
		s := drawSession(t)
		s.Profile = rapid.SampledFrom(allProfiles[1:]).Draw(t, "repaired")
		l, fcnt, reading := f.Layout(s.Profile), rapid.Uint32().Draw(t, "fcnt"), drawBytes(t, f.ReadingLen(), "reading")
		data, _, _ := f.Encode(nil, s, frame.Uplink{FCnt: fcnt, Header: s.Usual, Payload: reading})
		s.KeyStream(s.Usual.Port).XOR(reading, fcnt)
		if !bytes.Equal(l.AppendCipher(nil, data), reading) || l.Syndrome(data) != frame.HeaderSyndrome(s.Addr, fcnt) {
			t.Fatalf("%x does not hold %x", data, reading)
		}
		other, want := drawBytes(t, len(reading), "other"), bytes.Clone(data)
		for i := range 8 * len(other) {
			at := l.ReadingBit(i)
			want[at/8] ^= (other[i/8] ^ reading[i/8]) >> (i % 8) & 1 << (at % 8)
		}
		l.PutCipher(data, other)
		if !bytes.Equal(data, want) {
			t.Fatalf("PutCipher gave %x, want %x", data, want)
		}
		var count [5]int
		for i := range 8 * l.Size() {
			count[l.Field(i)]++
		}
		if count != [5]int{25, 8 * len(reading), 0, 52, l.Spec().CheckBits() + 15} {
			t.Fatalf("bits in each field: %v", count)
		}
	})
}
