// Command chances measures the repair of plain frames alone, on more lost frames than sim score can hold:
// how well its chances are calibrated, and what each budget of failed trials recovers.
//
// It is given the grouping, and the sender wherever history can predict the reading.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

var (
	payloads = flag.String("payloads", "water", "random, water, gas, or a file of series")
	model    = flag.String("damage", "bytes", "the damage model")
	surprise = flag.String("surprise", "", "leak or alarm, in each lost reading")
	crc      = flag.Bool("crc", false, "stations pass the received CRC")
	fopts    = flag.Float64("fopts", 0.43, "share of frames with FOpts")
	lost     = flag.Int("lost", 30000, "lost transmissions in the storm")
	seed     = flag.Uint64("seed", 1, "")
	workers  = flag.Int("workers", 3, "")
	profile  = flag.String("cpuprofile", "", "")
	verbose  = flag.Float64("show", 0, "print the failures that were less likely than this")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A world is what the cluster knows: 27 million meters, each with two earlier readings.
type world struct {
	fleet      sim.Fleet
	population sim.Population
	kind       record.ReadingKind
	models     *predict.Models
}

func newWorld(source sim.Source) *world {
	w := &world{
		fleet:      sim.Fleet{Seed: *seed, Format: frame.FormatOf(source.ReadingBytes), Profile: frame.Plain},
		population: sim.Population{Sources: []sim.Source{source}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed},
		kind:       record.ReadingKind{Type: source.Name, Len: source.ReadingBytes, Port: 1},
		models:     predict.NewModels(),
	}
	for meter := range uint32(20000) {
		t := make(record.Trace, record.TraceSize(w.kind.Len))
		for _, r := range w.population.Readings(*seed, sim.FleetMeters+meter, 0, 3) {
			w.models.Learn(w.kind, uint64(meter), t, r.FCnt, r.Payload)
			t.Push(r.FCnt, r.Payload)
		}
		if meter%5000 == 4999 {
			w.models.Fit()
		}
	}
	return w
}

func (w *world) sender(meter uint32) infer.Sender {
	s := w.fleet.Session(meter)
	sender := infer.Sender{
		Layout: w.fleet.Layout(), Session: uint64(meter), Addr: s.Addr, AppKey: s.AppSKey, Usual: s.Usual,
		Trace: make(record.Trace, record.TraceSize(w.kind.Len)),
	}
	for _, r := range w.population.Readings(*seed, meter, 0, w.population.Earlier) {
		sender.Trace.Push(r.FCnt, r.Payload)
		sender.Next = r.FCnt + 1
	}
	sender.Model = w.models.For(w.kind, sender.Trace)
	return sender
}

// A trial is a candidate, with the truth.
type trial struct {
	chances    []float32
	near, body float32
	right      bool // the body is
	match      int  // which MIC, or -1
	free       bool
}

type outcome struct {
	copies int
	trials []trial
	took   time.Duration
}

func (w *world) search(solver *trellis.Solver, learner *trellis.Learner, t *sim.Transmission) outcome {
	le, sent := binary.LittleEndian, w.fleet.AppendFrame(nil, t)
	end := len(sent) - 4
	var copies []trellis.Copy
	var heard []verify.Heard
	var meters []uint32
	if w.models.Predicts(w.kind) {
		meters = append(meters, t.Meter)
	}
	for _, c := range t.Copies {
		onAir := c.AppendHeard(nil, le.AppendUint16(slices.Clone(sent), frame.RadioCRC(sent)))
		one := trellis.Copy{Frame: onAir[:len(sent)], CRC: le.Uint16(onAir[len(sent):]), HasCRC: *crc, SF: uint8(t.SF)}
		copies, heard = append(copies, one), append(heard, verify.Heard{MIC: le.Uint32(onAir[end:]), CRC: one.CRC, HasCRC: *crc})
		meters = slices.AppendSeq(meters, w.fleet.MetersAt(sim.AddrPrefix|frame.DevAddr(le.Uint32(onAir[1:])&^sim.AddrPrefixMask)))
	}
	slices.Sort(meters)
	var senders []infer.Sender
	for _, meter := range slices.Compact(meters) {
		if meter < sim.FleetMeters {
			senders = append(senders, w.sender(meter))
		}
	}
	began := time.Now()
	solver.Identify(copies, senders)
	found := solver.Candidates(learner.Lore())
	o, near := outcome{copies: len(copies), took: time.Since(began)}, verify.NewNear(heard)
	for i, c := range found {
		one := trial{chances: c.Chances, near: c.NearChance, body: c.BodyChance, match: -1}
		if one.right = bytes.Equal(c.Body, sent[:end]); one.right {
			one.match = slices.Index(c.MICs, le.Uint32(sent[end:]))
			one.free = one.match >= 0 || near.Has(c.Body, le.Uint32(sent[end:]))
		}
		if o.trials = append(o.trials, one); i == 0 && !one.free && float64(1-one.near) < *verbose {
			fmt.Printf("SF%d %v %g\n", t.SF, c.Chances, 1-one.near)
			for _, c := range t.Copies {
				fmt.Printf(" copy %x\n", c.Flip)
			}
			fmt.Printf(" ours %x\n", sim.Copy{Flip: sent}.AppendHeard(nil, le.AppendUint32(c.Body, c.MICs[0])))
		}
	}
	learner.Learn(copies[0], sent, new(w.fleet.Session(t.Meter).Usual))
	return o
}

func main() {
	flag.Parse()
	source, err := sim.OpenSource(*payloads, frame.DefaultReadingLen)
	check(err)
	w := newWorld(source)
	s, err := sim.NewScenario("storm", w.fleet.Layout().OnAirSize())
	check(err)
	s.Seed, s.Model, s.Duration, s.Population, s.ReadingBytes, s.Profile = *seed, *model, 40*time.Minute, w.population, w.kind.Len, frame.Plain
	s.FOpts, s.ADRACKReq, s.Surprise, s.SurpriseOnlyLost = *fopts, *fopts/10, sim.Surprise(*surprise), true
	g, err := sim.NewGenerator(s)
	check(err)
	if *profile != "" {
		f, err := os.Create(*profile)
		check(err)
		check(pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	var wg sync.WaitGroup
	queue, outcomes := make(chan sim.Transmission, 1024), make([][]outcome, *workers)
	for i := range outcomes {
		wg.Go(func() {
			solver, learner := new(trellis.Solver), new(trellis.Learner)
			for t := range queue {
				outcomes[i] = append(outcomes[i], w.search(solver, learner, &t))
			}
		})
	}
	left := *lost
	for t := range g.All() {
		if !t.HasCleanCopy() && len(t.Copies) > 0 {
			if queue <- t; left == 1 {
				break
			}
			left--
		}
	}
	close(queue)
	wg.Wait()
	report(slices.Concat(outcomes...))
}

// A normal day has a storm's lost frames, each less often by a fifth for each copy.
func (o *outcome) weights() [2]float64 {
	return [2]float64{math.Pow(0.12/0.60, float64(o.copies-1)), 1}
}
