package frame

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
)

// DevAddr is a meter's 32-bit LoRaWAN address. Several meters may share one.
type DevAddr uint32

// NwkAddr is the low 25 bits of a DevAddr, below the network's prefix. It is
// the part of the address that a damaged frame still shows, so routing and
// grouping use it rather than the whole address.
type NwkAddr uint32

const (
	nwkAddrBits = 25
	// PrefixBits is the number of address bits above the NwkAddr.
	PrefixBits = 32 - nwkAddrBits
)

// NwkAddr returns the address without its prefix.
func (a DevAddr) NwkAddr() NwkAddr { return NwkAddr(a & (1<<nwkAddrBits - 1)) }

// Prefix returns the address's top PrefixBits.
func (a DevAddr) Prefix() int { return int(a >> nwkAddrBits) }

// WithPrefix returns the whole address.
func (a NwkAddr) WithPrefix(prefix int) DevAddr { return DevAddr(prefix)<<nwkAddrBits | DevAddr(a) }

// ParseDevAddr reads 8 hex digits, most significant first.
func ParseDevAddr(s string) (DevAddr, error) {
	var b [4]byte
	if !decodeHex(b[:], s) {
		return 0, errors.New("an address must be 8 hex digits")
	}
	return DevAddr(binary.BigEndian.Uint32(b[:])), nil
}

func (a DevAddr) String() string { return string(appendHex(make([]byte, 0, 8), uint64(a), 4)) }

// MarshalText implements encoding.TextMarshaler.
func (a DevAddr) MarshalText() ([]byte, error) { return appendHex(nil, uint64(a), 4), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *DevAddr) UnmarshalText(text []byte) (err error) {
	*a, err = ParseDevAddr(string(text))
	return err
}

// EUI64 identifies a meter or a gateway for life.
type EUI64 uint64

// ParseEUI64 reads 16 hex digits, most significant first.
func ParseEUI64(s string) (EUI64, error) {
	var b [8]byte
	if !decodeHex(b[:], s) {
		return 0, errors.New("an EUI must be 16 hex digits")
	}
	return EUI64(binary.BigEndian.Uint64(b[:])), nil
}

func (e EUI64) String() string { return string(appendHex(make([]byte, 0, 16), uint64(e), 8)) }

// MarshalText implements encoding.TextMarshaler.
func (e EUI64) MarshalText() ([]byte, error) { return appendHex(nil, uint64(e), 8), nil }

// appendHex takes a number's lowest bytes. A forwarder writes five such names for each reading, so fmt is too slow.
func appendHex(dst []byte, number uint64, bytes int) []byte {
	var all [8]byte
	binary.BigEndian.PutUint64(all[:], number)
	return hex.AppendEncode(dst, all[8-bytes:])
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *EUI64) UnmarshalText(text []byte) (err error) {
	*e, err = ParseEUI64(string(text))
	return err
}

// Key is an AES-128 session key. Printing or marshalling one gives a
// placeholder; code that needs the bytes slices it.
type Key [16]byte

const hiddenKey = "[key]"

// ParseKey reads 32 hex digits.
func ParseKey(s string) (Key, error) {
	var k Key
	if !decodeHex(k[:], s) {
		return Key{}, errors.New("a key must be 32 hex digits")
	}
	return k, nil
}

func (Key) String() string { return hiddenKey }

// Format hides the key from every fmt verb, %x and %d included.
func (Key) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, hiddenKey) }

// MarshalText hides the key from JSON and structured logs.
func (Key) MarshalText() ([]byte, error) { return []byte(hiddenKey), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}

var hexSeparators = strings.NewReplacer(" ", "", ":", "", "-", "")

// decodeHex fills dst from s, which may have separators between its digits as
// labels and consoles print them. Callers never quote s in an error: a key in
// the wrong column would reach the logs.
func decodeHex(dst []byte, s string) bool {
	if len(s) != 2*len(dst) {
		s = hexSeparators.Replace(s)
	}
	if len(s) != 2*len(dst) {
		return false
	}
	_, err := hex.Decode(dst, []byte(s))
	return err == nil
}
