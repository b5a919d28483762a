package trellis

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

var (
	le     = binary.LittleEndian
	fleet  = sim.Fleet{Seed: 3, Format: frame.Default()}
	water  = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: 2}
	kindOf = record.ReadingKind{Len: frame.DefaultReadingLen, Port: 1}
	models = sync.OnceValue(func() *predict.Models {
		models := predict.NewModels()
		for meter := range uint32(1000) {
			t := make(record.Trace, record.TraceSize(kindOf.Len))
			for _, r := range water.Readings(fleet.Seed, sim.FleetMeters+meter, 0, 3) {
				models.Learn(kindOf, uint64(meter), t, r.FCnt, r.Payload)
				t.Push(r.FCnt, r.Payload)
			}
		}
		models.Fit()
		return models
	})
)

// A loss is a water meter's frame, and its damaged copies.
type loss struct {
	sender infer.Sender
	sent   []byte
	copies []Copy
}

func lose(r *rand.Rand, model string, copies int, withCRC bool) (l loss) {
	meter := r.Uint32N(sim.FleetMeters)
	s, readings := fleet.Session(meter), water.Readings(fleet.Seed, meter, 0, 3)
	l.sender = infer.Sender{Layout: fleet.Layout(), Session: 1, Addr: s.Addr, AppKey: s.AppSKey, Usual: s.Usual, Next: readings[1].FCnt + 1}
	l.sender.Trace = make(record.Trace, record.TraceSize(kindOf.Len))
	for _, earlier := range readings[:2] {
		l.sender.Trace.Push(earlier.FCnt, earlier.Payload)
	}
	l.sender.Model = models().For(kindOf, l.sender.Trace)
	fopts := [...][]byte{nil, nil, nil, {3, 7}, {6, byte(r.Uint32()), 9, 3, 7}}[r.IntN(5)]
	l.sent = fleet.AppendFrame(nil, &sim.Transmission{Meter: meter, FCnt: readings[2].FCnt, Payload: readings[2].Payload, FOpts: fopts, ADRACKReq: r.IntN(20) == 0})
	spoil, _ := damage.ByName(model)
	air := damage.Air{SF: 7 + r.IntN(6), Seed: r.Uint64()}
	for range copies {
		onAir := sim.Copy{Flip: spoil.Mask(r, air, len(l.sent)+crcLen)}.AppendHeard(nil, le.AppendUint16(slices.Clone(l.sent), frame.RadioCRC(l.sent)))
		l.copies = append(l.copies, Copy{onAir[:len(l.sent)], le.Uint16(onAir[len(l.sent):]), withCRC, uint8(air.SF)})
	}
	return l
}

func taught(r *rand.Rand, model string, registered func(frame.Header) frame.Header) *Lore {
	var learner Learner
	for range 1500 {
		l := lose(r, model, 1, true)
		learner.Learn(l.copies[0], l.sent, new(registered(l.sender.Usual)))
	}
	return learner.Lore()
}

func asItIs(h frame.Header) frame.Header { return h }

func (s *Solver) solve(l loss, lore *Lore) []Candidate {
	s.Identify(l.copies, []infer.Sender{l.sender})
	return s.Candidates(lore)
}

func (c *Candidate) is(sent []byte) bool {
	return bytes.Equal(le.AppendUint32(slices.Clone(c.Body), c.MICs[0]), sent)
}

// A leader spends its risk budget by these chances, so failures must be no more common than they say.
func TestChancesAreHonest(t *testing.T) {
	for _, c := range []struct {
		model  string
		copies int
		crc    bool
		least  float64 // share whose first candidate is right
	}{
		{"bytes", 1, true, 0.75}, {"symbols", 1, true, 0.8}, {"bytes", 1, false, 0.55}, {"symbols", 1, false, 0.57},
		{"bytes", 2, false, 0.86}, {"fading", 2, true, 0.92}, {"agreeing", 3, true, 0.78}, {"mixed", 1, true, 0.62},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			const losses = 2500
			r, s := rand.New(rand.NewPCG(1, 2)), new(Solver)
			lore := taught(r, c.model, asItIs)
			var right float64
			var misses, charges [2]struct{ expected, real float64 } // of the candidates with over 99%, and of the rest
			for range losses {
				l := lose(r, c.model, c.copies, c.crc)
				found, end := s.solve(l, lore), len(l.sent)-micLen
				if len(found) == 0 {
					continue
				}
				var heard []verify.Heard
				for _, one := range l.copies {
					heard = append(heard, verify.Heard{MIC: le.Uint32(one.Frame[end:]), CRC: one.CRC, HasCRC: one.HasCRC})
				}
				best, class := found[0], 0
				if best.NearChance < 0.99 {
					class = 1
				}
				misses[class].expected += float64(1 - best.Chances[0])
				charges[class].expected += float64(1 - best.NearChance)
				if best.is(l.sent) {
					right++
					continue
				}
				misses[class].real++
				if !bytes.Equal(best.Body, l.sent[:end]) || !verify.NewNear(heard).Has(best.Body, le.Uint32(l.sent[end:])) {
					charges[class].real++
				}
			}
			t.Logf("%+v: %.3f right, misses %.1f, charges %.1f", c, right/losses, misses, charges)
			if right < c.least*losses {
				t.Error("too few are right")
			}
			for _, n := range slices.Concat(misses[:], charges[:]) {
				if n.real > 1.25*n.expected+3*math.Sqrt(n.expected)+1 || n.real < n.expected/4-3*math.Sqrt(n.expected) {
					t.Errorf("%.0f failed, and %.1f were expected to", n.real, n.expected)
				}
			}
		})
	}
}

