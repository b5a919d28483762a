package verify

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
)

var (
	tagging = frame.Session{Addr: 0x26001234, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Usual: frame.Header{ADR: true, Port: 2}}
	tagKey  = frame.TagKey{Key: frame.Key{3}}
)

const tagAt = 9

func tagged(reading []byte, changes ...func(*frame.Uplink)) []byte {
	return taggedBy((*frame.Uplink).KnownFCtrl, reading, changes...)
}

// taggedBy is for an application that knows something of FCtrl.
func taggedBy(knows func(*frame.Uplink) frame.FCtrl, reading []byte, changes ...func(*frame.Uplink)) []byte {
	u := frame.Uplink{FCnt: 77, Header: tagging.Usual}
	for _, change := range changes {
		change(&u)
	}
	u.Payload = tagKey.AppendPayload(nil, u.Header, knows(&u), reading)
	sent, _ := frame.AppendPHYPayload(nil, &tagging, u)
	return sent
}

func knowsNothing(*frame.Uplink) frame.FCtrl { return frame.UnknownFCtrl }

func acking(u *frame.Uplink) { u.Header.ACK = true }

// proposing gives some readings the same chance.
func proposing(heard []byte, readings ...[]byte) *Conformant {
	return &Conformant{
		Readings: Readings{Station: 1, Session: &tagging, FCnt: 77, Clear: slices.Concat(readings...), Chances: slices.Repeat([]float32{1 / float32(len(readings))}, len(readings)), Copies: [][]byte{heard}},
		TagKey:   tagKey, WholeTag: infer.WholeTagEvidence(1),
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
	usual, acked := tagged(reading), tagged(reading, acking)
	unknowing, mistaken := taggedBy(knowsNothing, reading, acking), taggedBy(func(*frame.Uplink) frame.FCtrl { return 0x80 }, reading, acking)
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
		"a damaged header, and no MIC":        {spoilt(spoilt(flagged(usual), 6, 8), -4, 0), usual},
		"an unusual flag, and the MIC":        {spoilt(acked, 20, 30), acked},
		"the same, though it looks usual":     {flagged(acked), nil},
		"a hidden flag, and most of the MIC":  {spoilt(flagged(acked), -1, 0), nil},
		"a flag hidden amid damage":           {spoilt(spoilt(flagged(acked), 6, 8), -4, 0), nil},
		"an unusual flag, and no MIC":         {spoilt(acked, -4, 0), acked},
		"a hidden flag, and no MIC":           {spoilt(flagged(acked), -4, 0), nil},
		"unknown flags, and the MIC":          {spoilt(unknowing, 20, 30), unknowing},
		"unknown flags, and most of the MIC":  {spoilt(unknowing, -1, 0), nil},
		"mistaken flags, and no MIC":          {spoilt(mistaken, -4, 0), nil},
		"mistaken flags amid damage":          {spoilt(mistaken, 6, 8), nil},
		"FOpts, and the MIC":                  {spoilt(commands, 20, 30), commands},
		"FOpts, and no MIC":                   {spoilt(commands, -4, 0), nil},
		"forged FOpts":                        {spoilt(commands, 8, 9), nil},
		"another port":                        {tagged(reading, func(u *frame.Uplink) { u.Header.Port++ }), nil},
		"another counter":                     {tagged(reading, func(u *frame.Uplink) { u.FCnt += 1 << 16 }), nil},
	} {
		if got := NewBudget(0, 1000).Conformant(0, proposing(c.heard, other, reading)); !bytes.Equal(got, c.want) {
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
	if sent := b.Conformant(0, proposing(heard, reading)); sent != nil || b.Totals().Risk < openingStakes*0x1p-52 {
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
			c := proposing(heard, reading)
			sent, paid := c.decide(c, stakes, told+shortened-1)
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

// A station may show any flags, cut out the FOpts, and spoil the MIC.
func TestNoHeaderThatAStationShowsGivesAFrameThatWasNotSent(t *testing.T) {
	reading, recovered := make([]byte, 20), 0
	for _, knows := range []func(*frame.Uplink) frame.FCtrl{(*frame.Uplink).KnownFCtrl, knowsNothing} {
		for flags := range 32 {
			sent := taggedBy(knows, reading, func(u *frame.Uplink) {
				u.Header.ADR, u.ADRACKReq, u.Header.ACK, u.ClassB, u.FOpts = flags&8 != 0, flags&4 != 0, flags&2 != 0, flags&1 != 0, make([]byte, flags>>4)
			})
			for shown := range byte(16) {
				for lost := range micLen + 1 {
					heard := slices.Delete(spoilt(sent, -lost, 0), foptsAt, foptsAt+flags>>4)
					heard[ctrlAt] = shown << 4
					if got := NewBudget(0, 1000).Conformant(0, proposing(heard, reading)); got != nil && !bytes.Equal(got, sent) {
						t.Fatalf("%x gave %x, and %x was sent", heard, got, sent)
					} else if got != nil {
						recovered++
					}
				}
			}
		}
	}
	if whole := 16*(micLen+1) + 16; recovered < whole {
		t.Errorf("%d were recovered, and %d had enough", recovered, whole)
	}
}
