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
//
// Only the MIC covers FCtrl, so the tag does too if the application knows what its stack will put there.
// Without that, nothing could show which flags a frame had that has lost its MIC.

import (
	"crypto/subtle"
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
type FleetKey struct {
	Key
	// Former is the one that it replaces, or nil. It may have been stolen, so it proves no repair.
	Former *FleetKey
}

// FCtrl is what an application knows of that byte of its next uplink: the flags of a frame with no FOpts, or else UnknownFCtrl.
type FCtrl byte

// UnknownFCtrl is also for a frame with FOpts.
const UnknownFCtrl FCtrl = ctrlFOptsLen

// KnownFCtrl returns what an application that can ask its stack knows of u.
func (u *Uplink) KnownFCtrl() FCtrl {
	if len(u.FOpts) > 0 {
		return UnknownFCtrl
	}
	return FCtrl(u.ctrl())
}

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

// Tag returns that of a reading, which must not be empty. Of the header, it covers the port and whether the uplink is confirmed.
func (k *TagKey) Tag(h Header, ctrl FCtrl, reading []byte) [PayloadTagLen]byte {
	mac := cmac(&k.Key, block{payloadTagBlock, flag(h.Confirmed, 1), h.Port, byte(ctrl)}, reading)
	return [PayloadTagLen]byte(mac[:])
}

// AppendPayload appends what an application hands to its stack for a reading.
func (k *TagKey) AppendPayload(dst []byte, h Header, ctrl FCtrl, reading []byte) []byte {
	tag := k.Tag(h, ctrl, reading)
	return append(append(dst, tag[:]...), reading...)
}

func (k *TagKey) begins(payload []byte, h Header, ctrl FCtrl) bool {
	if len(payload) <= PayloadTagLen {
		return false
	}
	tag := k.Tag(h, ctrl, payload[PayloadTagLen:])
	return subtle.ConstantTimeCompare(tag[:], payload[:PayloadTagLen]) == 1
}

// HasTag reports whether a decrypted uplink's payload begins with the tag for its header.
func (k *TagKey) HasTag(u *Uplink) bool {
	return k.begins(u.Payload, u.Header, u.KnownFCtrl()) || k.begins(u.Payload, u.Header, UnknownFCtrl)
}

// HasAnyTag reports whether a payload begins with a tag for any header on its port, under this key or a former one. It tries 34 for each.
func (k *FleetKey) HasAnyTag(meter EUI64, port uint8, payload []byte) bool {
	for ; k != nil; k = k.Former {
		key := k.TagKey(meter)
		for _, h := range [...]Header{{Port: port}, {Port: port, Confirmed: true}} {
			for flags := range FCtrl(16) {
				if key.begins(payload, h, flags<<4) {
					return true
				}
			}
			if key.begins(payload, h, UnknownFCtrl) {
				return true
			}
		}
	}
	return false
}

// PayloadTagLen returns how many bytes of a profile's payload come before the reading.
func (p Profile) PayloadTagLen() int { return int(flag(p == Conformant, PayloadTagLen)) }

// ForReadings has the stream begin where a profile's reading does.
func (k *KeyStream) ForReadings(p Profile) *KeyStream {
	k.skip = uint8(p.PayloadTagLen())
	return k
}
