package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// copiesEach is the reports for one packet in this scenario.
const copiesEach = 2.96

// rig plays regional storms, each to a new cluster.
type rig struct {
	ctx             context.Context
	program, dearer string
	nodes           int
	cores, overload float64
	// known is the capacity, if an earlier run has found it.
	known float64
	seed  uint64
}

// load is one run. From faultAt on, the first node has a part of its speed. At 0 it is killed.
type load struct {
	rate                   float64 // reports a second
	length, drain, faultAt time.Duration
	speed                  float64
	// first is the first node's program, if that differs.
	first string
	// flood is the packets a second that five meters send among them, from faultAt on.
	flood float64
	// uneven has each node's part of its speed, from the start.
	uneven []float64
}

// capacity returns the reports a second that are taken in an overload.
func (r *rig) capacity(speed float64) (float64, error) {
	const settled, length = 8 * second, 16 * second
	if r.known > 0 && speed == 1 {
		return r.known, nil
	}
	got, err := r.play(load{rate: r.overload, length: length, drain: second, faultAt: second, speed: speed})
	if err != nil {
		return 0, err
	}
	taken := got.takenPerS(settled, length)
	if taken > 0.95*r.overload {
		return 0, fmt.Errorf("the nodes took %.0f reports a second, which is nearly all: raise -overload", taken)
	}
	return taken, nil
}

func (r *rig) play(l load) (result, error) {
	fleet := sim.Fleet{Seed: r.seed, Format: frame.Default(), Profile: frame.Full}
	s, err := sim.NewScenario("regional-storm", fleet.Layout().OnAirSize())
	if err != nil {
		return result{}, err
	}
	s.Seed, s.Profile, s.Meters, s.Stations, s.Rate, s.Duration = r.seed, fleet.Profile, 300_000, 450, l.rate/copiesEach, l.length
	s.Population = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: sim.DefaultEarlier}
	traffic, err := play.FromScenario(fleet, s)
	if err != nil {
		return result{}, err
	}
	if l.flood > 0 {
		traffic.Log = flooded(traffic.Log, l, rand.New(rand.NewPCG(r.seed, 0)))
	}
	dir, err := os.MkdirTemp("", "pace-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(dir)
	layout := localcluster.Config{
		Dir: dir, Binary: r.program, Replicas: 3, ReadingBytes: traffic.ReadingBytes(), CoresPerNode: int(r.cores),
		Specs:      slices.Repeat([]localcluster.NodeSpec{{Wrap: []string{"env", fmt.Sprint("GOMAXPROCS=", max(int(r.cores), 1))}}}, r.nodes),
		ServeFlags: func(uint32) []string { return []string{"--history-bytes", "300MB"} },
	}
	if l.first != "" {
		layout.Specs[0].Wrap = append(slices.Clone(layout.Specs[0].Wrap), "sh", "-c", `shift; exec "$0" "$@"`, l.first)
	}
	cluster, err := localcluster.Start(r.ctx, layout)
	if err != nil {
		return result{}, err
	}
	defer cluster.Close()
	defer logReliefs(cluster)

	// whole is the share of its processors that a sound node has.
	whole := 1.0
	config := play.Config{Traffic: traffic, Local: cluster, Interval: 2 * second, Drain: l.drain, OnPoint: func(p play.Point) { log.Print(p) }}
	if r.cores < 1 {
		whole = r.cores / float64(runtime.NumCPU())
	}
	if r.cores < 1 || l.uneven != nil {
		config.During = func(context.Context, time.Time, sim.Fleet) (err error) {
			for i, n := range cluster.Nodes() {
				share := whole
				if l.uneven != nil {
					share *= l.uneven[i%len(l.uneven)]
				}
				err = errors.Join(err, n.Throttle(share))
			}
			return err
		}
	}
	if l.speed < 1 {
		config.KillAt, config.Slow = &l.faultAt, l.speed*whole
	}
	log.Printf("%.0f reports a second, with the first node at %g of its speed", l.rate, l.speed)
	got, err := play.Run(r.ctx, config)
	if err == nil && got.Err() != nil {
		log.Print("the audit says: ", got.Err())
	}
	return result{got}, err
}

// flooded gives some of the packets to the first five meters that send.
func flooded(whole iter.Seq[sim.Transmission], l load, dice *rand.Rand) iter.Seq[sim.Transmission] {
	return func(yield func(sim.Transmission) bool) {
		var restless []uint32
		next := map[uint32]uint32{}
		for tx := range whole {
			switch {
			case tx.Noise:
			case len(restless) < 5 && next[tx.Meter] == 0:
				restless, next[tx.Meter] = append(restless, tx.Meter), tx.FCnt+1
			case next[tx.Meter] != 0 || tx.At >= l.faultAt && dice.Float64()*l.rate/copiesEach < l.flood:
				meter := restless[dice.IntN(len(restless))]
				tx.Meter, tx.FCnt, tx.Earlier = meter, next[meter], nil
				next[meter]++
			}
			if !yield(tx) {
				return
			}
		}
	}
}

// logReliefs repeats what the nodes have said of the work that they gave up and took back.
func logReliefs(cluster *localcluster.Cluster) {
	for _, n := range cluster.Nodes() {
		text, _ := os.ReadFile(n.Log) // a node that never started has failed the run already
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "leaves to the others") {
				log.Print(line)
			}
		}
	}
}

type result struct{ play.Result }

// between returns the intervals that end in some time.
func (r result) between(from, to time.Duration) []play.Point {
	return slices.DeleteFunc(slices.Clone(r.Timeline), func(p play.Point) bool { return p.Seconds < from.Seconds()+0.5 || p.Seconds > to.Seconds()+0.5 })
}

func (r result) takenPerS(from, to time.Duration) (mean float64) {
	points := r.between(from, to)
	for _, p := range points {
		mean += p.AckedPerS / float64(len(points))
	}
	return mean
}

func (r result) worstP99(from, to time.Duration) (ms float64) {
	for _, p := range r.between(from, to) {
		ms = max(ms, p.AckP99Ms)
	}
	return ms
}

func (r result) lastAnswer() (at time.Duration) {
	for _, p := range r.Timeline {
		if p.AckedPerS > 0 {
			at = time.Duration(p.Seconds * float64(second))
		}
	}
	return at
}
