package pilot

import (
	"encoding/binary"
	"iter"
	"slices"

	"fernmoor.example/reweave/internal/core/repair"
)

// A wordIndex finds readings by a few bytes that one of their damaged copies has.
type wordIndex map[word][]*reading

// A word is a frame's length with its address and counter, with its address alone, or with three later bytes and their place.
type word uint64

// mostAlike bounds the readings under one word.
const mostAlike = 16

// headerOf is all that matches a short frame, or one that is mostly damage.
func headerOf(data []byte) word {
	addr, counter := binary.LittleEndian.Uint32(data[1:]), binary.LittleEndian.Uint16(data[6:])
	return word(len(data))<<56 | word(counter)<<32 | word(addr)
}

func addressOf(data []byte) word {
	const place = 1
	return word(len(data))<<56 | place<<48 | word(binary.LittleEndian.Uint32(data[place:]))
}

// nextCounter reports whether two frames with one address may be successive ones, which a damaged counter seldom makes them seem.
func nextCounter(a, b []byte) bool {
	const few = 16
	return binary.LittleEndian.Uint16(a[6:])-binary.LittleEndian.Uint16(b[6:])+few <= 2*few
}

func wordsOf(data []byte) iter.Seq[word] {
	const header, wordBytes = 9, 3
	return func(yield func(word) bool) {
		more := yield(headerOf(data)) && yield(addressOf(data))
		for at := header; more && at+wordBytes <= len(data); at += wordBytes {
			more = yield(word(len(data))<<56 | word(at)<<48 | word(binary.LittleEndian.Uint32(data[at-1:])>>8))
		}
	}
}

func (x wordIndex) add(data []byte, r *reading) {
	for w := range wordsOf(data) {
		if len(x[w]) < mostAlike && !slices.Contains(x[w], r) {
			x[w] = append(x[w], r)
		}
	}
}

// find returns a reading that has a copy of a frame, which was heard as given. One shared word
// is enough for copies that were on the air together, however much else is damaged.
func (x wordIndex) find(data []byte, as heard) *reading {
	for w := range wordsOf(data) {
		alike := func(h heard) bool {
			return headerOf(h.damaged) == headerOf(data) || repair.Similar(h.damaged, data) ||
				h.onAirWith(as) && (w != addressOf(data) || !nextCounter(h.damaged, data))
		}
		for _, r := range x[w] {
			if slices.ContainsFunc(r.copies, alike) {
				return r
			}
		}
	}
	return nil
}
