package predict

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
)

// mostInSymbol bounds the values of one symbol that are tried. Few masks have more of a symbol's bits.
const mostInSymbol = 8

// QueriesNear is QueriesOf for a cipher text that may have one wrong symbol under each mask. That is a few hundred queries for each.
// symbolOf names the symbol that carried a bit of a cipher text of some length.
func (ix *Index) QueriesNear(dst []Query, cipher func(n int) []byte, symbolOf func(n, bit int) int, known frame.NwkAddr) []Query {
	var space [maxLen]byte
	for _, m := range *ix.table.Load().masks.Load() {
		text := cipher(m.n)
		if text == nil {
			continue
		}
		text = space[:copy(space[:], text)]
		masked := m.appendBits(make([]int, 0, maskBits))
		slices.SortStableFunc(masked, func(a, b int) int { return symbolOf(m.n, a) - symbolOf(m.n, b) })
		for len(masked) > 0 {
			n := 1
			for n < min(len(masked), mostInSymbol) && symbolOf(m.n, masked[n]) == symbolOf(m.n, masked[0]) {
				n++
			}
			for step := uint(1); step <= 1<<n; step++ { // in Gray's order, whose last step leads back
				bit := masked[min(bits.TrailingZeros(step), n-1)]
				if text[bit/8] ^= 1 << (bit % 8); step < 1<<n {
					dst = append(dst, Query{m.fingerprint(text), known})
				}
			}
			masked = masked[n:]
		}
	}
	return dst
}

func (m *mask) appendBits(dst []int) []int {
	for _, b := range m.bytes {
		for set := b.bits; set != 0; set &= set - 1 {
			dst = append(dst, 8*int(b.at)+bits.TrailingZeros8(set))
		}
	}
	return dst
}
