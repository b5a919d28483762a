package history

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
)

// A Batch gathers changes to an Index, so that their cache misses overlap. It is
// not safe for concurrent use.
type Batch struct {
	index    *Index
	changes  []change
	masks    []*mask // of the insertions
	readings int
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
	// A short mask would match too many of a large fleet.
	leastBits := bits.Len(uint(b.index.table.Load().meters)) + 4
	var stream *frame.KeyStream
	for side, t := range [...]Trace{before, after} {
		if !kind.fits(t) {
			continue
		}
		v := unpack(t, b.space[:])
		m := f.layouts[0].model // an odd meter's entries cost less than looking for it
		if len(f.layouts) > 1 {
			m = f.pick(&v)
		}
		if m == nil || len(m.masks) == 0 {
			continue
		}
		if stream == nil {
			stream = keyStream(addr, key)
		}
		last := fcnt - uint32(t.Gap(fcnt))
		// The next reading gets both masks, and the one after it the better.
		for k, masks := range [...][]*mask{m.masks, m.masks[:1]} {
			gap := (k + 1) * m.period
			v.ask(gap, m.period)
			cipher := b.cipher[:kind.Len]
			for _, mask := range masks {
				for _, at := range mask.bytes {
					cipher[at.at] = m.sketches[k].guesses[at.at].of(&v)
				}
			}
			stream.XOR(cipher, last+uint32(gap))
			for _, mask := range masks {
				if mask.count >= leastBits {
					b.add(mask, change{mask.fingerprint(cipher), addr.NwkAddr(), side == 0})
				}
			}
		}
	}
	b.readings++
	if len(b.changes) >= batchChanges {
		b.Flush()
	}
}

func (b *Batch) add(m *mask, c change) {
	if !c.remove {
		if !slices.Contains(b.masks, m) {
			b.masks = append(b.masks, m)
		}
		// What was expected after next is often what is now expected next.
		if n := len(b.changes) - 1; n >= 0 && b.changes[n] == (change{c.fingerprint, c.addr, true}) {
			b.changes = b.changes[:n]
		}
	}
	b.changes = append(b.changes, c)
}

// Flush makes the changes.
func (b *Batch) Flush() {
	if b.readings == 0 {
		return
	}
	t := b.index.table.Load()
	now := b.index.count(t, b.readings)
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
	b.changes, b.masks, b.readings = b.changes[:0], b.masks[:0], 0
}

func keyStream(addr frame.DevAddr, appKey *frame.Key) *frame.KeyStream {
	const anyAppPort = 1
	return (&frame.Session{Addr: addr, AppSKey: *appKey}).KeyStream(anyAppPort)
}
