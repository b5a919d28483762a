package verify

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
)

var early = frame.Session{Addr: 0x26001234, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Full, Version: frame.EarlyVersion, Usual: frame.Header{Port: 2}}

func sentEarly(reading []byte, sf int) (sent []byte, tagBits []int) {
	sent, _, _ = frame.FormatOf(len(reading)).Encode(nil, &early, frame.Uplink{FCnt: 77, Header: early.Usual, Payload: reading, SF: sf})
	for at := range 8 * len(sent) {
		if frame.FullLayout(len(sent), len(reading), 0).ForTag().Field(at) == frame.FieldTag {
			tagBits = append(tagBits, at)
		}
	}
	return sent, tagBits
}

func proposingEarly(heard []byte, sf int, reading []byte) *EarlyTag {
	layout := frame.FullLayout(len(heard), len(reading), 0).ForTag()
	return &EarlyTag{
		Readings: Readings{Station: 1, Session: &early, FCnt: 77, Clear: reading, Chances: []float32{1}, Copies: [][]byte{heard}},
		Layout:   layout, SF: uint8(sf),
		Evidence: func(sent []byte) float64 {
			return infer.TagEvidence(layout, []repair.Copy{{Frame: heard, SF: uint8(sf)}}, sent)
		},
	}
}

func TestMostOfAnEarlyTagProvesAFrameThatHasLostItsEquations(t *testing.T) {
	reading, other := bytes.Repeat([]byte{5}, 40), append(bytes.Repeat([]byte{5}, 39), 6)
	for sf := frame.MinSF; sf <= frame.MaxSF; sf++ {
		sent, _ := sentEarly(reading, sf)
		for name, c := range map[string]struct {
			spared        int // bytes
			reading, want []byte
		}{"its first 15 bytes": {15, reading, sent}, "its first 8": {8, reading, nil}, "another reading": {15, other, nil}} {
			b := NewBudget(0, 1000)
			if got := b.EarlyTag(0, proposingEarly(spoilt(sent, c.spared, len(sent)), sf, c.reading)); !bytes.Equal(got, c.want) || (got == nil) != (b.Totals().Risk >= openingStakes*0x1p-52) {
				t.Errorf("SF%d, %s: got %x, want %x, and it was charged %+v", sf, name, got, c.want, b.Totals())
			}
		}
	}
}

// The forger here is told all but 10 bits of the tag. Either it leaves the parity bits right for the true tag, which must gain it nothing, or it spoils them.
func TestWrongReadingsPassAShortenedEarlyTagNoMoreOftenThanTheirStakesSay(t *testing.T) {
	const tries, shortened, sf = 12_000, 10, 8
	r := rand.New(rand.NewPCG(5, 6))
	for _, stakes := range []float64{2, 64} {
		var passed, lost float64
		for i := range tries {
			reading := le.AppendUint64(make([]byte, 32), r.Uint64())
			heard, tagBits := sentEarly(reading, sf)
			if last := tagBits[len(tagBits)-1]; i%2 == 0 {
				heard = spoilt(heard, last/8+1, len(heard))
			}
			for _, at := range slices.Backward(tagBits[len(tagBits)-shortened:]) {
				heard[at/8] ^= byte(r.IntN(2)) << (at % 8)
			}
			e := proposingEarly(heard, sf, reading)
			sent, paid := e.decide(e, stakes, provingBits)
			if lost += paid; sent != nil {
				passed++
			}
		}
		bound := tries * stakes * math.Exp2(-shortened)
		t.Logf("at stakes of %v, %v of %d passed, and the formula allows %.0f", stakes, passed, tries, bound)
		if passed == 0 || passed > bound || lost != (tries-passed)*stakes {
			t.Errorf("at stakes of %v, %v passed where %v may, and %v were paid", stakes, passed, bound, lost)
		}
	}
}
