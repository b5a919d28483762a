package search

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

// A weak interferer spoils some symbols all along a frame, and so often hits the address and both fingerprints.
// Such a copy is looked up once more, with every value of each symbol under a fingerprint.
// The leaders also compare it with the meters at each address that is one wrong symbol away. See journal/damaged-addresses.md.

// One such look-up takes about 25 µs, and a comparison twice that. A worker makes one in nearEvery at most, and may save up for nearBurst.
const nearEvery, nearBurst = 2 * time.Millisecond, 200 * time.Millisecond

// seekNear does that for a copy which is not a stray, if there is CPU to spare.
func (w *Worker) seekNear(c *Copy) {
	if now := w.now(); c.Request != nil && w.nearAt <= now && w.calm() && w.cfg.Predicts() {
		stray := w.stray(c)
		stray.Near, w.nearAt = true, max(w.nearAt, now-nearBurst)+nearEvery
		if w.cfg.Seek(stray); w.earlyTags.has(c) { // whom that has found may be a stranger
			w.nearAt += nearEvery
			w.askNeighbours(c)
		}
	}
}

// earlyTags says whether the search has met standard frames, and others, whose tags come early. No others survive so much damage.
type earlyTags struct{ standard, full atomic.Bool }

func (e *earlyTags) has(c *Copy) bool {
	return c.plain && e.standard.Load() || !c.plain && e.full.Load()
}

func note(met *atomic.Bool) {
	if !met.Load() { // all workers share it
		met.Store(true)
	}
}

func (w *Worker) askNeighbours(c *Copy) {
	byShard, shards := map[int][]uint32{}, w.cfg.Shards()
	for addr := range neighbours(c.addr, c.plain, int(c.Report.SF())) {
		number := shards.OfAddr(addr)
		byShard[number] = append(byShard[number], uint32(addr))
	}
	for _, number := range slices.Sorted(maps.Keys(byShard)) {
		stray := w.stray(c)
		stray.Sender, stray.Neighbours = byShard[number][0], byShard[number]
		w.cfg.Refer(stray)
	}
}

// neighbours yields the addresses that differ from one in a single symbol. In a full frame those are 36 at SF10, and 316 at SF7.
func neighbours(shown frame.NwkAddr, standard bool, sf int) iter.Seq[frame.NwkAddr] {
	const addrBits, afterMHDR = 32 - frame.PrefixBits, 8
	const inHeader = 4 // symbols of the radio's first block, which has a stronger code
	return func(yield func(frame.NwkAddr) bool) {
		if sf < frame.MinSF || sf > frame.MaxSF {
			return
		}
		var symbols [addrBits]frame.NwkAddr // the bits of each
		for bit := range addrBits {
			at := bit
			if standard {
				at += afterMHDR
			}
			symbols[frame.SymbolOf(at, sf)] |= 1 << bit
		}
		for _, symbol := range symbols[inHeader:] {
			for flips := symbol; flips != 0; flips = (flips - 1) & symbol {
				if !yield(shown ^ flips) {
					return
				}
			}
		}
	}
}

// addressesNear is Addresses for such a copy. So many queries find some strangers, so it takes only addresses like the one that is shown.
func addressesNear(index *predict.Index, lengths frame.Lengths, styles arrivals.Styles, r record.Report) []frame.NwkAddr {
	mostFlips := 8 // which one stranger in 19 is within
	data, sf := r.Frame(), int(r.SF())
	if sf < frame.MinSF || sf > frame.MaxSF {
		return nil
	}
	var space [frame.MaxReadingLen]byte
	layout := frame.Default().Layout(frame.Plain)
	cipher := func(n int) []byte { return trellis.Cipher(data, n) }
	symbolOf := func(n, bit int) int { return frame.SymbolOf(8*(len(data)-record.MICBytes-n)+bit, sf) }
	if r.CRC() == api.RadioCRC_RADIO_CRC_ABSENT {
		if layout, _ = lengths.Layouts(len(data)); layout == nil {
			return nil
		}
		mostFlips = 6 // one in 137: such a frame shows no counter, so a stranger can mislead its search
		var early *frame.Layout
		cipher = func(n int) []byte {
			if !frame.Carries(len(data), n) {
				return nil
			}
			if early = frame.FullLayout(len(data), n, 0).InVersion(frame.EarlyVersion); !styles.Has(early) {
				return nil
			}
			return early.AppendCipher(space[:0], data)
		}
		symbolOf = func(_, bit int) int { return frame.SymbolOf(early.ReadingBit(bit), sf) }
	}
	shown := layout.NwkAddr(data)
	queries := index.QueriesNear(make([]predict.Query, 0, 512), cipher, symbolOf, shown)
	var found []frame.NwkAddr
	for some := range slices.Chunk(queries, 32) {
		index.Warm(some)
		found = index.Senders(found, some)
	}
	return slices.DeleteFunc(found, func(addr frame.NwkAddr) bool { return bits.OnesCount32(uint32(addr^shown)) > mostFlips })
}
