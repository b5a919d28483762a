package frame

// A LoRaWAN 1.0.x data uplink, with numbers least significant byte first:
//
//	MHDR 1 | DevAddr 4 | FCtrl 1 | FCnt 2 | FOpts 0-15 | FPort 0-1 | FRMPayload | MIC 4

import (
	"encoding/binary"
	"errors"
	"fmt"

	"fernmoor.example/reweave/internal/base/aes128"
)

const (
	addrAt, ctrlAt, fcntAt, foptsAt = 1, 5, 6, 8

	micLen        = 4
	minPlainSize  = foptsAt + micLen
	plainOverhead = minPlainSize + 1

	unconfirmedUp = 0x40
	confirmedUp   = 0x80
	mhdrReserved  = 0x1c

	ctrlADR, ctrlADRACKReq, ctrlACK, ctrlClassB, ctrlFOptsLen = 0x80, 0x40, 0x20, 0x10, 0x0f
)

// check says why LoRaWAN has no frame for u, if it has none.
func (u *Uplink) check() error {
	switch {
	case len(u.FOpts) > ctrlFOptsLen:
		return fmt.Errorf("FOpts has %d bytes, and at most %d fit", len(u.FOpts), ctrlFOptsLen)
	case u.NoPort && len(u.Payload) > 0:
		return errors.New("a payload needs a port")
	case len(u.FOpts) > 0 && !u.NoPort && u.Header.Port == 0:
		return errors.New("MAC commands go in FOpts or on port 0, and not in both")
	case plainOverhead+len(u.FOpts)+len(u.Payload) > MaxSize:
		return fmt.Errorf("a payload of %d bytes does not fit a frame", len(u.Payload))
	}
	return nil
}

// AppendPHYPayload appends u to dst as a standard LoRaWAN frame.
func AppendPHYPayload(dst []byte, s *Session, u Uplink) ([]byte, error) {
	if err := u.check(); err != nil {
		return dst, err
	}
	start := len(dst)
	dst = appendMessage(dst, s, u)
	mac := messageMAC(s, u.FCnt, dst[start:])
	return append(dst, mac[:micLen]...), nil
}

// appendMessage appends all of u's standard frame but the MIC.
func appendMessage(dst []byte, s *Session, u Uplink) []byte {
	dst = appendHeader(dst, s.Addr, u)
	start := len(dst)
	dst = append(dst, u.Payload...)
	s.KeyStream(u.Header.Port).XOR(dst[start:], u.FCnt)
	return dst
}

// appendHeader appends everything before the payload.
func appendHeader(dst []byte, addr DevAddr, u Uplink) []byte {
	mhdr := byte(unconfirmedUp)
	if u.Header.Confirmed {
		mhdr = confirmedUp
	}
	dst = binary.LittleEndian.AppendUint32(append(dst, mhdr), uint32(addr))
	dst = binary.LittleEndian.AppendUint16(append(dst, u.ctrl()), uint16(u.FCnt))
	dst = append(dst, u.FOpts...)
	if !u.NoPort {
		dst = append(dst, u.Header.Port)
	}
	return dst
}

