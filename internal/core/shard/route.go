package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// mix is SplitMix64's finaliser. It decides where stored data lies, so it is
// part of the disk format.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Spread maps a key evenly onto 0 to n-1.
func Spread[N int | int64](key uint64, n N) N {
	index, _ := bits.Mul64(mix(key), uint64(n))
	return N(index)
}

// OfAddr returns the shard, of n, that holds the sessions at an address.
func OfAddr(addr frame.NwkAddr, n int) int { return Spread(uint64(addr), n) }

// Home returns the shard, of n, that lists a meter's sessions.
func Home(eui uint64, n int) int { return Spread(eui, n) }

// SessionID names a meter's address and network key.
func SessionID(m *api.Meter) uint64 {
	var buf [28]byte
	binary.BigEndian.PutUint64(buf[:], m.DevEui)
	binary.BigEndian.PutUint32(buf[8:], m.DevAddr)
	copy(buf[12:], m.NwkSKey)
	sum := sha256.Sum256(buf[:])
	return binary.BigEndian.Uint64(sum[:])
}

// ShortID is the part of a session's id that its home shard keeps.
func ShortID(id uint64) uint32 { return uint32(id) &^ struckBit }
