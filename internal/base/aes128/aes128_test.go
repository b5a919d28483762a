package aes128

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

// The example in appendix C.1 of FIPS 197.
func TestTheStandardsExample(t *testing.T) {
	var key, b Block
	for i := range key {
		key[i], b[i] = byte(i), byte(0x11*i)
	}
	var c Cipher
	c.SetKey(&key)
	if c.Encrypt(&b); hex.EncodeToString(b[:]) != "69c4e0d86a7b0430d8cdb78070b4c55a" {
		t.Errorf("got %x", b)
	}
}

func TestBothWaysAgreeWithTheLibrarysCBC(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 50_000 {
		var key, start Block
		data := make([]byte, 1+i%7*aes.BlockSize)[1:] // not aligned
		for _, b := range [][]byte{key[:], start[:], data} {
			_, _ = random.Read(b) // it never fails
		}
		want := append(start[:], data...)
		cipher.NewCBCEncrypter(newLibrary(key), start[:]).CryptBlocks(want[aes.BlockSize:], data)
		var usual Cipher
		usual.SetKey(&key)
		for _, c := range []*Cipher{&usual, {library: newLibrary(key)}} {
			got := start
			if c.Chain(&got, data); got != Block(want[len(data):]) {
				t.Fatalf("key %x, start %x and data %x gave %x", key, start, data, got)
			}
		}
	}
}

func TestANativeCipherAllocatesNothing(t *testing.T) {
	if !native {
		t.Skip("this processor uses the library")
	}
	if n := testing.AllocsPerRun(100, func() {
		var c Cipher
		var b Block
		c.SetKey(&b)
		c.Encrypt(&b)
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestBothWaysCountAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		var key Block
		for i := range key {
			key[i] = byte(random.Uint32())
		}
		var usual Cipher
		var got, want Stream
		lo, hi := random.Uint64(), random.Uint64()
		usual.SetKey(&key)
		usual.Count(&got, len(got), lo, hi)
		if (&Cipher{library: newLibrary(key)}).Count(&want, len(want), lo, hi); got != want {
			t.Fatalf("key %x and block %x %x gave %x, want %x", key, lo, hi, got, want)
		}
	}
}
