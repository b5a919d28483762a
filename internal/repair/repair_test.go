package repair_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

var (
	fleet    = repair.Hints{AddrMask: 0xfe000000, AddrBits: 0x26000000}
	profiles = []frame.Profile{frame.Lean, frame.Strong}
)

// bench sends random frames and hears them damaged.
type bench struct {
	*rand.Rand
	*repair.Solver
	format  *frame.Format
	layout  *frame.Layout
	profile frame.Profile
	hints   repair.Hints
}

func newBench(f *frame.Format, p frame.Profile, seed uint64) *bench {
	return &bench{rand.New(rand.NewPCG(seed, 0)), repair.NewSolver(f), f, f.Layout(p), p, fleet}
}

func (b *bench) random(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(b.Uint32())
	}
	return data
}

func (b *bench) session() *frame.Session {
	return &frame.Session{Addr: fleet.AddrBits | frame.DevAddr(b.Uint32N(1<<25)), NwkSKey: frame.Key(b.random(16)), Profile: b.profile}
}

func (b *bench) send() []byte {
	data, _, _ := b.format.Encode(nil, b.session(), frame.Uplink{FCnt: b.Uint32(), Payload: b.random(b.format.ReadingLen())})
	return data
}

func (b *bench) hear(sent, mask []byte, sf int) repair.Copy {
	data := slices.Clone(sent)
	for i := range mask {
		data[i] ^= mask[i]
	}
	return repair.Copy{Frame: data, Marks: b.layout.Marks(data), SF: uint8(sf)}
}

func (b *bench) hearModel(sent []byte, name string, n int) (copies []repair.Copy) {
	model, err := damage.ByName(name)
	if err != nil {
		panic(err)
	}
	air := damage.Air{SF: 7 + b.IntN(6), Seed: b.Uint64()}
	for range n {
		copies = append(copies, b.hear(sent, model.Mask(b.Rand, air, len(sent)), air.SF))
	}
	return copies
}

// burst returns a mask that garbles the given runs of bits, each given as its
// first bit and length, and flips the two ends of each.
func (b *bench) burst(runs ...int) []byte {
	mask := make([]byte, b.layout.Size())
	for run := range slices.Chunk(runs, 2) {
		for i := range run[1] {
			if bit := run[0] + i; i == 0 || i == run[1]-1 || b.IntN(2) == 1 {
				mask[bit/8] |= 1 << (bit % 8)
			}
		}
	}
	return mask
}

func (b *bench) candidates(copies []repair.Copy, effort repair.Effort) (all []repair.Candidate) {
	for _, c := range b.Candidates(b.layout, copies, b.hints, effort) {
		all = append(all, repair.Candidate{Frame: slices.Clone(c.Frame), Likely: c.Likely})
	}
	return all
}

func (b *bench) finds(sent []byte, copies []repair.Copy, effort repair.Effort) bool {
	return slices.ContainsFunc(b.Candidates(b.layout, copies, b.hints, effort),
		func(c repair.Candidate) bool { return bytes.Equal(c.Frame, sent) })
}

func (b *bench) recovers(sent []byte, copies ...repair.Copy) bool {
	return b.finds(sent, copies, repair.Quick) || b.finds(sent, copies, repair.Full)
}

// checkCandidates holds both efforts to their contract, whatever the copies.
func checkCandidates(t interface{ Fatalf(string, ...any) }, b *bench, copies []repair.Copy) {
	seen := map[string]bool{}
	for _, effort := range []repair.Effort{repair.Quick, repair.Full} {
		got := b.candidates(copies, effort)
		if len(got) > repair.MaxCandidates {
			t.Fatalf("%d candidates", len(got))
		}
		for _, c := range got {
			if !b.layout.Intact(c.Frame) || b.layout.Addr(c.Frame)&b.hints.AddrMask != b.hints.AddrBits&b.hints.AddrMask {
				t.Fatalf("candidate %x fails the checks or the hints", c.Frame)
			}
			if seen[string(c.Frame)] {
				t.Fatalf("candidate %x came twice", c.Frame)
			}
			seen[string(c.Frame)] = true
		}
		fresh := *b
		fresh.Solver = repair.NewSolver(b.format)
		if again := fresh.candidates(copies, effort); !reflect.DeepEqual(got, again) {
			t.Fatalf("a used solver gave %d candidates, and a fresh one %d others", len(got), len(again))
		}
	}
}

