// Command conformant fits the model of damage by which a conformant frame's tag is weighed, and bounds what a layout can recover.
//
// The bound is for a lone copy whose sender is known. It needs 52 bits of proof, less the 7 that trials can make up, and
// one more for each bit of the reading's surprise. A decoder that is told which symbols are wrong has every proving bit of the others.
// One that is not must pay for finding them, and has only their evidence under the model.
package main

import (
	"fmt"
	"math/rand/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

const neededBits, draws = 52 - 7, 40_000

// A design gives the size of its frames at a spreading factor, with any CRC, and says which bits prove one.
type design func(sf int) (size int, proves func(bit int) bool)

func full(version uint8) design {
	return func(sf int) (int, func(int) bool) {
		l := frame.Default().Filled(sf).InVersion(version)
		return l.Size(), func(bit int) bool { return l.Field(bit) >= frame.FieldTag }
	}
}

// inside spreads 8 bytes of tag evenly over the payload's first so many.
func inside(overBytes int) design {
	const headerBytes, micAt = 9, 9 + frame.PayloadTagLen + frame.DefaultReadingLen
	proving := map[int]bool{}
	for t := range 8 * frame.PayloadTagLen {
		proving[8*headerBytes+4*(t*overBytes/frame.PayloadTagLen/4)+t%4] = true
	}
	return func(int) (int, func(int) bool) {
		return micAt + 4 + 2, func(bit int) bool { return proving[bit] || bit >= 8*micAt && bit < 8*(micAt+4) }
	}
}

// A symbol has how many bits it carries, and whether any is flipped: without those that prove the frame, and with them.
type symbol struct {
	bits    [2]int
	flipped [2]bool
}

func (d design) damaged(mix string) (copies [][]symbol) {
	r, m := rand.New(rand.NewPCG(1, 1)), damage.MixByName(mix)
	for i := range draws {
		sf := frame.MinSF + i%damage.SpreadingFactors
		size, proves := d(sf)
		mask, symbols := m.Masks(r, sf, size, 1)[0], make([]symbol, frame.SymbolOf(8*size-1, sf)+1)
		for at := range 8 * size {
			s, flipped := &symbols[frame.SymbolOf(at, sf)], mask[at/8]>>(at%8)&1 == 1
			if s.bits[1], s.flipped[1] = s.bits[1]+1, s.flipped[1] || flipped; !proves(at) {
				s.bits[0], s.flipped[0] = s.bits[0]+1, s.flipped[0] || flipped
			}
		}
		copies = append(copies, symbols[frame.SymbolOf(0, sf):])
	}
	return copies
}

func spared(symbols []symbol) (bits float64) {
	for _, s := range symbols {
		if !s.flipped[1] {
			bits += float64(s.bits[1] - s.bits[0])
		}
	}
	return bits
}

func share(copies [][]symbol, proof func([]symbol) float64, surprise float64) float64 {
	found := 0
	for _, c := range copies {
		if proof(c) >= neededBits+surprise {
			found++
		}
	}
	return 100 * float64(found) / float64(len(copies))
}

func main() {
	var doubtful [][]symbol // the others are proved, or lost, under any model
	for _, c := range inside(frame.PayloadTagLen).damaged("day" + damage.FittingSuffix) {
		if bits := spared(c); bits > 36 && bits < 75 {
			doubtful = append(doubtful, c)
		}
	}
	m := fit(doubtful)
	fmt.Printf("start %.3f\nspoils %.3f\nnext %.3f\n\n", m.start, m.spoils, m.next)
	fmt.Println("| design | mix | told | not told | and 4 bits of surprise |\n|---|---|---|---|---|")
	for _, row := range []struct {
		name string
		design
	}{{"`full`, version 2", full(2)}, {"`full`, version 3", full(3)}, {"`conformant`", inside(8)}, {"Its tag over 12 bytes", inside(12)}, {"Over 24", inside(24)}} {
		for _, mix := range []string{"day" + damage.FittingSuffix, "day", "storm"} {
			copies := row.damaged(mix)
			fmt.Printf("| %s | `%s` | %.1f | %.1f | %.1f |\n", row.name, mix, share(copies, spared, 0), share(copies, m.evidence, 0), share(copies, m.evidence, 4))
		}
	}
}
