package pilot

import (
	"encoding/binary"
	"iter"
	"slices"

	"fernmoor.example/reweave/internal/repair"
)

// A wordIndex finds readings by a few bytes that one of their damaged copies has.
type wordIndex map[word][]*reading

// A word is a frame's length with its address and counter, with its address alone, or with three later bytes and their place.
type word uint64

// header is the bytes before a reading.
const header = 9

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

// sharePayload reports whether two frames of one length have more equal bytes after their headers than
// chance gives. Two readings of one meter have the same address, and not that.
func sharePayload(a, b []byte) bool {
	const least = 3
	equal := 0
	for i := header; i < len(a); i++ {
		if a[i] == b[i] {
			equal++
		}
	}
	return equal >= least
}

// faint is the margin, in dB, below which a copy may have nothing left but its address.
const faint = -4

// shareAddress is false for frames whose counters are close, which a damaged counter seldom is.
func shareAddress(a, b []byte) bool {
	const few = 16
	return addressOf(a) == addressOf(b) && binary.LittleEndian.Uint16(a[6:])-binary.LittleEndian.Uint16(b[6:])+few > 2*few
}

func wordsOf(data []byte) iter.Seq[word] {
	const wordBytes = 3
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

// find returns a reading that has a copy of a frame, which was heard as given. A few shared bytes
// are enough for copies that were on the air together, however much else is damaged.
func (x wordIndex) find(data []byte, as heard) *reading {
	alike := func(h heard) bool {
		return headerOf(h.damaged) == headerOf(data) || repair.Similar(h.damaged, data) ||
			h.onAirWith(as) && (sharePayload(h.damaged, data) || min(h.margin(), as.margin()) < faint && shareAddress(h.damaged, data))
	}
	for w := range wordsOf(data) {
		for _, r := range x[w] {
			if slices.ContainsFunc(r.copies, alike) {
				return r
			}
		}
	}
	return nil
}
