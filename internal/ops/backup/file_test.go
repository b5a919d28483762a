package backup

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"filippo.io/age"

	"fernmoor.example/reweave/internal/cluster/backuppb"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// key is not a passphrase, which is slow on purpose.
var key = must(age.GenerateHybridIdentity())

func readOne(file []byte) ([]byte, error) {
	r, err := newReader(bytes.NewReader(file), key)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(&snapshot{reader: r})
	return content, errors.Join(err, r.end())
}

func TestEveryCutOrChangeIsRefused(t *testing.T) {
	source, content := rand.NewChaCha8([32]byte{1}), make([]byte, 200_000)
	_, _ = source.Read(content)
	var file bytes.Buffer
	w := must(newWriter(&file, key.Recipient(), manual))
	if err := errors.Join(w.write(&backuppb.Chunk{Data: content[:9]}), w.write(&backuppb.Chunk{Data: content[9:]}), w.write(&backuppb.Chunk{}), w.close()); err != nil {
		t.Fatal(err)
	}
	whole := file.Bytes()
	if got, err := readOne(whole); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("read %d bytes, with the error %v", len(got), err)
	}
	// A cut between two of the cipher's blocks leaves every block sound.
	const block = 64<<10 + 16
	first := len(must(age.ExtractHeader(bytes.NewReader(whole)))) + 16
	places := []int{0, first, first + block, first + 3*block, len(whole) - 1}
	for random := rand.New(source); len(places) < 200; {
		places = append(places, random.IntN(len(whole)))
	}
	for _, at := range places {
		changed := bytes.Clone(whole)
		changed[at] ^= 4
		for how, bad := range map[string][]byte{"cut": whole[:at], "changed": changed} {
			if _, err := readOne(bad); !errors.Is(err, errDamaged) && !errors.Is(err, errNotBackup) {
				t.Errorf("%s at %d: %v", how, at, err)
			}
		}
	}
}

func TestALaterVersionIsNamed(t *testing.T) {
	var file bytes.Buffer
	w := must(age.Encrypt(&file, key.Recipient()))
	must(w.Write([]byte("reweave-backup\x03")))
	must(0, w.Close())
	if _, err := readOne(file.Bytes()); err == nil || !strings.Contains(err.Error(), "format version 3") {
		t.Error(err)
	}
}

// FuzzContent goes behind the cipher, which would refuse any changed file.
func FuzzContent(f *testing.F) {
	f.Add([]byte("\x00\x03\x0a\x01x\x00"))
	f.Fuzz(func(t *testing.T, messages []byte) {
		var file bytes.Buffer
		w := must(newWriter(&file, key.Recipient(), manual))
		must(w.packed.Write(messages))
		must(0, w.close())
		if _, err := Open(bytes.NewReader(file.Bytes()), key); err == nil {
			t.Fatal("it opened with no authority")
		}
		content, err := io.ReadAll(&snapshot{reader: must(newReader(&file, key))})
		if len(content) > len(messages) || err != nil && !errors.Is(err, errDamaged) {
			t.Fatalf("%d bytes came of %d, and %v", len(content), len(messages), err)
		}
	})
}
