package frame_test

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

func checkThatTheTagProvesTheAppSKey(t *rapid.T, s *frame.Session) {
	s.Profile, s.Version = rapid.SampledFrom([]frame.Profile{frame.Lean, frame.Strong, frame.Spread, frame.Full}).Draw(t, "repaired"), 2
	f := frame.FormatOf(rapid.IntRange(1, 60).Draw(t, "len"))
	u := frame.Uplink{FCnt: rapid.Uint32().Draw(t, "fcnt"), Header: s.Usual, Payload: drawBytes(t, f.ReadingLen(), "reading")}
	data, _, err := f.Encode(nil, s, u)
	l := f.Sized(s.Profile, len(data))
	standard, _ := frame.AppendPHYPayload(nil, s, u)
	if err != nil || !l.Intact(data) || !l.Verify(data, s, u.FCnt) || !bytes.Equal(l.AppendPHYPayload(nil, data, s, u.FCnt), standard) {
		t.Fatalf("frame %x fails under its own keys (%v)", data, err)
	}
	wrong := *s
	for wrong.AppSKey.Fingerprint().String()[:4] == s.AppSKey.Fingerprint().String()[:4] {
		wrong.AppSKey[0]++
	}
	for _, wrong.Version = range []uint8{1, 2} {
		if l.Match(data, &wrong, u.FCnt) != frame.OnlyMIC {
			t.Fatalf("as version %d, a wrong AppSKey passes the tag, or fails the MIC", wrong.Version)
		}
	}
	if wrong.NwkSKey[0]++; l.Match(data, &wrong, u.FCnt) != frame.NoMatch {
		t.Fatal("a wrong network key passes the MIC")
	}
}

func TestTheTagOfVersion2ProvesTheAppSKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { checkThatTheTagProvesTheAppSKey(t, drawSession(t)) })
}

func TestAFingerprintOfZerosDoesNotPassForVersion1(t *testing.T) {
	var rare frame.Key
	for n := uint32(0); !strings.HasPrefix(rare.Fingerprint().String(), "00000"); n++ {
		binary.BigEndian.PutUint32(rare[12:], n)
	}
	rapid.Check(t, func(t *rapid.T) {
		s := drawSession(t)
		s.AppSKey = rare
		checkThatTheTagProvesTheAppSKey(t, s)
	})
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	if data, _, err := frame.Default().Encode(nil, &frame.Session{Version: frame.Version + 1}, frame.Uplink{}); err == nil {
		t.Errorf("encoded as %x", data)
	}
}
