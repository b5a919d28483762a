package audit

import "hash/maphash"

var seed = maphash.MakeSeed()

// sumBits lets a test make fingerprints collide.
var sumBits = ^uint64(0)

func sum(b []byte) uint64 { return maphash.Bytes(seed, b) & sumBits }

// mix hashes a short list of numbers.
func mix(values ...uint64) uint64 {
	var h uint64
	for _, v := range values {
		h = maphash.Comparable(seed, h^v)
	}
	return h
}