func TestCandidatesKeepTheirContract(t *testing.T) {
	for _, readingLen := range []int{1, 12, 40, 100, frame.MaxReadingLen} {
		f, err := frame.NewFormat(readingLen)
		if err != nil {
			t.Fatal(err)
		}
		used := repair.NewSolver(f)
		rapid.Check(t, func(t *rapid.T) {
			b := newBench(f, rapid.SampledFrom(profiles).Draw(t, "profile"), rapid.Uint64().Draw(t, "seed"))
			b.Solver = used
			b.hints.AddrMask = ^(^frame.DevAddr(0) >> rapid.IntRange(0, frame.PrefixBits).Draw(t, "hinted"))
			model := rapid.SampledFrom([]string{"bytes", "symbols", "scattered", "agreeing", "lost-tail"}).Draw(t, "model")
			copies := b.hearModel(b.send(), model, rapid.IntRange(1, 20).Draw(t, "copies"))
			for range rapid.IntRange(0, 2).Draw(t, "others") {
				copies = append(copies, b.hear(b.random(b.layout.Size()), nil, b.IntN(256)))
			}
			checkCandidates(t, b, copies)
		})
	}
}

func FuzzCandidates(f *testing.F) {
	f.Add(make([]byte, 128), uint16(0), uint8(7), uint8(0xfe), true)
	f.Add(bytes.Repeat([]byte{0xff, 0, 3}, 300), uint16(0xffff), uint8(200), uint8(0x50), false)
	f.Fuzz(func(t *testing.T, masks []byte, marks uint16, sf, hinted uint8, strong bool) {
		b := newBench(frame.Default(), frame.Lean, 1)
		if strong {
			b = newBench(frame.Default(), frame.Strong, 1)
		}
		b.hints.AddrMask = frame.DevAddr(hinted&0xfe) << 24
		sent := b.send()
		copies := []repair.Copy{{Frame: masks}}
		for mask := range slices.Chunk(masks, len(sent)) {
			c := b.hear(sent, mask, int(sf))
			c.Marks ^= frame.Marks(marks) // a station may lie
			copies = append(copies, c)
			b.Noise(b.layout, c, b.hints)
		}
		checkCandidates(t, b, copies)
	})
}

func TestShortBurstsAreSolvedWhereverTheyLie(t *testing.T) {
	for p, longest := range map[frame.Profile]int{frame.Lean: 22, frame.Strong: 72} {
		b := newBench(frame.Default(), p, 1)
		for _, n := range []int{1, 9, longest} {
			for at := 0; at+n <= 8*b.layout.Size(); at++ {
				if sent := b.send(); !b.recovers(sent, b.hear(sent, b.burst(at, n), 9)) {
					t.Errorf("%v: %d bits from bit %d", p, n, at)
				}
			}
		}
	}
}

// A case makes the copies of one transmission.
type shape struct {
	name         string
	lean, strong int // the least to be recovered of 100
	copies       func(b *bench, sent []byte) []repair.Copy
}

func model(name string, n, lean, strong int) shape {
	return shape{fmt.Sprint(name, "/", n), lean, strong, func(b *bench, sent []byte) []repair.Copy { return b.hearModel(sent, name, n) }}
}

var shapes = []shape{
	model("bytes", 1, 31, 73), model("bytes", 2, 88, 96), model("bytes", 3, 97, 98), model("bytes", 16, 99, 99),
	model("symbols", 1, 50, 88), model("symbols-aligned", 1, 50, 88), model("symbols", 2, 94, 98),
	model("scattered", 1, 60, 75), model("scattered", 2, 96, 97), model("lost-tail", 1, 13, 62), model("agreeing", 3, 52, 93),
	{"two bursts", 0, 80, func(b *bench, sent []byte) []repair.Copy {
		return []repair.Copy{b.hear(sent, b.burst(b.IntN(150), 35, 200+b.IntN(200), 20), 9)}
	}},
	{"overlapping bursts in two copies", 98, 99, func(b *bench, sent []byte) []repair.Copy {
		at := b.IntN(200)
		return []repair.Copy{b.hear(sent, b.burst(at, 110), 9), b.hear(sent, b.burst(at+95, 110), 9)}
	}},
	{"two of three copies agree on a wrong value", 98, 99, func(b *bench, sent []byte) []repair.Copy {
		shared := b.hear(sent, b.burst(100, 120), 9).Frame
		return []repair.Copy{b.hear(shared, b.burst(0, 9), 9), b.hear(shared, b.burst(20, 9), 9), b.hear(sent, b.burst(250, 120), 9)}
	}},
	{"a retransmission at another SF", 90, 97, func(b *bench, sent []byte) []repair.Copy {
		return append(b.hearModel(sent, "symbols", 1), b.hearModel(sent, "symbols", 1)...)
	}},
	{"another frame in the group", 85, 94, func(b *bench, sent []byte) []repair.Copy {
		return append(b.hearModel(b.send(), "bytes", 1), b.hearModel(sent, "bytes", 2)...)
	}},
	{"a report sent many times is one vote", 97, 98, func(b *bench, sent []byte) []repair.Copy {
		copies := b.hearModel(sent, "bytes", 3)
		return append(copies, copies[0], copies[0], copies[0])
	}},
	// Lean has 32 equations for the 40 bits of this choice.
	{"20 ambiguous places at four stations", 0, 99, func(b *bench, sent []byte) (copies []repair.Copy) {
		for _, mask := range damage.Explosion(b.Rand, len(sent)) {
			copies = append(copies, b.hear(sent, mask, 9))
		}
		return copies
	}},
}

