package search

import (
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

// A weak interferer spoils some symbols all along a frame, and so often hits the address and both fingerprints.
// Such a copy is looked up once more, with every value of each symbol under a fingerprint. See journal/damaged-addresses.md.

// One such look-up takes about 25 µs. A worker makes one in nearEvery at most, and may save up for nearBurst.
const nearEvery, nearBurst = 2 * time.Millisecond, 200 * time.Millisecond

// seekNear does that for a copy which is not a stray, if there is CPU to spare.
func (w *Worker) seekNear(c *Copy) {
	if now := w.now(); c.Request != nil && w.nearAt <= now && w.calm() && w.cfg.Predicts() {
		stray := w.stray(c)
		stray.Near, w.nearAt = true, max(w.nearAt, now-nearBurst)+nearEvery
		w.cfg.Seek(stray)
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
