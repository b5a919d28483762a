package infer

import (
	"math"
	"math/bits"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// wholeShare is set aside for a field that some copy has whole. It keeps that from costing many bits where the damage around it misleads.
const wholeShare = 1.0 / 32

// WholeTagEvidence returns the least Evidence for a tag that one of so many copies has whole.
func WholeTagEvidence(copies int) float64 {
	return 8*frame.PayloadTagLen + math.Log2(wholeShare/float64(copies))
}

// Evidence returns how much some copies speak for the tag of a conformant frame, and how much more for its MIC. Each is in bits:
// the log of a ratio whose mean is exactly 1 if that field is random, whatever the copies and the frame's other bytes are.
// So a random tag and MIC have e bits together at most once in 2^e times. The cap on wrong deliveries rests on that.
//
// Each ratio is the chance that the field is damaged just as a copy shows, given that copy's other damage, over the chance of a random value.
func Evidence(copies []repair.Copy, sent []byte, readingLen int) (tag, mic float64) {
	var fields [2]bitset
	micAt := 8 * (len(sent) - micLen)
	fields[0].setSpan(span{micAt - 8*(readingLen+frame.PayloadTagLen), micAt - 8*readingLen})
	fields[1].setSpan(span{micAt, 8 * len(sent)})
	logs := gridsOf(len(sent)).evidenceOf(copies, sent, fields[:], bitset{})
	return logs[0], logs[1]
}

// TagEvidence is Evidence for the tag of a full frame, whose layout must be ForTag. The parity bits follow from the tag, and so must have no say.
func TagEvidence(l *frame.Layout, copies []repair.Copy, sent []byte) float64 {
	var tag [1]bitset
	var parity bitset
	for at := range 8 * len(sent) {
		if field := l.Field(at); field == frame.FieldTag {
			tag[0].set(at)
		} else if field > frame.FieldReading {
			parity.set(at)
		}
	}
	return gridsOf(len(sent)).evidenceOf(copies, sent, tag[:], parity)[0]
}

// grids are those of the frames of one size.
type grids struct {
	singleBits *grid
	symbols    [maxSF + 1]*grid
}

// gridsBySize is for the whole process.
var gridsBySize [frame.MaxSize + 1]atomic.Pointer[grids]

func gridsOf(size int) *grids {
	g := gridsBySize[size].Load()
	if g == nil {
		g = &grids{singleBits: runGrid(8*size, 1)}
		for sf := minSF; sf <= maxSF; sf++ {
			g.symbols[sf] = symbolGrid(8*size, frame.BitsPerSymbol(sf), sf-minSF)
		}
		gridsBySize[size].Store(g)
	}
	return g
}

// evidenceOf weighs up to two fields in turn, and never looks at the hidden bits.
func (g *grids) evidenceOf(copies []repair.Copy, sent []byte, fields []bitset, hidden bitset) (logs [2]float64) {
	var ratios [len(logs)]float64
	var truth bitset
	truth.load(sent)
	for _, heard := range copies {
		var flips bitset
		flips.load(heard.Frame)
		unseen := hidden
		for w := range flips {
			flips[w] ^= truth[w]
			for i := range fields {
				unseen[w] |= fields[i][w]
			}
		}
		before := g.logRatio(heard.SF, &flips, &unseen)
		for i := range fields {
			width, wrong := 0, uint64(0)
			for w, field := range &fields[i] {
				unseen[w] &^= field
				width, wrong = width+bits.OnesCount64(field), wrong|flips[w]&field
			}
			after := g.logRatio(heard.SF, &flips, &unseen)
			if ratios[i] += (1 - wholeShare) * math.Exp2(after-before); wrong == 0 {
				ratios[i] += math.Ldexp(wholeShare, width)
			}
			before = after
		}
	}
	for i := range fields {
		logs[i] = math.Log2(ratios[i] / float64(len(copies)))
	}
	return logs
}

// A spoiler is damage as a hidden Markov chain along a grid: it is away, weak or strong. A cell that it spoils has random bits.
// Evidence is sound only if start and each row of next add up to 1.
type spoiler struct {
	start, spoils [3]float64
	next          [3][3]float64
}

var (
	// ofSymbols is fitted to a demodulator's damage, by experiments/conformant.
	ofSymbols = spoiler{
		start: [3]float64{0.984, 0.013, 0.003}, spoils: [3]float64{0.001, 0.377, 0.943},
		next: [3][3]float64{{0.968, 0.007, 0.025}, {0.015, 0.944, 0.041}, {0.007, 0.014, 0.979}},
	}
	// ofBits has scattered bits, as from drift, and bursts of about five bytes.
	ofBits = spoiler{
		start: [3]float64{0.85, 0.1, 0.05}, spoils: [3]float64{0.002, 0.12, 1},
		next: [3][3]float64{{0.996, 0.001, 0.003}, {0.002, 0.997, 0.001}, {0.024, 0.001, 0.975}},
	}
)

// logRatio returns the log of how much likelier the flips are as damage than by chance, leaving out some bits.
func (g *grids) logRatio(sf uint8, flips, unseen *bitset) float64 {
	const symbolsShare = 0.8
	byBits := ofBits.logRatio(g.singleBits, flips, unseen)
	if sf < minSF || sf > maxSF {
		return byBits
	}
	bySymbols := ofSymbols.logRatio(g.symbols[sf], flips, unseen)
	most := max(byBits, bySymbols)
	return most + math.Log2(symbolsShare*math.Exp2(bySymbols-most)+(1-symbolsShare)*math.Exp2(byBits-most))
}

// logRatio is the forward algorithm. Unlike a sweep it is exact.
func (s *spoiler) logRatio(g *grid, flips, unseen *bitset) float64 {
	away, weak, strong, scaled := s.start[0], s.start[1], s.start[2], 0
	for k := range g.cells() {
		var seen, flipped uint64
		for _, at := range g.bitsOf(k) {
			sees := 1 ^ unseen.bit(int(at))
			seen, flipped = seen+sees, flipped|sees&flips.bit(int(at))
		}
		whole := float64(int64(1^flipped) << (seen & 63))
		a, w, g := away*(whole+s.spoils[0]*(1-whole)), weak*(whole+s.spoils[1]*(1-whole)), strong*(whole+s.spoils[2]*(1-whole))
		away = a*s.next[0][0] + w*s.next[1][0] + g*s.next[2][0]
		weak = a*s.next[0][1] + w*s.next[1][1] + g*s.next[2][1]
		strong = a*s.next[0][2] + w*s.next[1][2] + g*s.next[2][2]
		if sum := a + w + g; sum > 0x1p200 || sum < 0x1p-200 {
			_, by := math.Frexp(sum)
			away, weak, strong, scaled = math.Ldexp(away, -by), math.Ldexp(weak, -by), math.Ldexp(strong, -by), scaled+by
		}
	}
	return math.Log2(away+weak+strong) + float64(scaled)
}
