// Package check compares the C encoder with the Go one.
package check

import (
	"cmp"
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

const vectorsHeading = `# Test vectors of frame version %d, one a line:
#   profile reading-length address NwkSKey AppSKey usual-flags usual-port counter flags port FOpts payload = radio-CRC frame
# Flags: C confirmed, A ADR, K ACK, R ADRACKReq, B class B, N no port. "-" is none.
`

const rateHeading = `# More test vectors, for the profile full, for limits on a frame's length and for port 226.
# They are as in vectors.txt, with two more columns before the "=": spreading-factor max-on-air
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

// vectors gives lines as in vectors.txt: each for every profile at every reading length.
func vectors(seed uint64, profiles []frame.Profile, each int, readingLens ...int) []string {
	return draw(seed, false, profiles, each, readingLens)
}

// rateVectors gives lines as in vectors-full.txt.
func rateVectors(seed uint64, profiles []frame.Profile, each int, readingLens ...int) []string {
	return draw(seed, true, profiles, each, readingLens)
}

func draw(seed uint64, atRate bool, profiles []frame.Profile, each int, readingLens []int) (lines []string) {
	r := rand.New(rand.NewPCG(seed, 0))
	for _, n := range readingLens {
		format, err := frame.NewFormat(n)
		for _, p := range profiles {
			for range each {
				v, output := randomVector(r, p, max(n, 1)), "refused"
				v.readingLen = n
				var rate string
				if atRate {
					v.atRate(r)
					rate = fmt.Sprintf(" %d %d", v.uplink.SF, v.uplink.MaxOnAir)
				}
				if err == nil {
					output = v.output(format)
				}
				lines = append(lines, v.input()+rate+" = "+output)
			}
		}
	}
	return lines
}

var allProfiles = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread, frame.Full}

var published = sync.OnceValue(func() []string {
	first, spread := allProfiles[:frame.Spread], allProfiles[frame.Spread:frame.Full]
	return slices.Concat(vectors(1, first, 12, frame.DefaultReadingLen), vectors(2, first, 3, 1, 7, 51, frame.MaxReadingLen),
		vectors(5, spread, 12, frame.DefaultReadingLen), vectors(6, spread, 6, 1, 7, 24, 51, frame.MaxReadingLen))
})

var publishedAtRates = sync.OnceValue(func() []string {
	others, full := allProfiles[:frame.Full], allProfiles[frame.Full:]
	return slices.Concat(rateVectors(7, full, 70, frame.DefaultReadingLen), rateVectors(8, full, 8, 1, 7, 11, 24, 51, frame.MaxReadingLen),
		rateVectors(9, others, 40, 11))
})

func TestPublishedVectorsAreTheGoEncoders(t *testing.T) {
	for path, want := range map[string]string{
		"../vectors.txt":      fmt.Sprintf(vectorsHeading, frame.Version) + strings.Join(published(), "\n") + "\n",
		"../vectors-full.txt": rateHeading + strings.Join(publishedAtRates(), "\n") + "\n",
	} {
		got, err := os.ReadFile(path)
		if *freeze && os.IsNotExist(err) {
			got, err = []byte(want), os.WriteFile(path, []byte(want), 0o644)
		}
		if err != nil || string(got) != want {
			t.Errorf("the frame format differs from %s (%v), which meters in the field follow", path, err)
		}
	}
}

func TestTheVectorsCoverTheRelayPortInEveryProfile(t *testing.T) {
	for _, p := range allProfiles {
		if !slices.ContainsFunc(publishedAtRates(), func(line string) bool {
			columns := strings.Fields(line)
			return columns[0] == p.String() && columns[9] == "226" && (p == frame.Plain || strings.Contains(line, "crc-off"))
		}) {
			t.Errorf("no %v frame is on port 226", p)
		}
	}
}
