package frame

// A conformant frame is a plain one, whose application has put a tag of its own before the reading:
//
//	payload:  tag 8 | reading
//
// An unmodified stack encrypts that, and adds its header and MIC. The tag comes first because a collision
// spoils a frame from some point to its end, and takes the MIC.
//
// A stack need not show its application the session keys or the counter, so the tag covers neither, and has
// a key of its own. The stack's encryption binds it to both: under another key or counter it decrypts to noise.

import (
	"encoding/binary"

	"fernmoor.example/reweave/internal/base/aes128"
)

const (
	// PayloadTagLen is how many bytes a conformant frame adds to a reading.
	PayloadTagLen = 8

	// These begin the blocks that make a tag and a tag key. LoRaWAN's own begin with 0x01 and 0x49.
	payloadTagBlock, tagKeyBlock = 0x52, 0x4b
)

// FleetKey is the key from which all meters' tag keys derive. No meter has it.
type FleetKey struct{ Key }

// TagKey is the key of one meter's payload tags. It lasts for the meter's life, through all its sessions.
type TagKey struct{ Key }

// TagKey returns a meter's.
func (k *FleetKey) TagKey(meter EUI64) TagKey {
	var c aes128.Cipher
	b := block{tagKeyBlock}
	binary.BigEndian.PutUint64(b[8:], uint64(meter))
	c.SetKey((*block)(&k.Key))
	c.Encrypt(&b)
	return TagKey{Key(b)}
}

// AppendPayload appends what an application hands to its stack for a reading, which must not be empty.
// Of the header, the tag covers the port and whether the uplink is confirmed.
func (k *TagKey) AppendPayload(dst []byte, h Header, reading []byte) []byte {
	mac := cmac(&k.Key, block{payloadTagBlock, flag(h.Confirmed, 1), h.Port}, reading)
	return append(append(dst, mac[:PayloadTagLen]...), reading...)
}

// PayloadTagLen returns how many bytes of a profile's payload come before the reading.
func (p Profile) PayloadTagLen() int { return int(flag(p == Conformant, PayloadTagLen)) }

// ForReadings has the stream begin where a profile's reading does.
func (k *KeyStream) ForReadings(p Profile) *KeyStream {
	k.skip = uint8(p.PayloadTagLen())
	return k
}