func TestAMeterRegisteredWithoutItsHeaderIsRepairedAsWell(t *testing.T) {
	t.Parallel()
	right := func(registered func(frame.Header) frame.Header) (n int) {
		r, s := rand.New(rand.NewPCG(3, 4)), new(Solver)
		lore := taught(r, "bytes", registered)
		for range 500 {
			l := lose(r, "bytes", 1, false)
			l.sender.Usual = registered(l.sender.Usual)
			if found := s.solve(l, lore); len(found) > 0 && found[0].is(l.sent) {
				n++
			}
		}
		return n
	}
	known := right(asItIs)
	for _, port := range []uint8{1, UnknownPort} {
		if got := right(func(frame.Header) frame.Header { return frame.Header{Port: port} }); got < known*85/100 {
			t.Errorf("with the port %d, %d are right, and %d with the true header", port, got, known)
		}
	}
}

func TestAStrangersFrameHasNoLikelyCandidate(t *testing.T) {
	t.Parallel()
	r, s, lore := rand.New(rand.NewPCG(5, 6)), new(Solver), new(Learner).Lore()
	for n := range 1000 {
		l, neighbour := lose(r, "bytes", 1+n%3, n%2 == 0), lose(r, "bytes", 1, false).sender
		neighbour.Addr = l.sender.Addr
		if l.sender = neighbour; n%4 < 2 {
			l.sender.Model = nil
		}
		// Many of the simulator's meters have counters that lie close, and then only the key tells them apart.
		if found := s.solve(l, lore); len(found) > 0 && found[0].Chances[0] > 0.5 && int8(l.sent[fcntAt]-byte(neighbour.Next))/ahead != 0 {
			t.Errorf("%x was taken for its neighbour's, with the chances %v", l.sent, found[0].Chances)
		}
	}
}

func TestTermsAddUpToTheRadiosCRC(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	for size := leastSize; size <= frame.MaxSize; size++ {
		data := make([]byte, size)
		_, _ = r.Read(data)
		var syndrome uint16
		nibbles := Copy{Frame: data, CRC: frame.RadioCRC(data) ^ 0x1234, HasCRC: true}.appendNibbles(nil)
		for n, v := range nibbles {
			syndrome ^= crcTerms[len(nibbles)-1-n][v]
		}
		if syndrome != 0x1234 {
			t.Fatalf("%d bytes: %#x", size, syndrome)
		}
	}
}

// FuzzCandidates takes any bytes for copies, and learns from them too.
func FuzzCandidates(f *testing.F) {
	l := lose(rand.New(rand.NewPCG(7, 8)), "bytes", 2, true)
	f.Add(l.copies[0].Frame, l.copies[1].Frame, l.copies[0].CRC, uint8(3), uint8(9))
	f.Add(l.sent, l.sent, uint16(0), uint8(6), uint8(0))
	f.Add(l.sent[:12], l.sent[:11], uint16(0), uint8(4), uint8(200))
	f.Add(slices.Concat(l.sent, make([]byte, 202)), slices.Concat(l.sent, bytes.Repeat([]byte{1}, 202)), uint16(0), uint8(1), uint8(12))
	f.Fuzz(func(t *testing.T, a, b []byte, crc uint16, flags, sf uint8) {
		l, learner := l, new(Learner)
		if l.copies = []Copy{{a, crc, flags&1 != 0, sf}, {b, crc, flags&2 != 0, sf}}; flags&4 != 0 {
			l.sender.Model = nil
		}
		for range flags >> 3 {
			learner.Learn(l.copies[0], b, &l.sender.Usual)
		}
		var total float32
		for _, c := range new(Solver).solve(l, learner.Lore()) {
			total += sum(c.Chances)
			if len(c.Body)+micLen != len(a) || len(c.MICs) != len(c.Chances) || !(c.Chances[0] > 0 && c.Chances[0] <= c.NearChance && c.NearChance <= c.BodyChance && c.BodyChance < 1) {
				t.Errorf("%+v", c)
			}
		}
		if !(total <= 1.001) {
			t.Errorf("the chances add up to %v", total)
		}
	})
}

func BenchmarkSearch(b *testing.B) {
	for _, c := range []struct {
		name, model string
		copies      int
		crc, random bool
	}{
		{"bytes", "bytes", 1, false, false}, {"bytes+crc", "bytes", 1, true, false}, {"symbols+crc", "symbols", 1, true, false},
		{"three+crc", "bytes", 3, true, false}, {"random+crc", "bytes", 1, true, true}, {"random-two+crc", "bytes", 2, true, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			r, s := rand.New(rand.NewPCG(1, 2)), new(Solver)
			lore, losses := taught(r, c.model, asItIs), make([]loss, 1024)
			for i := range losses {
				if losses[i] = lose(r, c.model, c.copies, c.crc); c.random {
					losses[i].sender.Model = nil
				}
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				s.solve(losses[i%len(losses)], lore)
			}
		})
	}
}

func TestAGlanceSettlesMostFramesAsTheWholeSearchWould(t *testing.T) {
	t.Parallel()
	const losses = 600
	r, s, settled := rand.New(rand.NewPCG(9, 10)), new(Solver), 0
	lore := taught(r, "mixed", asItIs)
	for n := range losses {
		l := lose(r, "mixed", 1+n%3, true)
		if s.solve(l, lore); len(s.suspects) == 0 || !s.glance(lore, s.logStranger()) {
			continue
		}
		settled++
		if !s.found[0].is(l.sent) {
			t.Errorf("%x was taken for %x", l.sent, s.found[0].Body)
		} else if whole := s.search(lore, s.logStranger()); len(whole) == 0 || !whole[0].is(l.sent) {
			t.Errorf("for %x, the whole search gives %+v", l.sent, whole)
		}
	}
	if settled < losses*2/3 {
		t.Errorf("it settled %d of %d", settled, losses)
	}
}
