// Package aes128 encrypts a few blocks under a key that is used once.
//
// crypto/aes puts 512 bytes on the heap for each key, and prepares decryption
// too. A cluster uses four keys for each reading, which made that most of its
// garbage. On amd64 with AES-NI, a Cipher here lives on the stack. Elsewhere,
// and with the build tag purego, it is crypto/aes.
package aes128

import (
	"crypto/aes"
	"crypto/cipher"
)

// Block is a key, or one block of data.
type Block = [aes.BlockSize]byte

const rounds = 10

// Cipher is a key that is ready for use, by one goroutine.
type Cipher struct {
	roundKeys [rounds + 1]Block
	library   *library
}

// library has a buffer of its own, since whatever is passed to an interface's
// method moves to the heap.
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

// SetKey must come before Encrypt.
func (c *Cipher) SetKey(key *Block) {
	if native {
		expand(&c.roundKeys, key)
	} else {
		c.library = newLibrary(*key)
	}
}

// Encrypt encrypts a block in place.
func (c *Cipher) Encrypt(b *Block) {
	if l := c.library; l != nil {
		l.buf = *b
		l.Encrypt(l.buf[:], l.buf[:])
		*b = l.buf
	} else {
		encrypt(&c.roundKeys, b)
	}
}
