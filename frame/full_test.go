package frame_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

func drawUplink(t *rapid.T, s *frame.Session, readingLen int) frame.Uplink {
	u := frame.Uplink{FCnt: rapid.Uint32().Draw(t, "fcnt"), Header: s.Usual, SF: rapid.SampledFrom([]int{0, 7, 8, 9, 10, 11, 12}).Draw(t, "sf")}
	if rapid.Bool().Draw(t, "unusual") {
		u.Header, u.ADRACKReq = rapid.Make[frame.Header]().Draw(t, "header"), rapid.Bool().Draw(t, "ADRACKReq")
		u.FOpts, readingLen = drawBytes(t, rapid.IntRange(0, 14).Draw(t, "FOpts"), "FOpts"), rapid.IntRange(-1, 200).Draw(t, "payload")
	}
	if u.NoPort = readingLen < 0; u.NoPort {
		u.Header.Port = 0
	} else if len(u.FOpts) > 0 {
		u.Header.Port = max(1, u.Header.Port)
	}
	u.Payload = drawBytes(t, max(readingLen, 0), "payload")
	return u
}

func TestAFullFrameStandsForAnyUplink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, s := frame.FormatOf(rapid.IntRange(1, frame.MaxReadingLen).Draw(t, "len")), drawSession(t)
		s.Profile = frame.Full
		u := drawUplink(t, s, f.ReadingLen())
		data, p, err := f.Encode(nil, s, u)
		lean := frame.LayoutOf(frame.Lean, len(data))
		if err != nil || p != frame.Full || !lean.Intact(data) || lean.Addr(data) != s.Addr || lean.Counter(data) != u.FCnt%256 {
			t.Fatalf("%v frame %x (%v) is no word of lean's code", p, data, err)
		}
		standard, _ := frame.AppendPHYPayload(nil, s, u)
		right := 0
		for s.Form = range frame.Explicit + 1 {
			if !lean.Verify(data, s, u.FCnt) {
				continue
			}
			right++
			if got := lean.AppendPHYPayload(nil, data, s, u.FCnt); !lean.HasForm(data, s) || !bytes.Equal(got, standard) {
				t.Fatalf("in form %d it stands for %x, want %x", s.Form, got, standard)
			}
			if got := lean.Decrypt(nil, data, s, u.FCnt); !bytes.Equal(got.Payload, u.Payload) || !bytes.Equal(got.FOpts, u.FOpts) {
				t.Fatalf("decrypted %+v", got)
			}
		}
		if right != 1 {
			t.Fatalf("it verifies in %d forms", right)
		}
	})
}

func TestFullTakesTheAirtimeOfPlainAndFillsIt(t *testing.T) {
	s := &frame.Session{Addr: 0x26012345, Profile: frame.Full, Usual: frame.Header{Port: 1}}
	for n := 1; n <= frame.MaxReadingLen; n++ {
		f, longest := frame.FormatOf(n), 0
		for sf := frame.MinSF; sf <= frame.MaxSF; sf++ {
			data, _, _ := f.Encode(nil, s, frame.Uplink{FCnt: uint32(sf), Header: s.Usual, Payload: make([]byte, n), SF: sf})
			plain, l := f.Layout(frame.Plain).Airtime(sf), f.Filled(sf)
			if frame.Airtime(len(data), sf) != plain || frame.Airtime(len(data)+1, sf) == plain && len(data) < frame.MaxReadingLen+15 {
				t.Fatalf("a reading of %d bytes takes %d at SF%d", n, len(data), sf)
			}
			if l.Syndrome(data) != frame.HeaderSyndrome(s.Addr, uint32(sf)) || l.Spec().CheckBits() != 28+8*(len(data)-15-n) || l != f.Sized(frame.Full, len(data)) {
				t.Fatalf("a reading of %d bytes at SF%d does not fit its layout", n, sf)
			}
			longest = max(longest, len(data))
		}
		if got := f.Describe(frame.Full).FrameBytes; got != longest {
			t.Fatalf("a reading of %d bytes is said to take %d, and takes up to %d", n, got, longest)
		}
	}
}

func TestNoFrameIsLongerThanItsRegionAllows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, s := frame.FormatOf(rapid.IntRange(1, frame.MaxReadingLen).Draw(t, "len")), drawSession(t)
		s.Profile = rapid.SampledFrom(append(slices.Clip(allProfiles), frame.Full)).Draw(t, "any profile")
		u := drawUplink(t, s, f.ReadingLen())
		unlimited, wanted, _ := f.Encode(nil, s, u)
		standard, _ := frame.AppendPHYPayload(nil, s, u)
		u.MaxOnAir = len(standard) + 2 + rapid.IntRange(0, 12).Draw(t, "room")
		data, p, _ := f.Encode(nil, s, u)
		switch {
		case p == frame.Plain && !bytes.Equal(data, standard), len(data) > u.MaxOnAir:
			t.Fatalf("a %v frame has %d bytes, and %d are allowed", p, len(data), u.MaxOnAir)
		case len(unlimited) <= u.MaxOnAir && p != wanted:
			t.Fatalf("%v is sent although %v fits", p, wanted)
		}
	})
}

