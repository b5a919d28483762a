// Package seal encrypts the files that hold meters' keys, under a storage key that is kept outside the data directory.
//
// Sealed bytes follow a header (little-endian):
//
//	| magic (7) | version (1) | storage key's id (8) | nonce (16) | CRC-32 of the rest (4) |
//
// They are encrypted with AES-256 in counter mode, under a key that HKDF-SHA-256 derives from the storage
// key and the nonce. That keeps their length and lets a log be read from any place. What must stay true:
//
//  1. A Seal never encrypts two different bytes at one offset. Whatever is written again gets a new one.
//  2. The sealed bytes have a checksum of their own. As with an encrypted disk, the aim is
//     that a stolen copy tells nothing. Whoever can change the files can replace the program too.
//
// Nothing else is stored, so no file's damage can cost more than that file. The journal's
// keys-on-disk.md has the options that lost.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
)

const (
	magic   = "RWVSEAL"
	version = 1

	idAt, nonceAt, crcAt = 8, 16, 32
	// HeaderSize is the length of a Seal's header.
	HeaderSize = 36
)

var le = binary.LittleEndian

var (
	// ErrDamaged reports a header that fails its checksum.
	ErrDamaged = errors.New("the header of the encrypted data is damaged")
	// ErrNoKey reports sound data that none of the storage keys encrypted. The node must stop, and erase nothing.
	ErrNoKey = errors.New("it is encrypted under a storage key that this node's credential lacks: " +
		"put back the credential that the node last ran with, and renew that one with 'reweave credential renew'. " +
		"If it is lost, empty the data directory, and the node fetches its share from the others")
)

// Key is a storage key.
type Key = [32]byte

// KeyID names a storage key. Data in the clear has the id 0.
type KeyID uint64

func derive(key Key, purpose string, size int) []byte {
	derived, err := hkdf.Expand(sha256.New, key[:], purpose, size)
	if err != nil {
		panic(err) // only a size of thousands of bytes fails
	}
	return derived
}

type namedKey struct {
	Key
	id KeyID
}

// Keyring is a node's storage keys. A nil one has none, and leaves data in the clear. It is safe for concurrent use.
type Keyring struct {
	random func() uint64
	keys   atomic.Pointer[[]namedKey]
}

// NewKeyring returns one that seals with the first of the keys, and opens with any.
// random gives the nonces. They must never repeat, and need not be secret.
func NewKeyring(keys []Key, random func() uint64) *Keyring {
	k := &Keyring{random: random}
	k.keys.Store(new([]namedKey))
	k.Use(keys)
	return k
}

// Use makes the first of some keys the one to seal with. The earlier keys still open what they sealed. It is for one goroutine.
func (k *Keyring) Use(keys []Key) {
	var all []namedKey
	for _, key := range keys {
		all = append(all, namedKey{key, KeyID(le.Uint64(derive(key, "reweave storage key id", 8)) | 1)})
	}
	for _, earlier := range *k.keys.Load() {
		if !slices.Contains(all, earlier) {
			all = append(all, earlier)
		}
	}
	k.keys.Store(&all)
}

func (k *Keyring) sealing() *namedKey {
	if k == nil {
		return nil
	}
	if keys := *k.keys.Load(); len(keys) > 0 {
		return &keys[0]
	}
	return nil
}

// Current returns the id of the key that seals new data, or 0 if that stays in the clear.
func (k *Keyring) Current() KeyID {
	if key := k.sealing(); key != nil {
		return key.id
	}
	return 0
}

// Outdated reports whether data under some key, or in the clear, should be written again.
func (k *Keyring) Outdated(id KeyID) bool {
	current := k.Current()
	return current != 0 && current != id
}

// A Seal encrypts one stretch of bytes. A nil one leaves them in the clear, and has an empty header. It is safe for concurrent use.
type Seal struct {
	header [HeaderSize]byte
	block  cipher.Block
}

// NewSeal returns a seal for new data, or nil if that is to stay in the clear.
func (k *Keyring) NewSeal() *Seal {
	key := k.sealing()
	if key == nil {
		return nil
	}
	header := le.AppendUint64(append([]byte(magic), version), uint64(key.id))
	header = le.AppendUint64(le.AppendUint64(header, k.random()), k.random())
	return newSeal(key.Key, [HeaderSize]byte(le.AppendUint32(header, crc32.ChecksumIEEE(header))))
}

// Open returns the seal that a header describes.
func (k *Keyring) Open(header [HeaderSize]byte) (*Seal, error) {
	switch {
	case string(header[:len(magic)]) != magic || crc32.ChecksumIEEE(header[:crcAt]) != le.Uint32(header[crcAt:]):
		return nil, ErrDamaged
	case header[len(magic)] != version:
		return nil, fmt.Errorf("%w: encrypted data has format version %d, and this release reads %d", errors.ErrUnsupported, header[len(magic)], version)
	case k == nil:
		return nil, ErrNoKey
	}
	for _, key := range *k.keys.Load() {
		if key.id == KeyID(le.Uint64(header[idAt:])) {
			return newSeal(key.Key, header), nil
		}
	}
	return nil, ErrNoKey
}

func newSeal(key Key, header [HeaderSize]byte) *Seal {
	block, err := aes.NewCipher(derive(key, "reweave stored data "+string(header[nonceAt:crcAt]), len(key)))
	if err != nil {
		panic(err) // only a wrong key length fails, and the type fixes it
	}
	return &Seal{header, block}
}

// Header returns what must be stored with the sealed bytes.
func (s *Seal) Header() []byte {
	if s == nil {
		return nil
	}
	return s.header[:]
}

// KeyID returns the id of the seal's storage key.
func (s *Seal) KeyID() KeyID {
	if s == nil {
		return 0
	}
	return KeyID(le.Uint64(s.header[idAt:]))
}

// streamAt returns the key stream from an offset on.
func (s *Seal) streamAt(offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.block, counter[:])
	stream.XORKeyStream(skipped[:offset%aes.BlockSize], skipped[:offset%aes.BlockSize])
	return stream
}

// XORAt encrypts or decrypts, in place, the bytes that lie at an offset.
func (s *Seal) XORAt(data []byte, offset int64) {
	if s != nil {
		s.streamAt(offset).XORKeyStream(data, data)
	}
}
