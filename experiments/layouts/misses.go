package main

import (
	"fmt"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// shapes sorts the transmissions that are not recovered.
var shapes = [...]string{
	"one copy, one burst of up to 40 bits", "one copy, one burst of 41 to 56 bits", "one copy, one longer burst",
	"one copy, several bursts", "several copies",
}

func shapeOf(sent []byte, copies []repair.Copy) int {
	const apart = 16 // right bits in a row, which end a burst
	if len(copies) > 1 {
		return 4
	}
	first, last := -1, -1
	for i := range 8 * len(sent) {
		switch {
		case (sent[i/8]^copies[0].Frame[i/8])>>(i%8)&1 == 0:
		case first < 0:
			first, last = i, i
		case i-last > apart:
			return 3
		default:
			last = i
		}
	}
	return min(2, max(0, last-first-24)/16)
}

func (s study) misses() {
	heading("lean on bytes, not recovered", "normal, % of lost", "storm")
	_, calm, stormy := s.fixedModels(frame.Default(), frame.Lean, fleet)
	for i, name := range shapes {
		fmt.Printf("| %s | %.1f | %.1f |\n", name, percent(calm.missed[i], calm.lost), percent(stormy.missed[i], stormy.lost))
	}
}
