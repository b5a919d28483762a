package repair

import "slices"

// A swap is one unknown: whether to take a stretch of another frame in place of
// the base. It flips the positions swapSearch.differs[from:to].
type swap struct{ from, to int }

// maxDiffers bounds the disagreements that a view keeps.
const maxDiffers = 2048

// swapSearch chooses among the view's frames.
type swapSearch struct {
	*search
	differs     []uint16 // positions at which the view's others differ from its base
	sums        []vec    // sums[i] adds up the columns of differs[:i]
	counterSums []uint8  // and their changes to the counter

	swaps, cutAtAnchor []swap
	swapSums, unknowns []vec // of the swaps, and of those that are being solved for
}

// A cut says how disagreement is divided into swaps. Finer swaps can undo more,
// but each takes an equation.
type cut int

const (
	byRun cut = iota
	byByte
	byBit
)

// findSwaps lists where on ln the view's other frames differ from its base. It
// gives up, and reports false, at more than most swaps.
func (s *swapSearch) findSwaps(ln *line, cut cut, most int) bool {
	most = min(most, maxUnknowns)
	s.swaps, s.swapSums, s.differs, s.sums = s.swaps[:0], s.swapSums[:0], s.differs[:0], append(s.sums[:0], vec{})
	s.counterSums = append(s.counterSums[:0], 0)
	for i := 0; i < len(s.view.others) && len(s.swaps) <= most; i++ {
		var onLine pattern
		s.project(&onLine, ln, &s.view.base, &s.view.others[i])
		from, end := len(s.differs), 0
		for pos := range onesOf(onLine[:s.words]) {
			if len(s.differs) == maxDiffers || len(s.swaps) > most {
				break
			}
			u := ln.unitAt[pos]
			if cut == byBit || cut == byByte && pos/8 != (end-1)/8 || int(ln.start[u])-end >= ln.gap {
				from = s.closeSwap(from)
			}
			end = int(ln.start[u+1])
			s.differs = append(s.differs, uint16(pos))
			s.counterSums = append(s.counterSums, s.counterSums[len(s.counterSums)-1]^ln.counters[pos])
			s.sums = append(s.sums, s.sums[len(s.sums)-1].Xor(s.columns[ln.bit[pos]]))
		}
		s.closeSwap(from)
	}
	s.work += 100 + 12*len(s.differs)
	return len(s.swaps) <= most
}

// closeSwap ends the swap that starts at from, unless it is empty or a repeat,
// and returns where the next one starts.
func (s *swapSearch) closeSwap(from int) int {
	w := swap{from, len(s.differs)}
	if sum := s.sumOf(w); from < w.to && !slices.Contains(s.swapSums, sum) {
		s.swaps, s.swapSums = append(s.swaps, w), append(s.swapSums, sum)
		s.work += len(s.swaps)
	}
	return w.to
}

func (s *swapSearch) sumOf(w swap) vec { return s.sums[w.from].Xor(s.sums[w.to]) }

func (s *swapSearch) allSwaps(least float32) {
	for _, cut := range [...]cut{byRun, byByte, byBit} {
		if !s.swapsOnly(cut, least) {
			return // a finer cut has more swaps still
		}
	}
}
