package infer

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

// The cap rests on this. With a tag of 7 bits and a MIC of 3, every value of both can be tried.
func TestEvidenceHasAMeanOfOneOverAllShortTags(t *testing.T) {
	const size, tagAt, micAt = 29, 9, 25
	r, c := rand.New(rand.NewPCG(1, 2)), gridsOf(size)
	fields := make([]bitset, 2)
	fields[0].setSpan(span{8 * tagAt, 8*tagAt + 7})
	fields[1].setSpan(span{8 * micAt, 8*micAt + 3})
	for trial := range 12 {
		sent, sf := make([]byte, size), []int{7, 8, 9, 10, 12, 0}[trial%6]
		var copies []repair.Copy
		for _, mask := range damage.MixByName("day/fit").Masks(r, max(sf, minSF), size, 1+trial%3) {
			copies = append(copies, repair.Copy{Frame: mask, SF: uint8(sf)})
		}
		var ofTag, ofBoth float64
		for value := range 1 << 10 {
			sent[tagAt], sent[micAt] = byte(value&127), byte(value>>7)
			logs := c.evidenceOf(copies, sent, fields, bitset{})
			ofTag, ofBoth = ofTag+math.Exp2(logs[0]-10), ofBoth+math.Exp2(logs[0]+logs[1]-10)
		}
		if math.Abs(ofTag-1) > 1e-9 || math.Abs(ofBoth-1) > 1e-9 {
			t.Errorf("SF%d, %d copies: the mean ratio is %v for the tag, and %v with the MIC", sf, len(copies), ofTag, ofBoth)
		}
	}
}

func TestEvidenceIsFiniteInTheLongestFrame(t *testing.T) {
	sent, noise := make([]byte, 252), make([]byte, 252)
	for i := 0; i < len(noise); i += 4 {
		binary.LittleEndian.PutUint32(noise[i:], uint32(i+1)*0x9e3779b1)
	}
	if tag, mic := Evidence([]repair.Copy{{Frame: sent, SF: 7}}, sent, 231); !(tag > WholeTagEvidence(1) && tag <= 64 && mic > 31 && mic <= 32) {
		t.Errorf("a whole copy has %v and %v bits", tag, mic)
	}
	if tag, mic := Evidence([]repair.Copy{{Frame: noise, SF: 12}}, sent, 231); !(math.Abs(tag+mic) < 10) {
		t.Errorf("noise has %v and %v bits", tag, mic)
	}
}
