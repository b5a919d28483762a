package kept

import (
	"math/bits"

	"fernmoor.example/reweave/internal/shard/record"
)

// Bytes returns about the size of the feed from Floor on. Sizes are known only by stretches, so the
// first counts by its share of frames. No entry's effect depends on that estimate.
func (v *View) Bytes() uint64 {
	if len(v.stretches) == 0 {
		return 0
	}
	first, end := v.stretches[0], v.appended
	if len(v.stretches) > 1 {
		end = v.stretches[1].appended
	}
	return v.stretchBytes() - shareOf(end-first.appended, v.first-first.offset, v.endOf(0)-first.offset)
}

// BytesOf returns about one station's part of Bytes.
func (v *View) BytesOf(station uint64) uint64 {
	return shareOf(v.byStation[station], v.Bytes(), v.stretchBytes())
}

// SizeOf returns what a frame adds to Bytes, beside its sources.
func SizeOf(r record.Report) uint64 {
	const lengthAndAddress = 2 + 4
	return lengthAndAddress + uint64(len(r))
}

// stretchBytes returns the size of the feed from the start of the first stretch on.
func (v *View) stretchBytes() uint64 {
	if len(v.stretches) == 0 {
		return 0
	}
	return v.appended - v.stretches[0].appended
}

// shareOf returns bytes × part ÷ whole, and no more than bytes.
func shareOf(bytes, part, whole uint64) uint64 {
	if part >= whole {
		return bytes
	}
	hi, lo := bits.Mul64(bytes, part)
	share, _ := bits.Div64(hi, lo, whole)
	return share
}
