// Package check compares the C encoder with the Go one.
package check

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"fernmoor.example/reweave/frame"
)

var freeze = flag.Bool("freeze", false, "write the files of vectors that do not exist yet")

const heading = `# Test vectors of frame version %d, one a line:
#   profile reading-length address NwkSKey AppSKey usual-flags usual-port counter flags port FOpts payload spreading-factor max-on-air = radio-CRC frame
# Flags: C confirmed, A ADR, K ACK, R ADRACKReq, B class B, N no port. "-" is none.
# The AppSKey of the last five has a fingerprint that begins with 20 zero bits.
`

// A vector is one call of an encoder.
type vector struct {
	readingLen int
	session    frame.Session
	uplink     frame.Uplink
}

// randomVector is a usual uplink half of the time. Otherwise it differs in one
// way, which makes it plain or has it refused.
func randomVector(r *rand.Rand, p frame.Profile, readingLen int) vector {
	random := func(n int) []byte {
		b := make([]byte, n)
		for i := range b {
			b[i] = byte(r.Uint32())
		}
		return b
	}
	coin := func() bool { return r.IntN(2) == 0 }
	usual := frame.Header{Confirmed: coin(), ADR: coin(), ACK: coin(), Port: uint8(r.IntN(4) * 85)}
	u := frame.Uplink{FCnt: r.Uint32() >> r.IntN(32), Header: usual, Payload: random(readingLen)}
	changes := []func(){
		func() { u.Header.Confirmed = !usual.Confirmed },
		func() { u.Header.ADR = !usual.ADR },
		func() { u.Header.ACK = !usual.ACK },
		func() { u.Header.Port++ },
		func() { u.ADRACKReq = true },
		func() { u.ClassB = true },
		func() { u.FOpts = random(1 + r.IntN(17)) },
		func() { u.Payload = random(r.IntN(24)) },
		func() { u.Payload, u.FOpts = random(236+r.IntN(10)), random(r.IntN(3)) },
		func() { u.NoPort, u.Payload = true, u.Payload[:r.IntN(2)] },
	}
	if coin() {
		changes[r.IntN(len(changes))]()
	}
	return vector{readingLen, frame.Session{
		Addr: frame.DevAddr(r.Uint32()), NwkSKey: frame.Key(random(16)), AppSKey: frame.Key(random(16)), Profile: p, Usual: usual,
	}, u}
}

// atRate gives a vector a data rate, and now and then a tight limit, the relay's port, or several unusual things at once.
func (v *vector) atRate(r *rand.Rand) {
	u := &v.uplink
	u.SF = []int{0, 7, 8, 9, 10, 11, 12}[r.IntN(7)]
	switch r.IntN(10) {
	case 0, 2:
		u.Header.Port, v.session.Usual.Port = frame.RelayPort, frame.RelayPort
	case 1:
		u.FOpts, u.ADRACKReq, u.Header.ACK = slices.Repeat([]byte{byte(r.Uint32())}, min(1+r.IntN(20), 15)), true, true
	}
	if r.IntN(3) == 0 {
		u.MaxOnAir = 15 + len(u.Payload) + len(u.FOpts) + []int{0, 0, 1, 2, 3, 8, 9}[r.IntN(7)]
	}
}

func letters(names string, set ...bool) (s string) {
	for i := range set {
		if set[i] {
			s += names[i : i+1]
		}
	}
	return cmp.Or(s, "-")
}

func (v vector) input() string {
	s, u := v.session, v.uplink
	return fmt.Sprintf("%s %d %s %x %x %s %d %d %s %d %s %s", s.Profile, v.readingLen, s.Addr, s.NwkSKey[:], s.AppSKey[:],
		letters("CAK", s.Usual.Confirmed, s.Usual.ADR, s.Usual.ACK), s.Usual.Port, u.FCnt,
		letters("CAKRBN", u.Header.Confirmed, u.Header.ADR, u.Header.ACK, u.ADRACKReq, u.ClassB, u.NoPort), u.Header.Port,
		cmp.Or(hex.EncodeToString(u.FOpts), "-"), cmp.Or(hex.EncodeToString(u.Payload), "-"))
}

// output is what the Go encoder makes of v.
func (v vector) output(format *frame.Format) string {
	data, p, err := format.Encode(nil, &v.session, v.uplink)
	switch {
	case err != nil:
		return "refused"
	case p == frame.Plain:
		return fmt.Sprintf("crc-on %x", data)
	}
	return fmt.Sprintf("crc-off %x", data)
}

// A series draws vectors of one version of the frame.
type series struct {
	version uint8
	// atRate adds the columns for a data rate, which vectors.txt lacks.
	atRate bool
}

var newest = series{frame.Version, true}

// draw gives lines of a file of vectors: each for every profile at every reading length.
func (s series) draw(seed uint64, profiles []frame.Profile, each int, readingLens ...int) (lines []line) {
	r := rand.New(rand.NewPCG(seed, 0))
	for _, n := range readingLens {
		for _, p := range profiles {
			for range each {
				v := randomVector(r, p, max(n, 1))
				if v.readingLen = n; s.atRate {
					v.atRate(r)
				}
				lines = append(lines, s.lineOf(v))
			}
		}
	}
	return lines
}

