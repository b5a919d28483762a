package shard

import (
	"bytes"
	"hash/crc32"
)

// phrases is a ring of the byte strings that the log has spelled out lately, so that
// it can name one by its place. Each lies after its length (1), at a multiple of phraseAlign.
//
// A phrase in the log is | its place over phraseAlign, plus one (2) |, or | 0 (2) | length (1) | bytes |.
type phrases struct {
	ring []byte // grows to size
	size int
	end  int
}

const (
	phraseAlign = 4
	// mostPhraseBytes is the largest ring whose places can be named.
	mostPhraseBytes = (1<<16 - 1) * phraseAlign
)

// at returns what a name stands for now, which is nil if that lies outside the ring.
func (p *phrases) at(name uint16) []byte {
	at := (int(name) - 1) * phraseAlign
	if at < 0 || at >= len(p.ring) || at+1+int(p.ring[at]) > len(p.ring) {
		return nil
	}
	return p.ring[at+1:][:p.ring[at]]
}

func (p *phrases) add(phrase []byte) (name uint16) {
	size := (len(phrase) + phraseAlign) &^ (phraseAlign - 1)
	if p.end+size > p.size {
		p.end = 0
	}
	if short := p.end + size - len(p.ring); short > 0 {
		p.ring = append(p.ring, zeros[:short]...)
	}
	appendSmall(p.ring[:p.end], phrase)
	p.end += size
	return uint16((p.end-size)/phraseAlign + 1)
}

// read returns the next phrase, which is valid until the next call.
func (p *phrases) read(c *cursor) []byte {
	name := le.Uint16(c.take(2))
	if name == 0 {
		phrase := c.small()
		p.add(phrase)
		return phrase
	}
	phrase := p.at(name)
	c.short = c.short || phrase == nil
	return phrase
}

func (p *phrases) appendImage(head []byte) []byte {
	return appendLarge(le.AppendUint32(head, uint32(p.end)), p.ring)
}

func (p *phrases) readImage(c *cursor) {
	end := c.u32()
	p.ring = bytes.Clone(c.large())
	p.end = int(min(end, uint32(len(p.ring))))
}

// phraseWriter keeps its ring as the readers' will be.
type phraseWriter struct {
	phrases
	// names are guesses by a phrase's hash. The ring itself says whether one is still right.
	names []uint16
}

func (p *phrases) newWriter() phraseWriter {
	return phraseWriter{phrases{bytes.Clone(p.ring), p.size, p.end}, make([]uint16, 1<<15)}
}

func (w *phraseWriter) append(dst, phrase []byte) []byte {
	// A guess has two cells, so that two phrases in steady use seldom evict each other.
	cells := w.names[crc32.Checksum(phrase, castagnoli)&uint32(len(w.names)-2):][:2]
	for _, name := range cells {
		if found := w.at(name); found != nil && bytes.Equal(found, phrase) {
			return le.AppendUint16(dst, name)
		}
	}
	cells[0], cells[1] = w.add(phrase), cells[0]
	return appendSmall(append(dst, 0, 0), phrase)
}
