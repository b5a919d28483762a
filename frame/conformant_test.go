package frame_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestAConformantFrameDecryptsToItsReadingAtEveryLength(t *testing.T) {
	random, s := rand.NewChaCha8([32]byte{1}), frame.Session{Addr: 7, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Conformant, Usual: frame.Header{Port: 2}}
	key := new(frame.FleetKey).TagKey(3)
	for n := 1; n <= frame.MaxReadingLen; n++ {
		reading, layout := make([]byte, n), frame.FormatOf(n).Layout(frame.Conformant)
		_, _ = random.Read(reading)
		sent, as, err := frame.FormatOf(n).Encode(nil, &s, frame.Uplink{FCnt: 9, Header: s.Usual, Payload: key.AppendPayload(nil, s.Usual, 0, reading)})
		if err != nil || as != frame.Plain || len(sent) != layout.Size() || !layout.Verify(sent, &s, 9) || !bytes.Equal(layout.Decrypt(nil, sent, &s, 9).Payload, reading) {
			t.Fatalf("%d bytes go as %v, in %x: %v", n, as, sent, err)
		}
	}
}
