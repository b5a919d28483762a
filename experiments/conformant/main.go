// Command conformant bounds what a profile could recover that lives inside an ordinary LoRaWAN payload.
//
// The application adds some bytes of tag to a 40-byte reading, and the MIC's 32 bits count as more of it. The bound is
// told the sender, the reading and which symbols are wrong. A lone copy then needs 52 bits of tag, less the
// 7 that trials can make up, and one more for each bit of surprise. Version 3 of full, whose real share is known, is counted alike.
package main

import (
	"fmt"
	"math/rand/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

const (
	readingBytes, headerBytes, micBytes, crcBytes = 40, 9, 4, 2
	neededBits, draws                             = 52 - 7, 40_000
)

// A design gives the size of its frames at a spreading factor, and the bits that prove one.
type design func(sf int) (size int, proof []int)

func full(sf int) (size int, proof []int) {
	l := frame.Default().Filled(sf).InVersion(frame.EarlyVersion)
	for at := range 8 * l.Size() {
		if l.Field(at) >= frame.FieldTag {
			proof = append(proof, at)
		}
	}
	return l.Size(), proof
}

// inside spreads the tag evenly over the payload's first so many bytes.
func inside(tagBytes, overBytes int) design {
	return func(int) (size int, proof []int) {
		for t := range 8 * tagBytes {
			proof = append(proof, 8*headerBytes+4*(t*overBytes/tagBytes/4)+t%4)
		}
		micAt := headerBytes + readingBytes + tagBytes
		for t := range 8 * micBytes {
			proof = append(proof, 8*micAt+t)
		}
		return micAt + micBytes + crcBytes, proof
	}
}

func (d design) share(mix string, surprise int) float64 {
	r, m, found := rand.New(rand.NewPCG(1, 1)), damage.MixByName(mix+damage.FittingSuffix), 0
	for i := range draws {
		sf := frame.MinSF + i%damage.SpreadingFactors
		size, proof := d(sf)
		symbolOf := func(bit int) int { return (bit/4+frame.MinSF)/sf*4 + bit%4 }
		mask, wrong, heard := m.Masks(r, sf, size, 1)[0], map[int]bool{}, 0
		for at := range 8 * size {
			if mask[at/8]>>(at%8)&1 == 1 {
				wrong[symbolOf(at)] = true
			}
		}
		for _, at := range proof {
			if !wrong[symbolOf(at)] {
				heard++
			}
		}
		if heard >= neededBits+surprise {
			found++
		}
	}
	return 100 * float64(found) / draws
}

func main() {
	fmt.Println("| design | `day`, no surprise | 8 bits | 16 bits | `storm`, 8 bits |\n|---|---|---|---|---|")
	row := func(name string, d design) {
		fmt.Printf("| %s | %.1f | %.1f | %.1f | %.1f |\n", name, d.share("day", 0), d.share("day", 8), d.share("day", 16), d.share("storm", 8))
	}
	row("`full`, version 3", full)
	for _, c := range [][2]int{{8, 8}, {8, 12}, {8, 24}, {8, 48}, {7, 7}, {6, 6}} {
		row(fmt.Sprintf("%d bytes of tag in the payload's first %d", c[0], c[1]), inside(c[0], c[1]))
	}
}