// ctrl returns LoRaWAN's FCtrl.
func (u *Uplink) ctrl() byte {
	return flag(u.Header.ADR, ctrlADR) | flag(u.ADRACKReq, ctrlADRACKReq) |
		flag(u.Header.ACK, ctrlACK) | flag(u.ClassB, ctrlClassB) | byte(len(u.FOpts))
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// isDataUplink reports whether phy has the shape of a data uplink.
func isDataUplink(phy []byte) bool {
	if len(phy) < minPlainSize || len(phy) > MaxSize {
		return false
	}
	mhdr := phy[0] &^ mhdrReserved
	return (mhdr == unconfirmedUp || mhdr == confirmedUp) &&
		minPlainSize+int(phy[ctrlAt]&ctrlFOptsLen) <= len(phy)
}

// PlainHeaderLen returns how many leading bytes of data would be unencrypted
// header if it were a plain frame, damaged or not.
func PlainHeaderLen(data []byte) int {
	n := foptsAt + 1
	if isDataUplink(data) {
		n += int(data[ctrlAt] & ctrlFOptsLen)
	}
	return n
}

// parseMessage splits a data uplink that has had its MIC cut off. The result
// points into msg, and its payload is still encrypted.
func parseMessage(msg []byte, fcnt uint32) Uplink {
	ctrl := msg[ctrlAt]
	u := Uplink{
		FCnt:      fcnt,
		Header:    Header{Confirmed: msg[0]&confirmedUp != 0, ADR: ctrl&ctrlADR != 0, ACK: ctrl&ctrlACK != 0},
		ADRACKReq: ctrl&ctrlADRACKReq != 0,
		ClassB:    ctrl&ctrlClassB != 0,
	}
	portAt := foptsAt + int(ctrl&ctrlFOptsLen)
	if portAt > foptsAt {
		u.FOpts = msg[foptsAt:portAt]
	}
	u.NoPort = portAt == len(msg)
	if !u.NoPort {
		u.Header.Port, u.Payload = msg[portAt], msg[portAt+1:]
	}
	return u
}

type block = aes128.Block

// uplinkBlock returns the block that LoRaWAN derives both its key stream
// (kind 0x01) and the start of its MIC input (kind 0x49) from.
func uplinkBlock(kind byte, addr DevAddr, fcnt uint32, last byte) (b block) {
	lo, hi := uplinkHalves(kind, addr, fcnt, last)
	binary.LittleEndian.PutUint64(b[:], lo)
	binary.LittleEndian.PutUint64(b[8:], hi)
	return b
}

func uplinkHalves(kind byte, addr DevAddr, fcnt uint32, last byte) (lo, hi uint64) {
	return uint64(kind) | uint64(addr)<<48, uint64(addr)>>16 | uint64(fcnt)<<16 | uint64(last)<<56
}

// KeyStream encrypts and decrypts one session's payloads on one port. It is not safe for concurrent use.
type KeyStream struct {
	cipher aes128.Cipher
	addr   DevAddr
	skip   uint8 // of its first bytes; see ForReadings
}

// RelayPort is where a LoRaWAN relay (TS011) sends the frames that it forwards.
const RelayPort = 226

// UsesNwkSKey reports whether a port's payloads are for the network server, and so are
// encrypted with the network key. They are MAC commands or relayed frames, and never readings.
func UsesNwkSKey(port uint8) bool { return port == 0 || port == RelayPort }

// KeyStream returns the stream for payloads on port.
func (s *Session) KeyStream(port uint8) *KeyStream {
	k := new(KeyStream) // this function is inlined, so it may stay on the caller's stack
	k.Reset(s, port)
	return k
}

// Reset makes k the stream that Session.KeyStream would return.
func (k *KeyStream) Reset(s *Session, port uint8) {
	k.addr, k.skip = s.Addr, 0
	key := &s.AppSKey
	if UsesNwkSKey(port) {
		key = &s.NwkSKey
	}
	k.cipher.SetKey((*block)(key))
}

// XOR encrypts or decrypts, in place, the payload of the uplink with counter fcnt.
func (k *KeyStream) XOR(payload []byte, fcnt uint32) {
	var stream aes128.Stream
	for done, skip := 0, int(k.skip); len(payload) > 0; done, skip = done+len(stream)/len(block{}), 0 {
		lo, hi := uplinkHalves(0x01, k.addr, fcnt, byte(done+1))
		k.cipher.Count(&stream, skip+len(payload), lo, hi)
		payload = xorStart(payload, stream[skip:])
	}
}

// xorStart adds some bytes to the start of data, and returns the rest. For so few bytes, subtle.XORBytes costs more than AES does.
func xorStart(data, with []byte) []byte {
	le := binary.LittleEndian
	for ; len(data) >= 8 && len(with) >= 8; data, with = data[8:], with[8:] {
		le.PutUint64(data, le.Uint64(data)^le.Uint64(with))
	}
	for ; len(data) > 0 && len(with) > 0; data, with = data[1:], with[1:] {
		data[0] ^= with[0]
	}
	return data
}

// messageMAC returns the MAC whose first four bytes are the MIC of msg.
func messageMAC(s *Session, fcnt uint32, msg []byte) block {
	return cmac(&s.NwkSKey, uplinkBlock(0x49, s.Addr, fcnt, byte(len(msg))), msg)
}

// cmac returns the AES-CMAC (RFC 4493) of a first block and msg. It is written out because
// msg is never empty, and a hash.Hash per meter would cost more than the MAC.
func cmac(key *Key, state block, msg []byte) block {
	var c aes128.Cipher
	var subkey, last block
	whole := (len(msg) - 1) &^ 15
	n := copy(last[:], msg[whole:])
	c.SetKey((*block)(key))
	c.Encrypt(&subkey)
	c.Encrypt(&state)
	c.Chain(&state, msg[:whole])
	double(&subkey)
	if n < len(last) {
		last[n] = 0x80
		double(&subkey)
	}
	xorStart(last[:], subkey[:])
	c.Chain(&state, last[:])
	return state
}

// double multiplies b by x in CMAC's field, in constant time.
func double(b *block) {
	hi, lo := binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])
	binary.BigEndian.PutUint64(b[:], hi<<1|lo>>63)
	binary.BigEndian.PutUint64(b[8:], lo<<1^0x87&-(hi>>63))
}
