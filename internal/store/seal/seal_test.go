package seal

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func sealed(s *Seal, parts ...[]byte) []byte {
	var file bytes.Buffer
	w, _ := s.Writer(&file) // a buffer does not fail
	for _, part := range parts {
		_, _ = w.Write(part)
	}
	return file.Bytes()
}

func opened(k *Keyring, file []byte) ([]byte, error) {
	r, _, err := k.Reader(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// The expected bytes are OpenSSL's, by `openssl kdf` in the mode EXPAND_ONLY and `openssl enc -aes-256-ctr`.
func TestTheFormatIsAsDescribed(t *testing.T) {
	k := NewKeyring([]Key{{1}}, func() uint64 { return 0x4141414141414141 })
	file := sealed(k.NewSeal(), []byte("a meter's sixteen-byte key"))
	if got := hex.EncodeToString(file[:crcAt]) + " " + hex.EncodeToString(file[HeaderSize:]); got != "5257565345414c0171e9f27ad063aa0a41414141414141414141414141414141 77fc445e20593c47241c5c2a56e0fa1b92a1ac91db004ddf3bd5" {
		t.Errorf("got %s", got)
	}
}

func TestSealedBytesComeBackWholeAndFromAnyPlace(t *testing.T) {
	k := NewKeyring([]Key{{1}}, rand.Uint64)
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOf(rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Just(make([]byte, 70_001)))).Draw(t, "parts")
		s, want := rapid.SampledFrom([]*Seal{nil, k.NewSeal()}).Draw(t, "seal"), slices.Concat(parts...)
		file := sealed(s, parts...)
		if got, err := opened(k, file); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d of %d bytes came back, or others: %v", len(got), len(want), err)
		}
		at := rapid.IntRange(0, len(want)).Draw(t, "at")
		got := make([]byte, len(want)-at)
		_, _ = s.ReaderAt(bytes.NewReader(file[len(s.Header()):])).ReadAt(got, int64(at))
		if !bytes.Equal(got, want[at:]) {
			t.Fatalf("the bytes from %d on differ", at)
		}
	})
}

func TestNoTwoSealsEncryptAlike(t *testing.T) {
	k, zeros := NewKeyring([]Key{{1}}, rand.Uint64), make([]byte, 16)
	a, b := sealed(k.NewSeal(), zeros)[HeaderSize:], sealed(k.NewSeal(), zeros)[HeaderSize:]
	if bytes.Equal(a, b) || bytes.Equal(a, zeros) {
		t.Errorf("zeros became %x and %x", a, b)
	}
}

func TestAnEarlierKeyStillOpensItsDataWhichIsThenOutdated(t *testing.T) {
	k := NewKeyring([]Key{{1}}, rand.Uint64)
	first := k.NewSeal()
	if !k.Outdated(0) || k.Outdated(first.KeyID()) {
		t.Fatal("the wrong data is outdated")
	}
	k.Use([]Key{{2}})
	if got, err := opened(k, sealed(first, []byte("kept"))); string(got) != "kept" || !k.Outdated(first.KeyID()) {
		t.Errorf("under a new key: %q, %v", got, err)
	}
}

// A node stops at a missing key, and rebuilds what is damaged, so neither may pass for the other.
func TestDamageIsNeverTakenForAMissingKey(t *testing.T) {
	k := NewKeyring([]Key{{1}}, rand.Uint64)
	file := sealed(k.NewSeal(), []byte("content"))
	if _, err := opened(NewKeyring([]Key{{2}}, rand.Uint64), file); !errors.Is(err, ErrNoKey) {
		t.Errorf("with another key: %v", err)
	}
	for bit := range 8 * HeaderSize {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := opened(k, damaged); err != nil && !errors.Is(err, ErrDamaged) || string(got) == "content" {
			t.Errorf("with bit %d flipped: %q, %v", bit, got, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	k := NewKeyring([]Key{{1}}, func() uint64 { return 1 })
	f.Add(sealed(k.NewSeal(), []byte("content")))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := opened(k, file)
		if err == nil && !bytes.Equal(got, file) && len(got) != len(file)-HeaderSize {
			t.Errorf("%x gave %x", file, got)
		}
	})
}

func BenchmarkXORAt(b *testing.B) {
	s, batch := NewKeyring([]Key{{1}}, rand.Uint64).NewSeal(), make([]byte, 100_000) // a pulse of the main job's log
	b.SetBytes(int64(len(batch)))
	for b.Loop() {
		s.XORAt(batch, 77)
	}
}
