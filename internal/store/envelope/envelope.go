// Package envelope makes data that only the holder of a private key can read: a zstd stream, in the age format (age-encryption.org/v1).
package envelope

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
)

// Recipient parses a public key. It must be post-quantum, since meters keep their keys for many years.
func Recipient(text string) (age.Recipient, error) {
	all, err := age.ParsePostQuantumRecipients(strings.NewReader(text))
	if err != nil || len(all) != 1 {
		return nil, errors.New("that is not one post-quantum age public key, as 'age-keygen -pq' makes") // the cause might quote a private one
	}
	return all[0], nil
}

// Write has fill write an envelope's content. It uses only the caller's goroutine, so that it takes at most one of a node's cores.
func Write(w io.Writer, recipient string, fill func(io.Writer) error) error {
	key, err := Recipient(recipient)
	if err != nil {
		return err
	}
	encrypted, err := age.Encrypt(w, key)
	if err != nil {
		return err
	}
	packed, err := zstd.NewWriter(encrypted, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if err := fill(packed); err != nil {
		return err
	}
	return errors.Join(packed.Close(), encrypted.Close())
}

// Read returns an envelope's content.
func Read(r io.Reader, keys ...age.Identity) (io.Reader, error) {
	plain, err := age.Decrypt(r, keys...)
	if err != nil {
		return nil, err
	}
	return zstd.NewReader(plain, zstd.WithDecoderConcurrency(1)) // which needs no closing
}

// Seal is Write for a small content.
func Seal(content []byte, recipient string) ([]byte, error) {
	var sealed bytes.Buffer
	err := Write(&sealed, recipient, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
	return sealed.Bytes(), err
}

// Open is Read for what Seal made.
func Open(sealed []byte, keys ...age.Identity) ([]byte, error) {
	r, err := Read(bytes.NewReader(sealed), keys...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
