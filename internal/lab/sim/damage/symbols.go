package damage

import "math/rand/v2"

// At coding rate 4/5 a block is four data symbols and one parity symbol. The
// parity only detects, so damage to it changes nothing.
const (
	dataSymbols  = 4
	blockSymbols = 5
)

// A grid says how a frame's nibbles (low nibble of each byte first) fall into
// LoRa's interleaver blocks. Symbol k of a block holds bit k of each of the
// block's nibbles, so a wrong symbol is one column:
//
//	          symbol 0  1  2  3  4
//	nibble 0        b0 b1 b2 b3  p
//	nibble 1        b0 b1 b2 b3  p
//	...  (rows nibbles)
//
// Whitening is an XOR, so it leaves a mask as it is.
type grid struct {
	first int // nibbles before the first 4/5 block
	rows  int // nibbles in a block, and bits in a symbol
}

// explicitHeader is the grid of a LoRaWAN uplink. The radio's first block is
// coded at 4/8 and holds SF-2 nibbles, five of them the radio's own header. It
// is never damaged here: one wrong symbol in it is corrected, and more usually
// spoil the header, so that the station reports nothing.
func explicitHeader(sf int) grid { return grid{first: sf - 7, rows: aligned(sf).rows} }

// aligned starts the first block at the first nibble. No uplink looks like this;
// it shows whether a decoder leans on where exactly the blocks lie.
func aligned(sf int) grid {
	if sf >= 11 { // low-data-rate mode drops two bits of each symbol
		return grid{rows: sf - 2}
	}
	return grid{rows: sf}
}

// symbols counts the symbols that carry the frame, the last block's padding included.
func (g grid) symbols(frameBytes int) int {
	return (2*frameBytes - g.first + g.rows - 1) / g.rows * blockSymbols
}

// flip deinterleaves the error in one symbol: the XOR of its right and wrong
// values after Gray mapping.
func (g grid) flip(mask []byte, symbol int, diff uint) {
	block, column := symbol/blockSymbols, symbol%blockSymbols
	if column >= dataSymbols {
		return
	}
	for bit := range g.rows {
		nibble := g.first + block*g.rows + (column+bit)%g.rows // the diagonal
		if nibble/2 < len(mask) {
			mask[nibble/2] ^= byte(diff>>bit&1) << (nibble%2*4 + column)
		}
	}
}

// wrong draws the error of a symbol that takes a uniformly random wrong value.
func (g grid) wrong(r *rand.Rand) uint { return 1 + r.UintN(1<<g.rows-1) }

// slip draws the error of a symbol that is read some bins off.
func (g grid) slip(r *rand.Rand, bins uint) uint {
	bin := r.UintN(1 << g.rows)
	diff := bin ^ (bin+bins)%(1<<g.rows)
	return diff ^ diff>>1
}

// symbolBursts spoils a run of symbols of mean length 4, and in one copy of five a second run.
func symbolBursts(gridAt func(sf int) grid) Model {
	return func(r *rand.Rand, air Air, mask []byte) {
		g := gridAt(air.SF)
		diffs := make([]uint, g.symbols(len(mask)))
		for range [...]int{1, 1, 1, 1, 2}[r.IntN(5)] {
			at := r.IntN(len(diffs))
			end := min(at+geometric(r, 4), len(diffs))
			for s := at; s < end; s++ {
				diffs[s] = g.wrong(r)
			}
		}
		for s, diff := range diffs {
			if diff != 0 {
				g.flip(mask, s, diff)
			}
		}
	}
}

// neighbourBins reads symbols one bin off, as timing or frequency drift does.
// Gray mapping makes each a single bit. Drift grows, so late symbols suffer most.
func neighbourBins(r *rand.Rand, air Air, mask []byte) {
	g := explicitHeader(air.SF)
	n := g.symbols(len(mask))
	for range geometric(r, 5) {
		diff := g.slip(r, 1)
		g.flip(mask, max(r.IntN(n), r.IntN(n)), diff)
	}
}

// collision overlaps the frame's head or tail with another meter's frame. Each
// station loses a share of the overlapped symbols that depends on how well it
// hears the other meter, and stations that lose the same symbol read the same value.
func collision(r *rand.Rand, air Air, mask []byte) {
	g, other := explicitHeader(air.SF), air.shared()
	n := g.symbols(len(mask))
	// The last block may be nearly all padding. An overlap of that alone might
	// flip nothing however often it is drawn, since the other frame stays the same.
	const shortest = 2 * blockSymbols
	overlap := shortest + other.IntN(n-shortest+1)
	from := other.IntN(2) * (n - overlap)
	share := 0.02 + 0.28*r.Float64()
	for s := from; s < from+overlap; s++ {
		if diff := g.wrong(other); r.Float64() < share {
			g.flip(mask, s, diff)
		}
	}
}

// pulses is a radar or a frequency hopper: two to four equally spaced pulses. Each
// spoils one symbol, and half of the time pushes the next a few bins off as well.
func pulses(r *rand.Rand, air Air, mask []byte) {
	g := explicitHeader(air.SF)
	n, period := g.symbols(len(mask)), 6+air.shared().IntN(20)
	at := r.IntN(n)
	for left := 2 + r.IntN(3); left > 0 && at < n; left, at = left-1, at+period {
		g.flip(mask, at, g.wrong(r))
		if r.IntN(2) == 0 {
			g.flip(mask, at+1, g.slip(r, 1+r.UintN(4)))
		}
	}
}

// fading takes the signal to the noise floor and back, once or twice. Symbols are
// lost most often in the middle of a fade, and a third of them only by a bin.
func fading(r *rand.Rand, air Air, mask []byte) {
	g := explicitHeader(air.SF)
	n := g.symbols(len(mask))
	for range 1 + r.IntN(4)/3 {
		middle, width := r.Float64()*float64(n), 1+4*r.ExpFloat64()
		for s := range n {
			if x := (float64(s) - middle) / width; r.Float64() >= 0.7/(1+x*x*x*x) {
				continue
			}
			if r.IntN(3) == 0 {
				g.flip(mask, s, g.slip(r, 1))
			} else {
				g.flip(mask, s, g.wrong(r))
			}
		}
	}
}
