package aes128

import (
	"crypto/aes"
	"math/rand/v2"
	"testing"
)

func TestBothWaysAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 100_000 {
		var key, plain, want Block
		_, _ = random.Read(key[:])
		_, _ = random.Read(plain[:])
		standard, err := aes.NewCipher(key[:])
		if err != nil {
			t.Fatal(err)
		}
		standard.Encrypt(want[:], plain[:])
		var chosen Cipher
		chosen.SetKey(&key)
		for _, c := range []*Cipher{&chosen, {library: newLibrary(key)}} {
			got := plain
			if c.Encrypt(&got); got != want {
				t.Fatalf("%x under %x gave %x, not %x", plain, key, got, want)
			}
		}
	}
}