// A line is a vector as a file has it.
type line struct {
	vector
	given, gives string
}

func (l line) String() string { return l.given + " = " + l.gives }

func (s series) lineOf(v vector) line {
	v.session.Version = s.version
	l := line{v, v.input(), "refused"}
	if s.atRate {
		l.given += fmt.Sprintf(" %d %d", v.uplink.SF, v.uplink.MaxOnAir)
	}
	if format := frame.FormatOf(v.readingLen); format != nil {
		l.gives = v.output(format)
	}
	return l
}

var allProfiles = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread, frame.Full}

var published = sync.OnceValue(newest.published)

func (s series) published() []line {
	lines := slices.Concat(s.draw(10, allProfiles, 40, frame.DefaultReadingLen), s.draw(11, allProfiles, 4, 1, 7, 11, 24, 51, frame.MaxReadingLen))
	var rare frame.Key
	for n := uint32(0); !strings.HasPrefix(rare.Fingerprint().String(), "00000"); n++ {
		binary.BigEndian.PutUint32(rare[12:], n)
	}
	for _, p := range allProfiles {
		session := frame.Session{Addr: 0x26011234, NwkSKey: frame.Key{1}, AppSKey: rare, Profile: p, Usual: frame.Header{Port: 1}}
		lines = append(lines, s.lineOf(vector{4, session, frame.Uplink{Header: session.Usual, Payload: []byte{1, 2, 3, 4}}}))
	}
	return lines
}

func TestPublishedVectorsAreTheGoEncoders(t *testing.T) {
	for _, s := range []series{{2, true}, newest} {
		path, want := fmt.Sprintf("../vectors-%d.txt", s.version), fmt.Appendf(nil, heading, s.version)
		for _, l := range s.published() {
			want = fmt.Appendln(want, l)
		}
		got, err := os.ReadFile(path)
		if *freeze && os.IsNotExist(err) {
			got, err = want, os.WriteFile(path, want, 0o644)
		}
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("the frame format differs from %s (%v), which meters in the field follow", path, err)
		}
	}
}

// Some of version 1's vectors have FOpts with port 0. No encoder makes those now, but they must still verify.
func TestTheVectorsOfVersion1StillHold(t *testing.T) {
	bare, atRate := series{1, false}, series{1, true}
	first, spread, full := allProfiles[:frame.Spread], allProfiles[frame.Spread:frame.Full], allProfiles[frame.Full:]
	for path, lines := range map[string][]line{
		"../vectors.txt": slices.Concat(bare.draw(1, first, 12, frame.DefaultReadingLen), bare.draw(2, first, 3, 1, 7, 51, frame.MaxReadingLen),
			bare.draw(5, spread, 12, frame.DefaultReadingLen), bare.draw(6, spread, 6, 1, 7, 24, 51, frame.MaxReadingLen)),
		"../vectors-full.txt": slices.Concat(atRate.draw(7, full, 70, frame.DefaultReadingLen), atRate.draw(8, full, 8, 1, 7, 11, 24, 51, frame.MaxReadingLen),
			atRate.draw(9, allProfiles[:frame.Full], 40, 11)),
	} {
		text, err := os.ReadFile(path)
		wants := slices.DeleteFunc(strings.Split(string(text), "\n"), func(s string) bool { return s == "" || s[0] == '#' })
		if err != nil || len(wants) != len(lines) {
			t.Fatalf("%s has %d of %d vectors (%v)", path, len(wants), len(lines), err)
		}
		for i, l := range lines {
			forbidden := len(l.uplink.FOpts) > 0 && l.uplink.Header.Port == 0
			if l.String() != wants[i] && (!forbidden || !l.verifies(wants[i])) {
				t.Errorf("%s has\n%s\nand the encoder gives %s", path, wants[i], l.gives)
			}
		}
	}
}

// verifies reports whether the frame at the end of a file's line bears the vector's tag.
func (v vector) verifies(text string) bool {
	data, err := hex.DecodeString(text[strings.LastIndex(text, " ")+1:])
	layout := frame.Default().Layout(frame.Plain)
	if strings.Contains(text, "crc-off") {
		layout, v.session.Form = frame.LayoutOf(frame.Lean, len(data)), frame.Explicit
	}
	return err == nil && layout.Verify(data, &v.session, v.uplink.FCnt)
}

func TestTheVectorsCoverTheRelayPortInEveryProfile(t *testing.T) {
	for _, p := range allProfiles {
		if !slices.ContainsFunc(published(), func(l line) bool {
			return l.session.Profile == p && l.uplink.Header.Port == frame.RelayPort && (p == frame.Plain || strings.HasPrefix(l.gives, "crc-off"))
		}) {
			t.Errorf("no %v frame is on port 226", p)
		}
	}
}
