// Command aim measures how often the checks alone give the address of a copy that shows a wrong one. Such a copy
// could go straight to its shard, and not to a cover of all shards. journal/wanted-by-a-cover.md says why none does.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

const copies = 5000

func main() {
	for _, name := range []string{"bytes", "mixed", "symbols"} {
		model, err := damage.ByName(name)
		if err != nil {
			log.Fatal(err)
		}
		measure(name, model)
	}
}

func measure(name string, model damage.Model) {
	fleet, r := sim.Fleet{Seed: 1, Format: frame.Default(), Profile: frame.Full}, rand.New(rand.NewPCG(1, 2))
	solver, hints := repair.NewSolver(fleet.Format), repair.Hints{AddrMask: sim.AddrPrefixMask, AddrBits: sim.AddrPrefix}
	var right, wrong, tried int
	var took time.Duration
	for meter := uint32(0); tried < copies; meter++ {
		sf := frame.MinSF + r.IntN(frame.MaxSF-frame.MinSF+1)
		layout, sent := fleet.Format.Filled(sf), fleet.AppendFrame(nil, &sim.Transmission{Meter: meter, FCnt: 5, SF: sf})
		heard := sim.Copy{Flip: model.Mask(r, damage.Air{SF: sf, Seed: r.Uint64()}, len(sent))}.AppendHeard(nil, sent)
		if layout.NwkAddr(heard) == layout.NwkAddr(sent) || !repair.ShowsPrefix(layout, heard, hints) {
			continue
		}
		began := time.Now()
		found := solver.Candidates(layout, []repair.Copy{{Frame: heard, Marks: layout.Marks(heard), SF: uint8(sf)}}, hints, repair.Quick)
		took, tried = took+time.Since(began), tried+1
		switch {
		case len(found) == 0:
		case layout.NwkAddr(found[0].Frame) == layout.NwkAddr(sent):
			right++
		default:
			wrong++
		}
	}
	fmt.Printf("%s: %d%% right and %d%% wrong, in %v each\n", name, 100*right/copies, 100*wrong/copies, took/copies)
}
