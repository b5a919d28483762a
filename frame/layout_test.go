package frame_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

var allProfiles = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread}

func exampleFrame(f *frame.Format, p frame.Profile) ([]byte, *frame.Session) {
	s := &frame.Session{Addr: 0x26011234, Profile: p, Usual: frame.Header{ADR: true, Port: 1}}
	reading := make([]byte, f.ReadingLen())
	for i := range reading {
		reading[i] = byte(i)
	}
	for i := range s.NwkSKey {
		s.NwkSKey[i], s.AppSKey[i] = byte(i), byte(16+i)
	}
	data, _, _ := f.Encode(nil, s, frame.Uplink{FCnt: 70000, Header: s.Usual, Payload: reading})
	return data, s
}

// Meters in the field send these bits. If this test fails, the change needs a
// new Version, not new values here.
func TestVersion1IsFrozen(t *testing.T) {
	for _, c := range []struct {
		profile    frame.Profile
		readingLen int
		want       string
	}{
		{frame.Lean, 40, "3412016095ab8cb7b23f678bc35c7a8f789a24b4ec9e5b64ef38f11d9e07e3d44ee80d1c317397dc957b60b27dea29d0e463c7782a7f19"},
		{frame.Strong, 40, "3412016095ab8c9795fd395b1c72e9dd114f938496dd73cb64ef38f10ecf8331533ba13770c4cc5d92bbb20726dba7be1468f2b1e3a78901437d6326ccb66a26"},
		{frame.Lean, 1, "341201e0ae046ed2fd24a38b4a720e91"},
		{frame.Strong, 1, "34124100bb92c04dfa7e92f12e282e506277d87d5c6fe47a64"},
		{frame.Lean, 27, "3412016095ab8cb7b2bfce16875c7a8f789a24b4ec3db7c8de71e21d9e07cb363c75ce349e0701c8fe92"},
		{frame.Spread, 40, "341201d0967c15c7ef16f68fdb6c7c1217db3e081b8d8a5815eb3eeba5dccee11cdd131f1f389acb1a439d095c9233ebabb86fb10f3212"},
		{frame.Spread, 1, "341201b025e026ed9f6428e264235e9f"},
		{frame.Strong, 27, "34120160954b65bc95fd39dbe2904bef114f7324b4ec9e5b647bc78977789e6069c353e74ca3cf83121ea1b22807e55a2d9304"},
	} {
		f, _ := frame.NewFormat(c.readingLen)
		if got, _ := exampleFrame(f, c.profile); hex.EncodeToString(got) != c.want {
			t.Errorf("%v, %d bytes: %x", c.profile, c.readingLen, got)
		}
	}
}

func TestFramesFitTheirAirtime(t *testing.T) {
	f := frame.Default()
	for p, want := range map[frame.Profile]int{frame.Plain: 55, frame.Lean: 55, frame.Strong: 64, frame.Spread: 55} {
		if got := f.Describe(p).FrameBytes; got != want {
			t.Errorf("%v is %d bytes on air, want %d", p, got, want)
		}
	}
	// 64 bytes and the CRC: 12.25+8+5*19 symbols at SF7, and 12.25+8+5*13 at SF12.
	for sf, want := range map[int]time.Duration{7: 118016 * time.Microsecond, 12: 2793472 * time.Microsecond} {
		if got := frame.Airtime(66, sf); got != want {
			t.Errorf("SF%d: %v, want %v", sf, got, want)
		}
	}
}

func TestStrongMarksMostDamagedChunksAndNoOthers(t *testing.T) {
	r, l, marked := rand.New(rand.NewPCG(1, 0)), frame.Default().Layout(frame.Strong), 0
	const trials = 4000
	for range trials {
		data, _ := exampleFrame(frame.Default(), frame.Strong)
		k := r.IntN(l.Chunks())
		from, to := l.Chunk(k)
		for i := from; i < to; i++ {
			data[i] = byte(r.Uint32())
		}
		if l.Marks(data)&^(1<<k) != 0 {
			t.Fatalf("damage to chunk %d marked %b", k, l.Marks(data))
		}
		marked += l.Marks(data).Count()
	}
	if l.Chunks() < 8 || marked < trials*85/100 {
		t.Errorf("%d chunks, and %d of %d damaged ones marked", l.Chunks(), marked, trials)
	}
}

func TestNoThreeFlipsLeaveAFrameIntact(t *testing.T) {
	for _, p := range allProfiles[1:] {
		l := frame.Default().Layout(p)
		bitOf := map[frame.Syndrome]int{{}: -1}
		for i := range 8 * l.Size() {
			bitOf[l.Column(i).And(l.CheckMask())] = i
		}
		for i := range 8 * l.Size() {
			for j := range i {
				if k, ok := bitOf[l.Column(i).Xor(l.Column(j)).And(l.CheckMask())]; ok {
					t.Fatalf("%v: bits %d, %d and %d", p, i, j, k)
				}
			}
		}
	}
}

func FuzzReceivedBytes(f *testing.F) {
	for _, p := range allProfiles {
		data, _ := exampleFrame(frame.Default(), p)
		f.Add(data)
		f.Add(make([]byte, len(data)))
	}
	f.Add([]byte{0x40, 0, 0, 0, 0, 0x0f, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, p := range allProfiles {
			l := frame.Default().Layout(p)
			_, s := exampleFrame(frame.Default(), p)
			if l.Intact(data) && l.Marks(data) != 0 || l.Addr(data).NwkAddr() != l.NwkAddr(data) || l.Counter(data)>>l.CounterBits() != 0 {
				t.Errorf("%v contradicts itself", p)
			}
			uplink, phy := l.Decrypt(nil, data, s, 70000), l.AppendPHYPayload(nil, data, s, 70000)
			if l.Verify(data, s, 70000) && (uplink.Payload[39] != 39 || len(phy) != 53) {
				t.Errorf("%v verified another reading", p)
			}
		}
	})
}

func ExampleFormat_Encode() {
	format := frame.Default()
	meter := &frame.Session{Addr: 0x26011234, Profile: frame.Strong, Usual: frame.Header{Port: 1}}
	data, profile, _ := format.Encode(nil, meter, frame.Uplink{FCnt: 7, Header: meter.Usual, Payload: make([]byte, 40)})

	data[20] ^= 0x10
	layout := format.Layout(profile)
	fmt.Printf("%v, %d bytes, intact %v, marks %08b\n", profile, len(data), layout.Intact(data), layout.Marks(data))
	// Output: strong, 64 bytes, intact false, marks 00000100
}
