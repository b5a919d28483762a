package check

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"fernmoor.example/reweave/frame"
)

const tagHeading = `# Test vectors of the conformant profile, one a line:
#   fleet-key DevEUI = tag-key port confirmed FCtrl reading = payload
# "C" is a confirmed uplink, and "-" an unconfirmed one. An FCtrl of 0f is unknown. A meter has only its tag key.
`

type tagVector struct {
	fleet   frame.FleetKey
	eui     frame.EUI64
	header  frame.Header
	ctrl    byte
	reading []byte
}

func tagVectors(seed byte, readingLens ...int) (all []tagVector) {
	source := rand.NewChaCha8([32]byte{seed})
	r := rand.New(source)
	for _, n := range readingLens {
		v := tagVector{eui: frame.EUI64(r.Uint64()), header: frame.Header{Confirmed: r.IntN(2) == 0, ADR: true, Port: uint8(1 + r.IntN(223))}, reading: make([]byte, n)}
		v.ctrl = []byte{0x80, 0x80, 0x0f, byte(r.IntN(16) << 4), 0x0f, byte(r.IntN(256))}[len(all)%6]
		_, _ = source.Read(v.fleet.Key[:])
		_, _ = source.Read(v.reading)
		all = append(all, v)
	}
	return all
}

func (v tagVector) input() string {
	key := v.fleet.TagKey(v.eui)
	return fmt.Sprintf("%x %d %s %02x %x", key.Key[:], v.header.Port, letters("C", v.header.Confirmed), v.ctrl, v.reading)
}

func (v tagVector) known() frame.FCtrl {
	if v.ctrl&0x0f != 0 {
		return frame.UnknownFCtrl
	}
	return frame.FCtrl(v.ctrl)
}

func (v tagVector) payload() []byte {
	key := v.fleet.TagKey(v.eui)
	return key.AppendPayload(nil, v.header, v.known(), v.reading)
}

// Lengths about a block's end are where a CMAC goes wrong.
var publishedTags = tagVectors(1, 1, 5, 11, 15, 16, 17, 31, 32, 33, 40, 40, 40, 40, 43, 96, frame.MaxReadingLen)

func TestPublishedTagsAreTheGoEncoders(t *testing.T) {
	const path = "../conformant/vectors.txt"
	want := []byte(tagHeading)
	for _, v := range publishedTags {
		want = fmt.Appendf(want, "%x %s = %s = %x\n", v.fleet.Key[:], v.eui, v.input(), v.payload())
	}
	got, err := os.ReadFile(path)
	if *freeze && os.IsNotExist(err) {
		got, err = want, os.WriteFile(path, want, 0o644)
	}
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("the payload's tag differs from %s (%v), which meters in the field follow", path, err)
	}
}
