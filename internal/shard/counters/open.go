package counters

import (
	"math/bits"

	"fernmoor.example/reweave/internal/shard/table"
)

// OpenFrom counts a session's open counters from one up to its next.
func (v *View) OpenFrom(r table.Row, fcnt uint32) (open uint64) {
	w := v.at(r)
	open = uint64(max(w.preludeBelow(), fcnt) - fcnt)
	count := func(word uint64, first uint32) { open += uint64(bits.OnesCount64(word >> (max(fcnt, first) - first))) }
	for at := range v.gaps.Find(uint64(r)) {
		g := gap(v.gaps.At(at))
		count(le.Uint64(g[16:]), g.first())
		count(le.Uint64(g[24:]), g.first()+64)
		open += uint64(min(g.tail(), g.end()-min(fcnt, g.end())))
	}
	first := ringFloor(w.Next()) / blockCounters
	for block := first; v.holes.has(r) && block < first+ringBlocks; block++ {
		count(le.Uint64(ring(v.holes.At(r)).word(block)), block*blockCounters)
	}
	span := w.Next() - min(max(fcnt, w.bottom()), w.Next())
	lo, hi := w.Window()
	return open + uint64(bits.OnesCount64(^lo&(1<<span-1))+bits.OnesCount64(^hi&(1<<(max(span, 64)-64)-1)))
}
