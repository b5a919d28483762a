package history

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
)

// A Batch gathers changes to an Index, so that their cache misses overlap. It is
// not safe for concurrent use.
type Batch struct {
	index            *Index
	changes          []change
	masks            []*mask // of the insertions
	readings, wanted int     // and the entries that they have use for

	// These are of the meter that is being entered.
	addr     frame.DevAddr
	key      frame.Key
	stream   frame.KeyStream // made for the first of streams
	streamed []uint32        // the counter of each of streams
	streams  [2 * maxProbes][maxLen]byte
	space    viewSpace
	cipher   [maxLen]byte
}

type change struct {
	fingerprint uint64
	addr        frame.NwkAddr
	remove      bool
}

const batchChanges = 96

// NewBatch returns an empty batch.
func (ix *Index) NewBatch() *Batch { return &Batch{index: ix} }

// Enter replaces the entries that a meter's trace gave before a reading was pushed
// with those that it gives after. Either trace may be nil: before, when the index is
// being refilled, and after, when the meter is gone. Fcnt is the reading's counter,
// or any other near the traces'. Entering a trace twice does no harm.
func (b *Batch) Enter(ms *Models, kind Kind, addr frame.DevAddr, key *frame.Key, fcnt uint32, before, after Trace) {
	f := ms.familyOf(kind)
	if f == nil {
		return
	}
	b.addr, b.key = addr, *key
	start := len(b.changes)
	if kind.fits(before) {
		b.probe(f, before, fcnt, nil, true)
	}
	if removals := len(b.changes); kind.fits(after) {
		var leaps []leap
		if before == nil {
			leaps = ms.leapsOf(kind)
		}
		b.wanted += b.probe(f, after, fcnt, leaps, false)
		b.readings++
		// What was expected after next is often what is now expected next.
		inserted := b.changes[removals:]
		kept := slices.DeleteFunc(b.changes[start:removals], func(c change) bool {
			return slices.Contains(inserted, change{c.fingerprint, c.addr, false})
		})
		b.changes = append(b.changes[:start+len(kept)], inserted...)
	}
	b.key, b.stream, b.streamed = frame.Key{}, frame.KeyStream{}, b.streamed[:0]
	if len(b.changes) >= batchChanges {
		b.Flush()
	}
}

// probe adds the changes for one trace, and returns how many entries it has use for.
func (b *Batch) probe(f *family, t Trace, near uint32, leaps []leap, remove bool) int {
	v := unpack(t, b.space[:])
	m := f.layouts[0].model // an odd meter's entries cost less than looking for it
	if len(f.layouts) > 1 {
		m = f.pick(&v)
	}
	if m == nil {
		return 0
	}
	table, last := b.index.table.Load(), near-uint32(t.Gap(near))
	for _, p := range m.probes[:min(len(m.probes), table.probes)] {
		b.add(m, &v, last, p.periods*m.period, p.mask, remove)
	}
	left := leapProbes
	for _, l := range leaps {
		far, masks := m.within(distanceOf(t, l.gap), &v), 1
		if l.share > 2*leaps[len(leaps)-1].share || len(leaps) <= leapProbes/2 {
			masks = 2
		}
		for _, mask := range far.masks[:min(len(far.masks), masks, left)] {
			b.add(far, &v, last, l.gap, mask, remove)
			left--
		}
	}
	return len(m.probes)
}

// add adds the change for the reading that comes some gap after the last.
func (b *Batch) add(m *Model, v *view, last uint32, gap int, mask *mask, remove bool) {
	// A short mask would match too many of a large fleet.
	if mask.count < bits.Len(uint(b.index.table.Load().meters))+4 {
		return
	}
	v.ask(gap, m.period)
	guesses, stream := m.sketches[sketchFor(v.periods)].guesses, b.streamFor(last+uint32(v.gap), v.n)
	for _, at := range mask.bytes {
		b.cipher[at.at] = guesses[at.at].of(v) ^ stream[at.at]
	}
	b.changes = append(b.changes, change{mask.fingerprint(b.cipher[:]), b.addr.NwkAddr(), remove})
	if !remove && !slices.Contains(b.masks, mask) {
		b.masks = append(b.masks, mask)
	}
}

// streamFor returns the first n bytes of the present meter's key stream for a counter.
func (b *Batch) streamFor(fcnt uint32, n int) []byte {
	k := slices.Index(b.streamed, fcnt)
	if k >= 0 {
		return b.streams[k][:n]
	}
	if len(b.streamed) == 0 {
		const anyAppPort = 1
		b.stream = *(&frame.Session{Addr: b.addr, AppSKey: b.key}).KeyStream(anyAppPort)
	}
	stream := b.streams[len(b.streamed)][:n]
	b.streamed = append(b.streamed, fcnt)
	clear(stream)
	b.stream.XOR(stream, fcnt)
	return stream
}

// Flush makes the changes.
func (b *Batch) Flush() {
	if len(b.changes) == 0 && b.readings == 0 {
		return
	}
	t := b.index.table.Load()
	now := b.index.count(t, b.readings)
	t.wanted.Add(int64(b.wanted))
	for _, m := range b.masks {
		b.index.use(t, m, now)
	}
	annex := t.annex.Load()
	for _, c := range b.changes {
		if t.bucket(c.fingerprint).touch(); annex != nil {
			annex.bucket(c.fingerprint).touch()
		}
	}
	for _, c := range b.changes {
		if e := entry(c.fingerprint, c.addr); c.remove {
			if !t.bucket(c.fingerprint).remove(e) && annex != nil {
				annex.bucket(c.fingerprint).remove(e)
			}
		} else if ousted := t.bucket(c.fingerprint).insert(e); ousted != 0 && annex != nil {
			annex.bucket(c.fingerprint).insert(ousted)
		}
	}
	b.changes, b.masks, b.readings, b.wanted = b.changes[:0], b.masks[:0], 0, 0
}
