//go:build faults && linux

package faults

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
)

// TestRandomSingleFaults draws one fault after another, so the deadline holds
// throughout.
func TestRandomSingleFaults(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]setup{"3-nodes": {}, "5-nodes": {nodes: 5}, "checkpointing": checkpointing} {
		t.Run(name, func(t *testing.T) { run(t, s, (*rig).singleFaults) })
	}
}

func (r *rig) singleFaults() {
	kinds := append(slices.Clone(outages), rolledBack, rolledBack, stopped)
	for range 12 {
		n, o := r.shuffled()[0], kinds[r.rand.IntN(len(kinds))]
		if r.rand.IntN(3) == 0 {
			r.backUp(r.shuffled()[0])
		}
		o.begin(n)
		time.Sleep(time.Duration(r.rand.IntN(4000)) * time.Millisecond)
		o.end(n)
		r.awaitReady(r.nodes...)
	}
	r.awaitService(audit.Deadline)
}

// TestRandomOverlappingFaults lets faults overlap, and never waits for the
// cluster between them. One node's disk may go bad. Only time may be lost.
func TestRandomOverlappingFaults(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]setup{"3-nodes-0": {}, "3-nodes-1": {}, "4-nodes-2": {nodes: 4}, "checkpointing": checkpointing} {
		t.Run(name, func(t *testing.T) { run(t, s, (*rig).overlappingFaults) })
	}
}

func (r *rig) overlappingFaults() {
	unreliable := r.shuffled()[0]
	r.backUp(unreliable)
	r.withoutMajority(func() {
		out, cut := map[*node]outage{}, false
		for range 50 {
			time.Sleep(time.Duration(r.rand.IntN(1400)) * time.Millisecond)
			n := r.nodes[r.rand.IntN(len(r.nodes))]
			o, isOut := out[n]
			switch draw := r.rand.IntN(10); {
			case draw < 2 && cut:
				r.heal()
				cut = false
			case draw < 2:
				r.cut(n.toPeers()[:1+r.rand.IntN(2)]...)
				cut = true
			case isOut:
				o.end(n)
				delete(out, n)
			case draw < 6:
				o = []outage{killed, paused}[draw%2]
				if n == unreliable && draw%2 == 0 {
					o = rolledBack
				}
				o.begin(n)
				out[n] = o
			}
		}
		if cut {
			r.heal()
		}
		for _, n := range r.nodes {
			if o, isOut := out[n]; isOut {
				o.end(n)
			}
		}
	})
	r.awaitService(patience)
	r.awaitReady(r.nodes...)
}
