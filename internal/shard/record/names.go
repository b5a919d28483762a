package record

import (
	"crypto/sha256"
	"encoding/binary"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// OfAddr returns the shard, of n, that holds the sessions at an address.
func OfAddr(addr frame.NwkAddr, n int) int { return codec.Spread(uint64(addr), n) }

// SessionID names a meter's address and network key.
func SessionID(m *api.Meter) uint64 {
	var buf [28]byte
	binary.BigEndian.PutUint64(buf[:], m.DevEui)
	binary.BigEndian.PutUint32(buf[8:], m.DevAddr)
	copy(buf[12:], m.NwkSKey)
	sum := sha256.Sum256(buf[:])
	return binary.BigEndian.Uint64(sum[:])
}

// ShortIDBits leave one for a flag.
const ShortIDBits uint32 = 1<<31 - 1

// ShortID is the part of a session's id that its home shard keeps.
func ShortID(id uint64) uint32 { return uint32(id) & ShortIDBits }

// RefOf returns the reference to a meter's session.
func RefOf(m *api.Meter) *commandpb.SessionRef {
	return &commandpb.SessionRef{DevEui: m.DevEui, DevAddr: m.DevAddr, ShortId: ShortID(SessionID(m))}
}

// Origin names a session, and says where it lies.
type Origin struct {
	EUI, Session uint64
	Addr         frame.DevAddr
}

// OriginOfMeter returns that of a meter's address and keys.
func OriginOfMeter(m *api.Meter) Origin {
	return Origin{m.DevEui, SessionID(m), frame.DevAddr(m.DevAddr)}
}

// APIProfile returns a profile as clients know it.
func APIProfile(p frame.Profile) api.Profile { return api.Profile_PROFILE_PLAIN + api.Profile(p) }
