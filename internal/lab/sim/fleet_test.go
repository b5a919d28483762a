package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
)

func TestFrameCarriesTheMetersReading(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := Fleet{Seed: rapid.Uint64().Draw(t, "seed"), Format: frame.Default(), Profile: frame.Profile(rapid.IntRange(0, 2).Draw(t, "profile"))}
		meter, fcnt := rapid.Uint32Range(0, MaxMeters-1).Draw(t, "meter"), rapid.Uint32().Draw(t, "fcnt")
		sent, s, l := f.AppendFrame(nil, &Transmission{Meter: meter, FCnt: fcnt}), f.Session(meter), f.Layout()
		if len(sent) != l.Size() || !l.Verify(sent, &s, fcnt) || !bytes.Equal(l.Decrypt(nil, sent, &s, fcnt).Payload, f.AppendReading(nil, meter, fcnt)) {
			t.Fatalf("frame %x", sent)
		}
		if back, ok := f.Meter(f.EUI(meter)); !ok || back != meter {
			t.Fatalf("the EUI leads to meter %d", back)
		}
		at := slices.Collect(f.MetersAt(s.Addr))
		if !slices.Contains(at, meter) || slices.ContainsFunc(at, func(m uint32) bool { return f.Addr(m) != s.Addr }) {
			t.Fatalf("meters at %s: %v", s.Addr, at)
		}
		if last, ok := f.LastCounter(meter, fcnt); ok != (fcnt > 0) || ok && (last >= fcnt || fcnt-last > 16) {
			t.Fatalf("last counter %d, %v", last, ok)
		}
	})
}

func TestAddressesAreAsCrowdedAsChanceMakesThem(t *testing.T) {
	const sampled = 100_000
	f := Fleet{Seed: 5}
	var meters, taken float64
	for a := range frame.DevAddr(sampled) {
		n := 0.0
		for m := range f.MetersAt(AddrPrefix | a) {
			if m < FleetMeters {
				n++
			}
		}
		meters, taken = meters+n, taken+min(n, 1)
	}
	mean := float64(FleetMeters) / (1 << addressBits)
	near(t, "meters to an address", meters/sampled, mean, 0.01)
	near(t, "share of addresses taken", taken/sampled, 1-math.Exp(-mean), 0.015)
	if others := slices.Collect(f.MetersAt(1)); others != nil {
		t.Errorf("meters %v lie outside the prefix", others)
	}
}

func TestANarrowedFleetAndItsNoiseMeetItsCrowd(t *testing.T) {
	const meters, crowd, lines = 40_000, 8, 2000
	for _, profile := range []frame.Profile{frame.Plain, frame.Full, frame.Strong} {
		f := Fleet{Seed: 3, Format: frame.Default(), Profile: profile, Crowd: crowd}.Narrowed(meters)
		at := map[frame.NwkAddr]float64{}
		for m := range uint32(meters) {
			at[f.Addr(m).NwkAddr()]++
		}
		near(t, "meters to an address", meters/float64(len(at)), crowd, 0.05)
		if !slices.Contains(slices.Collect(f.MetersAt(f.Addr(7))), 7) {
			t.Error("a meter is not listed at its address")
		}
		var met float64
		for i := range time.Duration(lines) {
			noise := &Transmission{Noise: true, At: i, SF: 7}
			met += at[f.LayoutOf(noise).NwkAddr(f.AppendFrame(nil, noise))]
		}
		near(t, "meters at the address that noise shows", met/lines, crowd, 0.3)
	}
}

func TestNoiseIsOneSetOfBytesForEachLine(t *testing.T) {
	f := Fleet{Format: frame.Default(), Profile: frame.Lean}
	a, b := &Transmission{Noise: true, At: 1000}, &Transmission{Noise: true, At: 1000, Copies: []Copy{{Station: 4}}}
	if !bytes.Equal(f.AppendFrame(nil, a), f.AppendFrame(nil, a)) || bytes.Equal(f.AppendFrame(nil, a), f.AppendFrame(nil, b)) {
		t.Fatal("noise does not follow its line")
	}
}

func BenchmarkAppendFrame(b *testing.B) {
	f, t, buf := Fleet{Format: frame.Default(), Profile: frame.Strong}, Transmission{}, make([]byte, 64)
	for b.Loop() {
		t.Meter++
		f.AppendFrame(buf[:0], &t)
	}
}
