package frame_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

func drawBytes(t *rapid.T, n int, label string) []byte {
	return rapid.SliceOfN(rapid.Byte(), n, n).Draw(t, label)
}

func drawSession(t *rapid.T) *frame.Session {
	return &frame.Session{
		Addr:    frame.DevAddr(rapid.Uint32().Draw(t, "addr")),
		NwkSKey: frame.Key(drawBytes(t, 16, "nwk")),
		AppSKey: frame.Key(drawBytes(t, 16, "app")),
		Profile: rapid.SampledFrom(allProfiles).Draw(t, "profile"),
		Usual:   rapid.Make[frame.Header]().Draw(t, "header"),
		Version: rapid.Uint8Max(frame.Version).Draw(t, "version"),
	}
}

func TestRoundTripAtAnyReadingLength(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, err := frame.NewFormat(rapid.IntRange(1, frame.MaxReadingLen).Draw(t, "len"))
		if err != nil {
			t.Fatal(err)
		}
		s := drawSession(t)
		u := frame.Uplink{FCnt: rapid.Uint32().Draw(t, "fcnt"), Header: s.Usual, Payload: drawBytes(t, f.ReadingLen(), "reading")}
		data, p, err := f.Encode(nil, s, u)
		if got, ok := f.Classify(len(data), p == frame.Plain); err != nil || p != s.Profile || !ok || got != f.Layout(p).Code().Profile() {
			t.Fatalf("encoded as %v (%v), classified as %v", p, err, got)
		}
		l := f.Layout(p)
		if len(data) != l.Size() || !l.Intact(data) || l.Marks(data) != 0 || !l.Verify(data, s, u.FCnt) {
			t.Fatalf("frame %x fails its own checks", data)
		}
		if l.Addr(data) != s.Addr || l.NwkAddr(data) != s.Addr.NwkAddr() || l.Counter(data) != u.FCnt%(1<<l.CounterBits()) {
			t.Fatalf("read address %v and counter %d", l.Addr(data), l.Counter(data))
		}
		if got := l.Decrypt(nil, data, s, u.FCnt); !bytes.Equal(got.Payload, u.Payload) || got.Header != u.Header {
			t.Fatalf("decrypted %+v", got)
		}
		standard, _ := frame.AppendPHYPayload(nil, s, u)
		if got := l.AppendPHYPayload(nil, data, s, u.FCnt); !bytes.Equal(got, standard) {
			t.Fatalf("standard frame %x, want %x", got, standard)
		}
		if l.Verify(data, s, u.FCnt+1<<16) {
			t.Fatal("verified with the wrong high counter bits")
		}
		bit := rapid.IntRange(0, 8*len(data)-1).Draw(t, "bit")
		data[bit/8] ^= 1 << (bit % 8)
		if p == frame.Plain && l.Verify(data, s, u.FCnt) || p != frame.Plain && (l.Intact(data) || l.Marks(data).Count() != 1) {
			t.Fatalf("a flip of bit %d went unnoticed", bit)
		}
	})
}
