// Package aes128 encrypts a few blocks under a key that is used once.
//
// crypto/aes puts 512 bytes on the heap for each key, and prepares decryption too. A cluster
// uses four keys for each reading, which made that most of its garbage. On amd64 a Cipher here
// lives on the stack, and uses the processor's AES instructions, which take constant time.
// Elsewhere, and with the build tag purego, it is crypto/aes. See journal/aes-on-the-stack.md.
package aes128

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

// Block is a key, or one block of data.
type Block = [aes.BlockSize]byte

type roundKeys [11]Block

// Cipher is a key that is ready for use, by one goroutine.
type Cipher struct {
	keys    roundKeys
	library *library // in place of keys
}

// library has a buffer of its own, since whatever is passed to an interface's method moves to the heap.
type library struct {
	cipher.Block
	buf Block
}

func newLibrary(key Block) *library {
	c, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // only a wrong key length fails, and the type fixes it
	}
	return &library{Block: c}
}

// SetKey must come before any other use.
func (c *Cipher) SetKey(key *Block) {
	if native {
		expand(&c.keys, key)
	} else {
		c.library = newLibrary(*key)
	}
}

// Chain adds each block of data in turn to state, and encrypts that, as CBC does. The data must be whole blocks.
func (c *Cipher) Chain(state *Block, data []byte) {
	if len(data)%aes.BlockSize != 0 {
		panic("aes128: the data is not whole blocks")
	}
	l := c.library
	if l == nil {
		chain(&c.keys, state, data)
		return
	}
	for l.buf = *state; len(data) > 0; data = data[aes.BlockSize:] {
		subtle.XORBytes(l.buf[:], l.buf[:], data)
		l.Encrypt(l.buf[:], l.buf[:])
	}
	*state = l.buf
}

// Encrypt encrypts a block in place.
func (c *Cipher) Encrypt(b *Block) {
	var zero Block
	c.Chain(b, zero[:])
}

// Stream is as many blocks as the processor encrypts side by side, in the time of one.
type Stream = [4 * aes.BlockSize]byte

// Count encrypts blocks that count up in their last byte, and fills at least size bytes of out. lo and hi are the
// first one's halves, little-endian: a block that was written by halves cannot be read whole without a stall.
func (c *Cipher) Count(out *Stream, size int, lo, hi uint64) {
	if c.library == nil {
		count(&c.keys, lo, hi, out)
		return
	}
	for at := 0; at < min(size, len(out)); at, hi = at+aes.BlockSize, hi+1<<56 {
		binary.LittleEndian.PutUint64(out[at:], lo)
		binary.LittleEndian.PutUint64(out[at+8:], hi)
		c.Encrypt((*Block)(out[at:]))
	}
}
