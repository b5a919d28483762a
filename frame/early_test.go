package frame_test

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/frame"
)

// The slots must settle the equations at every size, with any number of residues. Every way to cut the cargo is tried here.
func TestEveryEarlyFrameIsAWordOfTheOlderCodeAndVerifiesOnlyAsItself(t *testing.T) {
	s := &frame.Session{Addr: 0x26012345, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Full, Usual: frame.Header{Port: 1}, Version: frame.EarlyVersion}
	seen := map[[2]int]bool{}
	for n := -1; n <= frame.MaxReadingLen; n++ {
		for _, explicit := range []bool{false, true} {
			for fill := range frame.MaxFill + 1 {
				u := frame.Uplink{FCnt: 70000, Header: s.Usual, Payload: bytes.Repeat([]byte{byte(n)}, max(n, 0)), NoPort: n < 0, ADRACKReq: explicit}
				f := frame.FormatOf(max(n, 1))
				_, bare := f.OnAir(s, u)
				for u.SF, u.MaxOnAir = frame.MinSF, bare+fill; u.SF < frame.MaxSF && frame.BlockEnd(bare, u.SF) < u.MaxOnAir; {
					u.SF++
				}
				data, p, err := f.Encode(nil, s, u)
				if err != nil {
					t.Fatal(err)
				} else if p != frame.Full {
					continue
				}
				sender, checkBytes := *s, len(data)-bare
				if sender.Form = frame.Form(checkBytes); explicit || n < 1 {
					sender.Form = frame.Explicit
				}
				older, l := sender, frame.LayoutOf(frame.Lean, len(data))
				older.Version = 2
				standard, _ := frame.AppendPHYPayload(nil, s, u)
				if !l.Intact(data) || !l.HasForm(data, &older) || l.Match(data, &older, u.FCnt) != frame.NoMatch && n > 10 ||
					!l.Verify(data, &sender, u.FCnt) || !bytes.Equal(l.AppendPHYPayload(nil, data, &sender, u.FCnt), standard) {
					t.Fatalf("a payload of %d bytes, with %d check bytes, in form %d: %x", n, checkBytes, sender.Form, data)
				}
				if n > 10 && frame.VersionSent(frame.Full, data, standard) != frame.EarlyVersion {
					t.Fatalf("%x is taken for an older version", data)
				}
				seen[[2]int{n, checkBytes}] = true
			}
		}
	}
	if len(seen) < 3*frame.MaxReadingLen {
		t.Errorf("only %d pairs of a length and a number of check bytes came up", len(seen))
	}
}

func TestAnEarlyFrameHasSentATagsWorthOfSlotsInItsFirstSixteenBytes(t *testing.T) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		l, slots := frame.FullLayout(n+15, n, 0).InVersion(frame.EarlyVersion), 0
		for bit := range 8 * 16 {
			if l.Field(bit) >= frame.FieldTag {
				slots++
			}
		}
		if slots < 56 {
			t.Errorf("with a reading of %d bytes, it has sent %d", n, slots)
		}
	}
}

// A wrong frame must pass each bit of the tag half of the time, or trials would not bound the risk. The first 8 bits stand for a short tag.
func TestWrongEarlyFramesPassAShortenedTagAsOftenAsTheFormulaSays(t *testing.T) {
	const trials, shortBits = 50_000, 8
	r, l := rand.New(rand.NewPCG(3, 3)), frame.Default().Filled(8)
	s := &frame.Session{Addr: 0x26012345, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Full, Form: 1, Version: frame.EarlyVersion}
	send := func(version uint8) []byte {
		sender, u := *s, frame.Uplink{FCnt: 9, Payload: make([]byte, frame.DefaultReadingLen), SF: 8}
		sender.Version = version
		binary.LittleEndian.PutUint32(u.Payload[r.IntN(36):], r.Uint32())
		data, _, _ := frame.Default().Encode(nil, &sender, u)
		return data
	}
	for _, c := range []struct {
		name  string
		wrong func() []byte
	}{
		{"another word of the code", func() []byte { // as a candidate is
			data := send(frame.EarlyVersion)
			for range 2 {
				subtle.XORBytes(data, data, send(frame.EarlyVersion))
			}
			return data
		}},
		{"a frame of version 2", func() []byte { return send(2) }},
	} {
		name, wrong, passed := c.name, c.wrong, 0.0
		for range trials {
			data := wrong()
			if !l.Intact(data) || l.Verify(data, s, 9) {
				t.Fatalf("%s, %x, is not intact, or passes the whole tag", name, data)
			}
			if frame.MICErrors(l.AppendPHYPayload(nil, data, s, 9), s, 9)%(1<<shortBits) == 0 {
				passed++
			}
		}
		want := float64(trials) / (1 << shortBits)
		if t.Logf("%s: %.0f passed, and the formula gives %.0f", name, passed, want); math.Abs(passed-want) > 4*math.Sqrt(want) {
			t.Fail()
		}
	}
}
