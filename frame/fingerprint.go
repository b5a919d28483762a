package frame

import (
	"bytes"
	"encoding/hex"
	"errors"
)

// Fingerprint tells keys apart, and does not reveal them. It is the first three bytes of
// the key's AES encryption of sixteen bytes of 0x01, which is no block of any key stream.
// The more usual block of zeros would show part of CMAC's subkey, in the meters whose two
// session keys are equal. Readings store fingerprints, so the definition is frozen.
type Fingerprint [3]byte

func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(f) {
		return errors.New("a fingerprint must be 6 hex digits")
	}
	*f = Fingerprint(decoded)
	return nil
}

var fingerprintBlock = block(bytes.Repeat([]byte{1}, len(block{})))

// Fingerprint returns the key's fingerprint.
func (k *Key) Fingerprint() Fingerprint {
	if k.IsWithheld() && k.HasFingerprint() {
		return Fingerprint(k[len(withheldMark)+1:])
	}
	var stream KeyStream
	stream.cipher.SetKey((*block)(k))
	return stream.Fingerprint()
}

// Fingerprint returns that of the stream's key, for the price of one more block.
func (k *KeyStream) Fingerprint() Fingerprint {
	b := fingerprintBlock
	k.cipher.Encrypt(&b)
	return Fingerprint(b[:])
}

// tagMask returns what the session's tags are XORed with: from version 2 on, 20 bits of the AppSKey's
// fingerprint, after the MIC. They are never all zero, or the frame would pass for version 1 under any AppSKey.
func (s *Session) tagMask() uint64 {
	if s.Version < 2 {
		return 0
	}
	f := s.AppSKey.Fingerprint()
	return max(1, uint64(f[0])|uint64(f[1])<<8|uint64(f[2]>>4)<<16) << (8 * micLen)
}

// SplitPHYPayload returns the uplink in a standard frame whose whole counter is fcnt. It checks
// no MIC and decrypts nothing: the result points into phy, and its Payload is the ciphertext.
func SplitPHYPayload(phy []byte, fcnt uint32) (u Uplink, ok bool) {
	if !isDataUplink(phy) {
		return Uplink{FCnt: fcnt}, false
	}
	return parseMessage(phy[:len(phy)-micLen], fcnt), true
}
