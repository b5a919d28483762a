package main

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/verify"
)

// heardBy lists equally likely numbers of copies of a transmission.
var heardBy = []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5, 6, 7, 8}

const (
	prefix = 0x26000000
	// density is 27 million meters over one prefix's addresses.
	density = 27e6 / (1 << 25)
)

var fleet = repair.Hints{AddrMask: 0xfe000000, AddrBits: prefix}

// A trial draws transmissions with no clean copy, and repairs them.
type trial struct {
	format  *frame.Format
	profile frame.Profile
	model   damage.Model
	damaged float64 // the share of copies
	hints   repair.Hints
	lost    int // how many to draw
	seed    uint64
}

type outcome struct {
	sent, lost, recovered, byQuick int
	byCopies, lostByCopies         [4]int // 1, 2, 3 or more
	missed                         [len(shapes)]int
	candidates, failed, wrong      int
	times                          []time.Duration

	// Of chunks: those damaged, those marked, and those both.
	damagedChunks, marked, rightlyMarked int
}

func (t trial) run() (o outcome) {
	// Other meters have their own stream, so that two solvers see the same damage.
	r, others := rand.New(rand.NewPCG(t.seed, 1)), rand.New(rand.NewPCG(t.seed, 2))
	solver, l := repair.NewSolver(t.format), t.format.Layout(t.profile)
	for o.lost < t.lost {
		o.sent++
		n := heardBy[r.IntN(len(heardBy))]
		if r.Float64() >= math.Pow(t.damaged, float64(n)) {
			continue
		}
		o.lost++
		o.lostByCopies[min(n, 3)]++
		meter := t.newMeter(r, prefix|frame.DevAddr(r.Uint32N(1<<25)))
		u := frame.Uplink{FCnt: meter.Next + r.Uint32N(16), Payload: randomBytes(r, t.format.ReadingLen())}
		sent, _, _ := t.format.Encode(nil, meter.Session, u)
		copies, known := t.hear(r, sent, n, &o), registry{t, others, meter, map[frame.DevAddr][]verify.Meter{}}
		for i, c := range copies {
			copies[i].Counters = repair.NoMeters()
			for _, m := range known.at(prefix | frame.DevAddr(l.NwkAddr(c.Frame))) {
				copies[i].Counters.Add(m.Next)
			}
		}

		var spent time.Duration
		missed := true
		for _, effort := range []repair.Effort{repair.Quick, repair.Full} {
			start := time.Now()
			candidates := solver.Candidates(l, copies, t.hints, effort)
			spent += time.Since(start)
			if got, bySender := known.judge(l, candidates, &o); bySender && bytes.Equal(got, sent) {
				o.recovered, missed = o.recovered+1, false
				o.byCopies[min(n, 3)]++
				o.byQuick += int(repair.Full - effort)
				break
			} else if got != nil {
				o.wrong++
				break
			}
		}
		o.times = append(o.times, spent)
		if missed {
			o.missed[shapeOf(sent, copies)]++
		}
		solver.Learn(&t.hints.DamagePrior, l, copies[0], sent) // as a node does where a clean copy follows
	}
	slices.Sort(o.times)
	return o
}

func randomBytes(r *rand.Rand, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

func (t trial) newMeter(r *rand.Rand, addr frame.DevAddr) verify.Meter {
	s := &frame.Session{Addr: addr, Profile: t.profile, NwkSKey: frame.Key(randomBytes(r, 16)), AppSKey: frame.Key(randomBytes(r, 16))}
	return verify.Meter{Session: s, Next: 1000 + r.Uint32N(1<<20)}
}

// hear returns n damaged copies of sent, and counts how well they are marked.
func (t trial) hear(r *rand.Rand, sent []byte, n int, o *outcome) (copies []repair.Copy) {
	l, air := t.format.Layout(t.profile), damage.Air{SF: 7 + r.IntN(6), Seed: r.Uint64()}
	for range n {
		data := t.model.Mask(r, air, len(sent))
		for i := range data {
			data[i] ^= sent[i]
		}
		marks := l.Marks(data)
		o.marked += marks.Count()
		for k := range l.Chunks() {
			if from, to := l.Chunk(k); !bytes.Equal(data[from:to], sent[from:to]) {
				o.damagedChunks++
				o.rightlyMarked += int(marks >> k & 1)
			}
		}
		copies = append(copies, repair.Copy{Frame: data, Marks: marks, SF: uint8(air.SF)})
	}
	return copies
}

// registry has the sender, and a dense fleet of other meters at every address of the prefix.
type registry struct {
	trial
	r      *rand.Rand
	sender verify.Meter
	drawn  map[frame.DevAddr][]verify.Meter
}

func (g registry) at(addr frame.DevAddr) []verify.Meter {
	meters, ok := g.drawn[addr]
	if !ok {
		for wait := g.r.ExpFloat64(); wait < density && addr&fleet.AddrMask == prefix; wait += g.r.ExpFloat64() {
			meters = append(meters, g.newMeter(g.r, addr))
		}
		if addr == g.sender.Session.Addr {
			meters = append(meters, g.sender)
		}
		g.drawn[addr] = meters
	}
	return meters
}

// judge tries the tags of the candidates, and returns the one that passes.
func (g registry) judge(l *frame.Layout, candidates []repair.Candidate, o *outcome) (passed []byte, bySender bool) {
	for _, c := range candidates {
		o.candidates++
		meters := g.at(l.Addr(c.Frame))
		reach := verify.Near
		if c.Likely {
			reach = verify.Window
		}
		result := verify.Try(l, c.Frame, meters, reach, math.MaxInt)
		o.failed += result.Failed
		if result.OK {
			return c.Frame, meters[result.Meter] == g.sender
		}
	}
	return nil, false
}
