// Command pace measures a cluster beside a slow machine, and after an overload. It first finds the cluster's
// capacity, so that the loads suit any machine. It needs Linux and root. See ../README.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"
)

const second = time.Second

// figures are what a case prints. It fails unless "met" is true.
type figures map[string]any

var cases = map[string]func(*rig) (figures, error){
	"slow-node": slowNode, "stuck-backlog": stuckBacklog, "half-speed": halfSpeed, "after-overload": afterOverload,
	"dearer-node": dearerNode, "flood": flood, "uneven": uneven,
}

func main() {
	r := &rig{ctx: context.Background()}
	flag.StringVar(&r.program, "program", "bin/reweave", "what the nodes run")
	flag.StringVar(&r.dearer, "dearer", "bin/reweave-dearer", "for dearer-node: a build that takes more CPU for the same work")
	flag.IntVar(&r.nodes, "nodes", 3, "nodes")
	flag.Float64Var(&r.cores, "cores", 1, "of each node: a whole number, or a part of one")
	flag.Float64Var(&r.overload, "overload", 90_000, "reports a second for each core, which must be more than it can take")
	flag.Float64Var(&r.known, "capacity", 0, "of the sound cluster in reports a second, if it is known")
	flag.Uint64Var(&r.seed, "seed", 1, "of the load")
	flag.Parse()
	measure := cases[flag.Arg(0)]
	if measure == nil {
		log.Fatal("name one of slow-node, stuck-backlog, half-speed, after-overload, dearer-node, flood and uneven")
	}
	r.overload *= r.cores * float64(r.nodes)
	result, err := measure(r)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		log.Fatal(err)
	}
	if result["met"] != true {
		os.Exit(1)
	}
}

// slowNode compares a killed node with a slowed one, at 60% of the capacity.
func slowNode(r *rig) (figures, error) {
	const faultAt, settled, length = 6 * second, 16 * second, 30 * second
	capacity, err := r.capacity(1)
	if err != nil {
		return nil, err
	}
	var runs []figures
	met, killed := true, 0.0
	for _, speed := range []float64{0, 0.5, 0.25, 0.1} {
		got, err := r.play(load{rate: 0.6 * capacity, length: length, drain: 20 * second, faultAt: faultAt, speed: speed})
		if err != nil {
			return nil, err
		}
		p99 := got.worstP99(settled, length)
		if speed == 0 {
			killed = got.RecoveredShare
		} else {
			met = met && got.Err() == nil && got.Acked == got.Reports && p99 < 1000 && got.RecoveredShare > killed-0.005
		}
		runs = append(runs, figures{
			"speed": speed, "recovered": got.RecoveredShare, "given_up": got.Reports - got.Acked, "clean": got.Err() == nil,
			"settled_p99_ms": int(p99), "worst_p99_ms": int(got.worstP99(faultAt, length)),
		})
	}
	return figures{"met": met, "capacity": int(capacity), "runs": runs}, nil
}

// stuckBacklog offers the whole capacity while one node has half of its CPU, and then nothing more.
func stuckBacklog(r *rig) (figures, error) {
	const length = 28 * second
	capacity, err := r.capacity(1)
	if err != nil {
		return nil, err
	}
	got, err := r.play(load{rate: capacity, length: length, drain: 45 * second, faultAt: 3 * second, speed: 0.5})
	if err != nil {
		return nil, err
	}
	outlasted, again := got.lastAnswer()-length, float64(got.Verdicts)/float64(got.Acked)-1
	return figures{
		"met":      got.Err() == nil && got.Acked == got.Reports && outlasted <= 25*second && again < 0.02,
		"capacity": int(capacity), "outlasted_s": outlasted.Seconds(), "stored_again": again, "given_up": got.Reports - got.Acked, "clean": got.Err() == nil,
	}, nil
}

// halfSpeed finds the capacity with one node at half of its CPU, between two runs without.
func halfSpeed(r *rig) (figures, error) {
	var taken [3]float64
	for i, speed := range []float64{1, 0.5, 1} {
		var err error
		if taken[i], err = r.capacity(speed); err != nil {
			return nil, err
		}
	}
	ratio := 2 * taken[1] / (taken[0] + taken[2])
	return figures{"met": ratio >= 0.85, "ratio": ratio, "taken_per_s": taken}, nil
}

// afterOverload compares what is taken of the backlog with what was taken during the overload.
func afterOverload(r *rig) (figures, error) {
	const length = 14 * second
	got, err := r.play(load{rate: 2 * r.overload, length: length, drain: 16 * second, speed: 1})
	if err != nil {
		return nil, err
	}
	during, after := got.takenPerS(6*second, length), got.takenPerS(length+2*second, length+14*second)
	return figures{"met": after >= 0.95*during, "during_per_s": int(during), "after_per_s": int(after), "ratio": after / during}, nil
}

// dearerNode has one node spend more CPU time on the same work, as beside a neighbour that takes its caches. Its machine seems as fast as the others.
func dearerNode(r *rig) (figures, error) {
	return r.beside(0.6, load{first: r.dearer})
}

// flood has five meters send 1,200 frames a second each, which no radio can.
func flood(r *rig) (figures, error) {
	return r.beside(0.6, load{faultAt: 2 * second, flood: 5 * 1200})
}

// uneven has every third node a little slower than the others, which alone moves no leader.
func uneven(r *rig) (figures, error) {
	return r.beside(0.65, load{uneven: []float64{0.82, 1, 1}})
}

// beside plays a part of the capacity beside some trouble, and judges the receipts from 10 s after that has begun.
func (r *rig) beside(part float64, l load) (figures, error) {
	capacity, err := r.capacity(1)
	if err != nil {
		return nil, err
	}
	l.rate, l.length, l.drain, l.speed = part*capacity, 30*second, 20*second, 1
	got, err := r.play(l)
	if err != nil {
		return nil, err
	}
	p99 := got.worstP99(l.faultAt+10*second, l.length)
	return figures{
		"met": got.Err() == nil && got.Acked == got.Reports && p99 < 1000, "capacity": int(capacity), "recovered": got.RecoveredShare,
		"refused": got.Refused, "given_up": got.Reports - got.Acked, "clean": got.Err() == nil, "settled_p99_ms": int(p99), "worst_p99_ms": int(got.worstP99(0, l.length)),
	}, nil
}
