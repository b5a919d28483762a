package infer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
)

var water = sim.Population{Sources: []sim.Source{sim.Water()}}

// waterReading returns a water meter's reading, cut or repeated to n bytes.
func waterReading(meter, turn uint32, n int) sim.Sent {
	r := water.Reading(1, meter, turn)
	r.Payload = slices.Repeat(r.Payload, n/len(r.Payload)+1)[:n]
	return r
}

var modelsByLen sync.Map

// modelsFor returns models that have learnt readings of n bytes from other meters.
func modelsFor(n int) *predict.Models {
	learn, _ := modelsByLen.LoadOrStore(n, sync.OnceValue(func() *predict.Models {
		models := predict.NewModels()
		for meter := uint32(1e6); meter < 1e6+uint32(20_000/max(n, 40)); meter++ {
			trace := make(record.Trace, record.TraceSize(n))
			for turn := range uint32(3) {
				r := waterReading(meter, turn, n)
				models.Learn(record.ReadingKind{Len: n}, uint64(meter), trace, r.FCnt, r.Payload)
				trace.Push(r.FCnt, r.Payload)
			}
		}
		models.Fit()
		return models
	}))
	return learn.(func() *predict.Models)()
}

// A rig sends the third reading of one water meter after another.
type rig struct {
	testing.TB
	*rand.Rand
	fleet    sim.Fleet
	layout   *frame.Layout
	hints    repair.Hints
	picker   Picker
	searcher *Searcher
	meters   uint32
}

func newRig(t testing.TB, p frame.Profile, readingLen int) *rig {
	format := frame.FormatOf(readingLen)
	return &rig{
		TB: t, Rand: rand.New(rand.NewPCG(uint64(p), 77)), fleet: sim.Fleet{Seed: 1, Format: format, Profile: p}, layout: format.Layout(p),
		hints: repair.Hints{AddrMask: sim.AddrPrefixMask, AddrBits: sim.AddrPrefix}, searcher: NewSearcher(repair.NewSolver(format)),
	}
}

type transmission struct {
	sender Sender
	fcnt   uint32
	frame  []byte
	copies []repair.Copy
}

// send lets change alter the reading and its counter first.
func (r *rig) send(change func(*sim.Sent)) *transmission {
	r.meters++
	n, s := r.layout.ReadingLen(), r.fleet.Session(r.meters)
	t := &transmission{sender: Sender{Layout: r.layout, Addr: s.Addr, AppKey: s.AppSKey, Trace: make(record.Trace, record.TraceSize(n))}}
	for turn := range uint32(2) {
		earlier := waterReading(r.meters, turn, n)
		t.sender.Trace.Push(earlier.FCnt, earlier.Payload)
		t.sender.Next = earlier.FCnt + 1
	}
	t.sender.Model = modelsFor(n).For(record.ReadingKind{Len: n}, t.sender.Trace)
	sent := waterReading(r.meters, 2, n)
	if change != nil {
		change(&sent)
	}
	t.fcnt, t.frame = sent.FCnt, r.fleet.AppendFrame(nil, &sim.Transmission{Meter: r.meters, FCnt: sent.FCnt, Payload: sent.Payload})
	return t
}

// hear adds a copy with the bytes of some spans garbled.
func (r *rig) hear(t *transmission, garbled ...span) *transmission {
	heard := slices.Clone(t.frame)
	for _, s := range garbled {
		for i := s.from; i < s.to; i++ {
			heard[i] ^= byte(1 + r.IntN(255))
		}
	}
	t.copies = append(t.copies, repair.Copy{Frame: heard, Marks: r.layout.Marks(heard), SF: 9})
	return t
}

// suffer adds copies with a model's damage.
func (r *rig) suffer(t *transmission, model string, copies int) *transmission {
	m, err := damage.ByName(model)
	if err != nil {
		r.Fatal(err)
	}
	air := damage.Air{SF: 7 + r.IntN(6), Seed: r.Uint64()}
	for range copies {
		heard := sim.Copy{Flip: m.Mask(r.Rand, air, len(t.frame))}.AppendHeard(nil, t.frame)
		t.copies = append(t.copies, repair.Copy{Frame: heard, Marks: r.layout.Marks(heard), SF: uint8(air.SF)})
	}
	return t
}

func (r *rig) match(t *transmission) *Match {
	return new(r.picker.Pick(Match{}, t.copies, []Sender{t.sender}))
}

// recovers reports whether any of the efforts gives the frame.
func (r *rig) recovers(t *transmission, m *Match, efforts ...repair.Effort) bool {
	return slices.ContainsFunc(efforts, func(e repair.Effort) bool {
		return slices.ContainsFunc(r.searcher.Candidates(r.layout, t.copies, m, r.hints, e), func(c repair.Candidate) bool {
			return bytes.Equal(c.Frame, t.frame)
		})
	})
}

// share returns the percentage of n transmissions that the efforts recover.
func (r *rig) share(n int, next func() *transmission, efforts ...repair.Effort) (percent int) {
	for range n {
		t := next()
		if r.recovers(t, r.match(t), efforts...) {
			percent += 100
		}
	}
	return percent / n
}