func TestRecoveryOfEachShapeOfDamage(t *testing.T) {
	const trials = 400
	for _, s := range shapes {
		for p, least := range map[frame.Profile]int{frame.Lean: s.lean, frame.Strong: s.strong} {
			b, recovered := newBench(frame.Default(), p, 2), 0
			for i := 0; i < trials && least > 0; i++ {
				if sent := b.send(); b.recovers(sent, s.copies(b, sent)...) {
					recovered++
				}
			}
			if 100*recovered < least*trials {
				t.Errorf("%s, %v: recovered %d of %d, want %d%%", s.name, p, recovered, trials, least)
			}
		}
	}
}

func TestOtherReadingLengthsAndNoHints(t *testing.T) {
	for _, readingLen := range []int{1, 5, 20, 40, 111} {
		f, _ := frame.NewFormat(readingLen)
		for p, n := range map[frame.Profile]int{frame.Lean: 14, frame.Strong: 60} {
			b := newBench(f, p, 3)
			b.hints = repair.Hints{}
			for range 100 {
				at := b.IntN(8*b.layout.Size() - n)
				if sent := b.send(); !b.recovers(sent, b.hear(sent, b.burst(at, n), 7)) {
					t.Errorf("%v with %d-byte readings: %d bits from bit %d", p, readingLen, n, at)
				}
			}
		}
	}
}

func TestPlainAndMisfitCopiesHaveNoCandidates(t *testing.T) {
	b := newBench(frame.Default(), frame.Lean, 4)
	sent := b.send()
	for p, data := range map[frame.Profile][]byte{frame.Plain: sent, frame.Strong: sent, frame.Lean: sent[1:], frame.Full: sent} {
		if got := b.Candidates(frame.Default().Layout(p), []repair.Copy{{Frame: data}}, fleet, repair.Full); len(got) > 0 {
			t.Errorf("%v: %d candidates", p, len(got))
		}
	}
}

func TestNoAllocationOnceWarm(t *testing.T) {
	for _, p := range profiles {
		b := newBench(frame.Default(), p, 5)
		var groups [][]repair.Copy
		for i := range 60 {
			groups = append(groups, b.hearModel(b.send(), "long-bursts", 1+i%3))
		}
		allocations := testing.AllocsPerRun(2, func() {
			for _, copies := range groups {
				b.Noise(frame.Default().Layout(p), copies[0], fleet)
				b.Candidates(frame.Default().Layout(p), copies, fleet, repair.Full)
			}
		})
		if allocations > 0 {
			t.Errorf("%v: %v allocations", p, allocations)
		}
	}
}

func BenchmarkCandidates(b *testing.B) {
	noise := shape{name: "noise", copies: func(b *bench, sent []byte) []repair.Copy {
		return []repair.Copy{b.hear(b.random(len(sent)), nil, 7+b.IntN(6))}
	}}
	for _, s := range []shape{shapes[0], shapes[1], shapes[3], shapes[len(shapes)-1], model("lost-tail", 8, 0, 0), model("collision", 16, 0, 0), noise} {
		for _, p := range profiles {
			for effort, name := range []string{"quick", "full"} {
				b.Run(fmt.Sprint(s.name, "/", p, "/", name), func(b *testing.B) {
					air := newBench(frame.Default(), p, 6)
					groups := make([][]repair.Copy, 500)
					for i := range groups {
						groups[i] = s.copies(air, air.send())
					}
					for i := 0; b.Loop(); i++ {
						air.Candidates(air.layout, groups[i%len(groups)], fleet, repair.Effort(effort))
					}
				})
			}
		}
	}
}
