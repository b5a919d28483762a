package entry

import (
	"bytes"
	"math/bits"

	"fernmoor.example/reweave/internal/shard/codec"
)

// phrases is a ring of the byte strings that the log has spelled out lately, so that
// it can name one by its place. Each lies after its length (1), at a multiple of phraseAlign.
//
// An entry has where the ring ends (4), the names of its phrases (2 each), and those
// that it spells out, each after its length (1). Both lists follow their size (4). A name is
// a place over phraseAlign, plus one, or else 0 for the next that is spelled out.
type phrases struct {
	ring   []byte // grows to size
	size   int
	end    int
	usual  int // bytes of a phrase
	warmed byte
}

const (
	phraseAlign = 4
	// mostPhraseBytes is the largest ring whose places can be named.
	mostPhraseBytes = (1<<16 - 1) * phraseAlign
)

// phraseAt returns nil for one that lies outside data.
func phraseAt(data []byte, at int) []byte {
	if at < 0 || at >= len(data) || at+1+int(data[at]) > len(data) {
		return nil
	}
	return data[at+1:][:data[at]]
}

// named returns what a name stands for now.
func (p *phrases) named(name uint16) []byte { return phraseAt(p.ring, (int(name)-1)*phraseAlign) }

func (p *phrases) add(phrase []byte) (name uint16) {
	size := (len(phrase) + phraseAlign) &^ (phraseAlign - 1)
	if p.end+size > p.size {
		p.end = 0
	}
	if short := p.end + size - len(p.ring); short > 0 {
		p.ring = append(p.ring, codec.Zeros(short)...)
	}
	codec.AppendSmall(p.ring[:p.end], phrase)
	p.end += size
	return uint16((p.end-size)/phraseAlign + 1)
}

func (p *phrases) appendImage(head []byte) []byte {
	return codec.AppendLarge(le.AppendUint32(head, uint32(p.end)), p.ring)
}

func (p *phrases) readImage(c *codec.Cursor) {
	end := c.U32()
	p.ring = bytes.Clone(c.Large())
	p.end = int(min(end, uint32(len(p.ring))))
}

// warm reads the places that some names stand for, as package table does. One by
// one, their cache misses were most of the cost of writing and reading.
func (p *phrases) warm(names []byte) {
	var sum byte
	ring, last := p.ring, len(p.ring)-1-p.usual
	for ; len(names) >= 2 && last >= 0; names = names[2:] {
		at := min(int(le.Uint16(names)-1)*phraseAlign, last) // with no branch for 0, which no processor could foresee
		sum += ring[at] + ring[at+p.usual]
	}
	p.warmed += sum
}

// phraseReader reads one entry's phrases.
type phraseReader struct {
	*phrases
	names, spelled []byte
	namesAt, at    int
	warmedTo       int // in names
	failed         bool
}

func (p *phrases) newReader(c *codec.Cursor) phraseReader {
	end := c.U32()
	return phraseReader{phrases: p, names: c.Large(), spelled: c.Large(), failed: int64(end) != int64(p.end)}
}

// warmNext warms the next few phrases. Those of a whole entry would have left the cache again before their turn.
func (r *phraseReader) warmNext(count int) {
	if end := min(r.namesAt+2*count, len(r.names)); end > r.warmedTo {
		r.warm(r.names[r.warmedTo:end])
		r.warmedTo = end
	}
}

// next returns a phrase that is valid until the next call.
func (r *phraseReader) next() []byte {
	if r.namesAt+2 > len(r.names) {
		r.failed = true
		return nil
	}
	name := le.Uint16(r.names[r.namesAt:])
	r.namesAt += 2
	phrase := r.named(name)
	if name == 0 {
		phrase = phraseAt(r.spelled, r.at)
		r.at += 1 + len(phrase)
		r.add(phrase)
	}
	r.failed = r.failed || phrase == nil
	return phrase
}

// phraseWriter keeps its ring as the readers' will be.
type phraseWriter struct {
	phrases
	// guesses are names by a phrase's hash. The ring itself says whether one is still right.
	// They come in pairs, so that two phrases in steady use seldom evict each other.
	guesses [][2]guess

	// The entry's phrases so far, each after its length, and their hashes.
	text    []byte
	hashes  []uint32
	guessed []byte // scratch
}

// guess has more bits of the hash, which spare a new phrase a visit to the ring.
type guess struct{ name, check uint16 }

func (p *phrases) newWriter() phraseWriter {
	w := phraseWriter{phrases: *p, guesses: make([][2]guess, 1<<bits.Len(uint(p.size/16)))}
	w.ring = bytes.Clone(p.ring)
	return w
}

// put adds a phrase to the entry.
func (w *phraseWriter) put(phrase []byte) {
	var hash uint64
	if len(phrase) >= 8 { // both ends of each kind tell it from others
		hash = codec.Mix(le.Uint64(phrase) + le.Uint64(phrase[len(phrase)-8:])<<1)
	} else {
		hash = codec.Mix(codec.Join(phrase...))
	}
	w.text, w.hashes = codec.AppendSmall(w.text, phrase), append(w.hashes, uint32(hash>>32))
}

// guess returns a hash's pair, and the name that the hash had last, or 0.
func (w *phraseWriter) guess(hash uint32) (pair *[2]guess, name uint16) {
	pair = &w.guesses[int(hash)&(len(w.guesses)-1)]
	if pair[1].check == uint16(hash>>16) {
		name = pair[1].name
	}
	if pair[0].check == uint16(hash>>16) {
		name = pair[0].name
	}
	return pair, name
}

// appendPhrases ends the entry.
func (w *phraseWriter) appendPhrases(dst []byte) []byte {
	var sum uint16
	for _, hash := range w.hashes { // so that their cache misses overlap
		sum += w.guesses[int(hash)&(len(w.guesses)-1)][0].name
	}
	w.warmed += byte(sum)
	guessed := w.guessed[:0]
	for _, hash := range w.hashes {
		_, name := w.guess(hash)
		guessed = le.AppendUint16(guessed, name)
	}
	w.warm(guessed)
	dst = codec.AppendLarge(le.AppendUint32(dst, uint32(w.end)), guessed)
	names := len(dst) - len(guessed)
	dst = append(dst, 0, 0, 0, 0)
	spelled, text := len(dst), w.text
	for i, hash := range w.hashes {
		phrase := phraseAt(text, 0)
		text = text[1+len(phrase):]
		pair, name := w.guess(hash) // which an earlier phrase of this entry may have changed
		latest := guess{name, uint16(hash >> 16)}
		if !w.standsFor(name, phrase) {
			name, latest.name, dst = 0, w.add(phrase), codec.AppendSmall(dst, phrase)
		}
		if pair[0].check != latest.check {
			pair[1] = pair[0]
		}
		pair[0] = latest
		le.PutUint16(dst[names+2*i:], name)
	}
	le.PutUint32(dst[spelled-4:], uint32(len(dst)-spelled))
	w.text, w.hashes, w.guessed = w.text[:0], w.hashes[:0], guessed
	return dst
}

func (p *phrases) standsFor(name uint16, phrase []byte) bool {
	found := p.named(name)
	return found != nil && bytes.Equal(found, phrase)
}
