package predict

import "math"

// A histogram counts byte values, or offsets from a guess.
type histogram [256]int32

func (h *histogram) mode() (mode byte) {
	for v, count := range h {
		if count > h[mode] {
			mode = byte(v)
		}
	}
	return mode
}

// Offsets that are about as far from the centre, on the same side, share a band.
var (
	bandEdges = [...]int{0, 1, 2, 4, 8, 16, 32, 48, 64, 96, 128}

	bandOf, bandSize = func() (of [256]uint8, size [bands]float32) {
		for v := range of {
			distance, band := max(int(int8(v)), -int(int8(v))), 0
			for bandEdges[band] < distance {
				band++
			}
			if int8(v) < 0 {
				band += len(bandEdges) - 1
			}
			of[v] = uint8(band)
			size[band]++
		}
		return of, size
	}()
)

const bands = 2*len(bandEdges) - 1

// A smoothing turns a histogram of offsets into a distribution: the counts, plus
// some made-up ones that are shared out as the bands' counts are.
type smoothing struct {
	centre byte
	total  float32
	madeUp float32
	inBand [bands]float32
	// bits is what the counted offsets cost, if each is predicted by all the others.
	bits float32
}

// smooth returns the smoothing that costs least.
func (h *histogram) smooth() (s smoothing) {
	var space [256]byte
	seen, mode := space[:0], 0
	for v, count := range h {
		if count > 0 {
			seen = append(seen, byte(v))
			s.total += float32(count)
			if count > h[mode] {
				mode = v
			}
		}
	}
	if 4*float32(h[mode]) > s.total {
		s.centre = byte(mode)
	}
	for _, v := range seen {
		s.inBand[bandOf[v-s.centre]] += float32(h[v])
	}
	best := s
	best.bits = math.MaxFloat32
	for s.madeUp = 2; s.madeUp < 5000; s.madeUp *= 8 {
		s.bits = 0
		for _, v := range seen {
			s.bits -= float32(h[v]) * log2(s.chance(h, v, 1))
		}
		if s.bits >= best.bits {
			break
		}
		best = s
	}
	return best
}

// chance returns the chance of offset v, with some of its own counts left out.
func (s *smoothing) chance(h *histogram, v byte, leftOut float32) float32 {
	const madeUpBands = 2
	band, total := bandOf[v-s.centre], s.total-leftOut
	prior := 0.5/256 + 0.5/float32(bands)/bandSize[band]
	broad := ((s.inBand[band]-leftOut)/bandSize[band] + madeUpBands*prior) / (total + madeUpBands)
	return (float32(h[v]) - leftOut + s.madeUp*broad) / (total + s.madeUp)
}

// log2 is good to a millionth, and several times as fast as math.Log2.
func log2(x float32) float32 {
	b := math.Float32bits(x)
	k, between := b>>13&1023, float32(b&(1<<13-1))/(1<<13)
	return float32(int32(b>>23)-127) + mantissaLogs[k] + between*(mantissaLogs[k+1]-mantissaLogs[k])
}

var mantissaLogs = func() (logs [1025]float32) {
	for k := range logs {
		logs[k] = float32(math.Log2(1 + float64(k)/1024))
	}
	return logs
}()

// xLog2 returns x log x, which is 0 at 0.
func xLog2(x int32) float32 { return float32(x) * log2(float32(x)) }

// choiceBits returns what it costs to say which some of all cases are.
func choiceBits(some, all int32) float32 { return xLog2(all) - xLog2(some) - xLog2(all-some) }
