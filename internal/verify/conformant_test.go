package verify

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
)

var (
	tagging = frame.Session{Addr: 0x26001234, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Usual: frame.Header{ADR: true, Port: 2}}
	tagKey  = frame.TagKey{Key: frame.Key{3}}
)

const tagAt = 9

func tagged(reading []byte, changes ...func(*frame.Uplink)) []byte {
	u := frame.Uplink{FCnt: 77, Header: tagging.Usual}
	for _, change := range changes {
		change(&u)
	}
	u.Payload = tagKey.AppendPayload(nil, u.Header, reading)
	sent, _ := frame.AppendPHYPayload(nil, &tagging, u)
	return sent
}

// proposing gives some readings the same chance.
func proposing(heard []byte, readings ...[]byte) *Readings {
	return &Readings{
		Station: 1, Session: &tagging, TagKey: tagKey, FCnt: 77, Clear: slices.Concat(readings...), Chances: slices.Repeat([]float32{1 / float32(len(readings))}, len(readings)),
		Unusual: 0.05, Copies: [][]byte{heard}, WholeTag: infer.WholeTagEvidence(1),
		Evidence: func(sent []byte) (tag, mic float64) {
			return infer.Evidence([]repair.Copy{{Frame: heard, SF: 8}}, sent, len(readings[0]))
		},
	}
}

// spoilt garbles some bytes, counted from the end if they are negative.
func spoilt(sent []byte, from, to int) []byte {
	heard, r := slices.Clone(sent), rand.New(rand.NewPCG(1, 1))
	for i := from; i < to; i++ {
		heard[(i+len(heard))%len(heard)] ^= byte(1 + r.IntN(255))
	}
	return heard
}

func TestWhatProvesAConformantFrame(t *testing.T) {
	reading, other := bytes.Repeat([]byte{5}, 20), bytes.Repeat([]byte{6}, 20)
	usual, acked := tagged(reading), tagged(reading, func(u *frame.Uplink) { u.Header.ACK = true })
	commands := tagged(reading, func(u *frame.Uplink) { u.FOpts = []byte{3, 7} })
	flagged := func(sent []byte) []byte {
		return slices.Concat(sent[:ctrlAt], []byte{sent[ctrlAt] ^ 0x20}, sent[ctrlAt+1:])
	}
	for name, c := range map[string]struct{ heard, want []byte }{
		"the tag, with all after it lost":     {spoilt(usual, tagAt+8, len(usual)), usual},
		"half of the tag, and the MIC":        {spoilt(usual, tagAt+4, tagAt+14), usual},
		"half of the tag alone":               {spoilt(usual, tagAt+4, len(usual)), nil},
		"the MIC alone":                       {spoilt(usual, tagAt, tagAt+8), nil},
		"a damaged flag, and the MIC":         {flagged(usual), usual},
		"a damaged flag, and most of the MIC": {spoilt(flagged(usual), -1, 0), usual},
		"a damaged flag, and no MIC":          {spoilt(flagged(usual), -4, 0), nil},
		"an unusual flag, and the MIC":        {spoilt(acked, 20, 30), acked},
		"the same, though it looks usual":     {flagged(acked), acked},
		"a hidden flag, and most of the MIC":  {spoilt(flagged(acked), -1, 0), nil},
		"a flag hidden amid damage":           {spoilt(spoilt(flagged(acked), 6, 8), -4, 0), nil},
		"an unusual flag, and no MIC":         {spoilt(acked, -4, 0), nil},
		"FOpts, and the MIC":                  {spoilt(commands, 20, 30), commands},
		"FOpts, and no MIC":                   {spoilt(commands, -4, 0), nil},
		"forged FOpts":                        {spoilt(commands, 8, 9), nil},
		"another port":                        {tagged(reading, func(u *frame.Uplink) { u.Header.Port++ }), nil},
		"another counter":                     {tagged(reading, func(u *frame.Uplink) { u.FCnt += 1 << 16 }), nil},
	} {
		if got, _ := NewBudget(0, 1000).Conformant(0, proposing(c.heard, other, reading)); !bytes.Equal(got, c.want) {
			t.Errorf("%s: got %x, want %x", name, got, c.want)
		}
	}
}

