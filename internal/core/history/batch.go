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
	stream   *frame.KeyStream
	streamed []uint32 // the counter of each of streams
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
		b.probe(f, before, fcnt, true)
	}
	if removals := len(b.changes); kind.fits(after) {
		b.wanted += b.probe(f, after, fcnt, false)
		b.readings++
		// What was expected after next is often what is now expected next.
		inserted := b.changes[removals:]
		kept := slices.DeleteFunc(b.changes[start:removals], func(c change) bool {
			return slices.Contains(inserted, change{c.fingerprint, c.addr, false})
		})
		b.changes = append(b.changes[:start+len(kept)], inserted...)
	}
	b.key, b.stream, b.streamed = frame.Key{}, nil, b.streamed[:0]
	if len(b.changes) >= batchChanges {
		b.Flush()
	}
}

// probe adds the changes for one trace, and returns how many entries it has use for.
func (b *Batch) probe(f *family, t Trace, near uint32, remove bool) int {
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
		// A short mask would match too many of a large fleet.
		if p.mask.count < bits.Len(uint(table.meters))+4 {
			continue
		}
		v.ask(p.periods*m.period, m.period)
		guesses, stream := m.sketches[sketchFor(p.periods)].guesses, b.streamFor(last+uint32(v.gap), v.n)
		for _, at := range p.mask.bytes {
			b.cipher[at.at] = guesses[at.at].of(&v) ^ stream[at.at]
		}
		b.changes = append(b.changes, change{p.mask.fingerprint(b.cipher[:]), b.addr.NwkAddr(), remove})
		if !remove && !slices.Contains(b.masks, p.mask) {
			b.masks = append(b.masks, p.mask)
		}
	}
	return len(m.probes)
}

// streamFor returns the first n bytes of the present meter's key stream for a counter.
func (b *Batch) streamFor(fcnt uint32, n int) []byte {
	k := slices.Index(b.streamed, fcnt)
	if k >= 0 {
		return b.streams[k][:n]
	}
	if b.stream == nil {
		b.stream = keyStream(b.addr, &b.key)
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
	for _, c := range b.changes {
		t.bucket(c.fingerprint).touch()
	}
	for _, c := range b.changes {
		if e := entry(c.fingerprint, c.addr); c.remove {
			t.bucket(c.fingerprint).remove(e)
		} else {
			t.bucket(c.fingerprint).insert(e)
		}
	}
	b.changes, b.masks, b.readings, b.wanted = b.changes[:0], b.masks[:0], 0, 0
}

func keyStream(addr frame.DevAddr, appKey *frame.Key) *frame.KeyStream {
	const anyAppPort = 1
	return (&frame.Session{Addr: addr, AppSKey: *appKey}).KeyStream(anyAppPort)
}