func TestWhatFullCannotCarryGoesAsPlain(t *testing.T) {
	s := &frame.Session{Profile: frame.Full}
	for _, u := range []frame.Uplink{
		{ClassB: true},
		{FOpts: make([]byte, 15), ADRACKReq: true, Header: frame.Header{ACK: true, Port: 1}},
		{Payload: make([]byte, 230)},
	} {
		if _, p, err := frame.Default().Encode(nil, s, u); err != nil || p != frame.Plain {
			t.Errorf("%+v goes as %v (%v)", u, p, err)
		}
	}
}

func TestARelayEncryptsWithItsNetworkKey(t *testing.T) {
	s := frame.Session{NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}}
	mac, relayed, reading := make([]byte, 24), make([]byte, 24), make([]byte, 24)
	s.KeyStream(0).XOR(mac, 7)
	s.KeyStream(frame.RelayPort).XOR(relayed, 7)
	s.KeyStream(frame.RelayPort-1).XOR(reading, 7)
	if !bytes.Equal(relayed, mac) || bytes.Equal(reading, mac) {
		t.Errorf("the key streams of ports 0, 226 and 225 are %x, %x and %x", mac, relayed, reading)
	}
}

func FuzzAnyBytesAsAFullFrame(f *testing.F) {
	f.Add(make([]byte, 16), byte(frame.Explicit))
	f.Add(bytes.Repeat([]byte{0xa7}, 57), byte(2))
	f.Fuzz(func(t *testing.T, data []byte, form byte) {
		s := &frame.Session{Profile: frame.Full, Form: frame.Form(form % 8)}
		if l := frame.LayoutOf(frame.Lean, len(data)); l != nil {
			s.Addr = l.Addr(data)
			if l.Verify(data, s, 0) {
				t.Errorf("%x verifies", data)
			}
			if phy := l.AppendPHYPayload(nil, data, s, 0); l.HasForm(data, s) && !l.Format().Layout(frame.Plain).Intact(phy) {
				t.Errorf("%x stands for %x, which is no uplink", data, phy)
			}
			l.Decrypt(nil, data, s, 0)
		}
	})
}

// An encoder that lacked a parity bit would still make half of its frames right.
func TestFullHasAParityBitForEachEquationAtEveryLength(t *testing.T) {
	for n := 1; n <= frame.MaxReadingLen; n++ {
		l, count := frame.FullLayout(n+15, n, 0), map[frame.Field]int{}
		for i := range 8 * l.Size() {
			count[l.Field(i)]++
		}
		if count[frame.FieldParity] != 43 || count[frame.FieldTag] != 52 || count[frame.FieldReading] != 8*n {
			t.Errorf("a cargo of %d bytes: %v", n, count)
		}
	}
}

func TestStrongKeepsToTheDwellLimitOfUS915(t *testing.T) {
	s := &frame.Session{Profile: frame.Strong}
	for sf, largest := range map[int]int{10: 11, 9: 53, 8: 125} { // payloads, which are 8 bytes short of a MACPayload
		for n, want := range map[int]frame.Profile{largest: frame.Plain, largest - 8: frame.Plain, largest - 9: frame.Strong} {
			f := frame.FormatOf(n)
			u := frame.Uplink{Payload: make([]byte, n), SF: sf, MaxOnAir: largest + 8 + 7}
			if p, size := f.OnAir(s, u); p != want || frame.Airtime(size, sf) > frame.DwellLimit {
				t.Errorf("%d bytes at SF%d go as %v, in %v", n, sf, p, frame.Airtime(size, sf))
			}
		}
		at := func(p frame.Profile) frame.AirtimeAtSF {
			return frame.FormatOf(largest).Describe(p).Airtime[sf-frame.MinSF]
		}
		if !at(frame.Strong).OverDwell || at(frame.Plain).OverDwell || at(frame.Full).OverDwell {
			t.Errorf("%d bytes at SF%d: strong takes %+v, plain %+v and full %+v", largest, sf, at(frame.Strong), at(frame.Plain), at(frame.Full))
		}
	}
}

func TestAnIntactFullFrameOfStrongsSizeGetsNoMarks(t *testing.T) {
	data, _, _ := frame.Default().Encode(nil, &frame.Session{Profile: frame.Full}, frame.Uplink{Header: frame.Header{Port: 1}, Payload: make([]byte, 40), FOpts: make([]byte, 5), SF: 9})
	if l := (frame.Lengths{40}).Guess(data); len(data) != frame.Default().Layout(frame.Strong).Size() || l.Marks(data) != 0 {
		t.Errorf("a frame of %d bytes is taken for %v", len(data), l.Profile())
	}
}