// A station can change the reading under the encryption, and garble the MIC.
func TestAChangedReadingIsNotProvedByTheOldTag(t *testing.T) {
	reading := make([]byte, 20)
	heard, b := spoilt(tagged(reading), -4, 0), NewBudget(0, 1000)
	heard[tagAt+8] ^= 1
	reading[0] ^= 1
	if sent, ok := b.Conformant(0, proposing(heard, reading)); ok || b.Totals().Risk < openingStakes*0x1p-52 {
		t.Errorf("it gave %x, and was charged %+v", sent, b.Totals())
	}
}

// The forger here is told all but 10 bits of the tag and the MIC, so 86 bits of the evidence are worth nothing.
func TestWrongReadingsPassAShortenedTagNoMoreOftenThanTheirStakesSay(t *testing.T) {
	const tries, told, shortened = 12_000, 86, 10
	r := rand.New(rand.NewPCG(3, 4))
	for _, stakes := range []float64{1, 4, 64} {
		var passed, lost float64
		for range tries {
			reading := le.AppendUint64(nil, r.Uint64())
			heard := tagged(reading)
			le.PutUint16(heard[tagAt:], le.Uint16(heard[tagAt:])^uint16(r.IntN(1<<shortened)))
			j := judge{Readings: proposing(heard, reading), provingBits: told + shortened - 1}
			sent, paid := j.decide(stakes)
			if lost += paid; sent != nil {
				passed++
			}
		}
		bound := tries * stakes * math.Exp2(1-shortened)
		t.Logf("at stakes of %v, %v of %d passed, and the formula allows %.0f", stakes, passed, tries, bound)
		if passed == 0 || passed > bound || lost != (tries-passed)*stakes {
			t.Errorf("at stakes of %v, %v passed where %v may, and %v were paid", stakes, passed, bound, lost)
		}
	}
}

func TestNoChancesRaiseTheStakesBeyondTheIncome(t *testing.T) {
	const perSecond, seconds = 1000, 100
	reading := make([]byte, 20)
	r, b := proposing(spoilt(tagged(reading), tagAt, tagAt+32), reading, reading, reading), NewBudget(0, perSecond)
	r.Chances = []float32{float32(math.NaN()), float32(math.Inf(1)), -1}
	for now := time.Duration(0); now < seconds*time.Second; now += 100 * time.Millisecond {
		r.Station++
		b.Conformant(now, r)
	}
	income := terms[searchBucket].share * RiskPerTransmission * perSecond * seconds
	if spent := b.Totals().Risk / income; !(spent > 0.9*purseShare && spent < 1.1*purseShare) {
		t.Errorf("failures took %v of the searches' income, want %v", spent, purseShare)
	}
}

func TestFlagsAmidDamageAreTakenForUsualInAFleetThatSetsNone(t *testing.T) {
	reading := make([]byte, 20)
	r := proposing(spoilt(spoilt(tagged(reading), 6, 8), -4, 0), reading)
	r.Unusual = 1e-4
	if got, _ := NewBudget(0, 1000).Conformant(0, r); !bytes.Equal(got, tagged(reading)) {
		t.Errorf("got %x", got)
	}
}

func TestAFlagThatDamageHasClearedIsRestored(t *testing.T) {
	knownbug.Expect(t, "hidden-flag-in-a-conformant-frame", func() error {
		reading := make([]byte, 20)
		sent := tagged(reading, func(u *frame.Uplink) { u.Header.ACK = true })
		heard := spoilt(sent, -4, 0)
		heard[ctrlAt] &^= 0x20
		if got, ok := NewBudget(0, 1000).Conformant(0, proposing(heard, reading)); ok && !bytes.Equal(got, sent) {
			return fmt.Errorf("the standard frame is %x, and %x was sent", got, sent)
		}
		return nil
	})
}
