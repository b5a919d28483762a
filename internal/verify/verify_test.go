package verify_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

const unlimited = math.MaxInt

var format = frame.Default()

func meter(p frame.Profile, key int, next uint32) verify.Meter {
	return verify.Meter{Session: &frame.Session{Addr: 0x26011234, NwkSKey: frame.Key{byte(key), byte(key >> 8)}, Profile: p}, Next: next}
}

func send(m verify.Meter, fcnt uint32) []byte {
	data, _, _ := format.Encode(nil, m.Session, frame.Uplink{FCnt: fcnt, Payload: make([]byte, format.ReadingLen())})
	return data
}

func TestCounters(t *testing.T) {
	const unreachable = verify.Far + 1
	for _, c := range []struct {
		name       string
		next, fcnt uint32
		lean       verify.Reach // the least that finds it
		plain      verify.Reach
	}{
		{"first ever", 0, 0, verify.Near, verify.Near},
		{"past 255", 250, 260, verify.Near, verify.Near},
		{"past 65,535", 65530, 65540, verify.Near, verify.Near},
		{"a retransmission", 1000, 999, verify.Near, verify.Near},
		{"the last there is", math.MaxUint32, math.MaxUint32, verify.Near, verify.Near},
		{"late", 1000, 1000 - verify.Behind, verify.Window, verify.Window},
		{"a day's silence", 1000, 1100, verify.Window, verify.Window},
		{"a month's silence", 1000, 4000, verify.Far, verify.Window},
		{"a jump of a million", 70000, 1070000, verify.Far, verify.Far},
		{"a reboot", 371735, 0, verify.Far, verify.Far},
		{"a while after a reboot", 371735, 700, verify.Far, verify.Far},
		{"a reboot early on", 300, 1, verify.Far, verify.Window},
		{"an old frame", 371735, 370000, verify.Far, verify.Window},
		{"a jump of ten million", 0, 10_000_000, unreachable, unreachable},
	} {
		for p, least := range map[frame.Profile]verify.Reach{frame.Plain: c.plain, frame.Lean: c.lean, frame.Strong: c.lean} {
			m := meter(p, 1, c.next)
			for reach := verify.Near; reach <= verify.Far; reach++ {
				r := verify.Try(format.Layout(p), send(m, c.fcnt), []verify.Meter{m}, reach, unlimited)
				if want := reach == least || reach == verify.Window && least == verify.Near; r.OK != want || r.OK && r.FCnt != c.fcnt || r.Starved {
					t.Errorf("%s, %v, reach %d: %+v", c.name, p, reach, r)
				}
			}
		}
	}
}

func TestTheSenderIsFoundWithinTheAllowance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := rapid.SampledFrom([]frame.Profile{frame.Plain, frame.Lean, frame.Strong}).Draw(t, "profile")
		var meters []verify.Meter
		for i, next := range rapid.SliceOfN(rapid.Uint32Range(5000, 1<<31), 1, 5).Draw(t, "next") {
			meters = append(meters, meter(p, i, next))
		}
		sender := rapid.IntRange(0, len(meters)-1).Draw(t, "sender")
		fcnt := meters[sender].Next + uint32(rapid.IntRange(-4000, 20000).Draw(t, "gap"))
		data, allowance, found := send(meters[sender], fcnt), rapid.IntRange(0, 300).Draw(t, "allowance"), false
		for _, reach := range []verify.Reach{verify.Window, verify.Far} {
			r := verify.Try(format.Layout(p), data, meters, reach, allowance)
			if r.Failed > allowance || r.OK && (r.Meter != sender || r.FCnt != fcnt || allowance == 0) {
				t.Fatalf("%+v", r)
			}
			found = found || r.OK || r.Starved
		}
		if !found {
			t.Fatal("neither found nor starved")
		}
	})
}

func TestHundredsOfMetersOnOneAddressCostFewTrials(t *testing.T) {
	r, meters, failed := rand.New(rand.NewPCG(1, 0)), make([]verify.Meter, 500), 0
	for i := range meters {
		meters[i] = meter(frame.Lean, i, r.Uint32N(1<<20))
	}
	for i, m := range meters {
		got := verify.Try(format.Layout(frame.Lean), send(m, m.Next), meters, verify.Window, unlimited)
		failed += got.Failed
		if !got.OK || got.Meter != i {
			t.Fatalf("meter %d: %+v", i, got)
		}
	}
	// Two others have the same counter bits, and half of those come first.
	if failed > 3*len(meters)/2 {
		t.Errorf("%d failed trials for %d frames", failed, len(meters))
	}
}

// With a tag short enough to be guessed, wrong deliveries must match the
// formula: trials on wrong frames times 2^-bits.
func TestRiskFormulaWithAShortenedTag(t *testing.T) {
	const bits, frames = 8, 40_000
	spec := frame.LeanSpec()
	spec.TagBits = bits
	short, err := frame.NewCustomFormat(frame.DefaultReadingLen, spec, frame.StrongSpec())
	if err != nil {
		t.Fatal(err)
	}
	unverified, meters := meter(frame.Lean, 9, 0), []verify.Meter{meter(frame.Lean, 1, 500), meter(frame.Lean, 2, 90000)}
	trials, wrong := 0, 0
	for fcnt := range uint32(frames) {
		data, _, _ := short.Encode(nil, unverified.Session, frame.Uplink{FCnt: fcnt, Payload: make([]byte, short.ReadingLen())})
		r := verify.Try(short.Layout(frame.Lean), data, meters, verify.Window, unlimited)
		trials += r.Failed
		if r.OK {
			trials, wrong = trials+1, wrong+1
		}
	}
	if want := math.Ldexp(float64(trials), -bits); math.Abs(float64(wrong)-want) > 3*math.Sqrt(want) {
		t.Errorf("%d wrong deliveries in %d trials, want about %.0f", wrong, trials, want)
	}
}
