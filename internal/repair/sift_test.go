package repair_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

func TestNoiseIsDismissedAndRecoverableCopiesAreNot(t *testing.T) {
	const trials = 2000
	for _, p := range profiles {
		b, dismissed := newBench(frame.Default(), p, 1), 0
		for range trials {
			if b.Noise(frame.Default().Layout(p), b.hear(b.random(b.layout.Size()), nil, 7+b.IntN(6)), fleet) {
				dismissed++
			}
		}
		t.Logf("%v: dismissed %d of %d foreign frames", p, dismissed, trials)
		if dismissed < trials*3/4 {
			t.Errorf("%v: too few", p)
		}
		for _, name := range []string{"bytes", "symbols"} {
			lost, doubted := 0, 0
			for range trials {
				sent := b.send()
				if copies := b.hearModel(sent, name, 1); b.Noise(frame.Default().Layout(p), copies[0], fleet) {
					doubted++
					if b.recovers(sent, copies...) {
						lost++
					}
				}
			}
			t.Logf("%v, %s: dismissed %d of %d damaged copies, %d of them recoverable alone", p, name, doubted, trials, lost)
			if lost > trials/400 {
				t.Errorf("%v, %s: too many", p, name)
			}
		}
	}
}

func TestCopiesOfOneTransmissionAreSimilar(t *testing.T) {
	for _, p := range profiles {
		b := newBench(frame.Default(), p, 2)
		for _, name := range []string{"bytes", "symbols", "scattered", "lost-tail", "agreeing"} {
			for range 1000 {
				sent := b.send()
				if copies := b.hearModel(sent, name, 2); !repair.WorthJoining(copies[0].Frame, copies[1].Frame) &&
					b.recovers(sent, copies...) && !b.recovers(sent, copies[0]) && !b.recovers(sent, copies[1]) {
					t.Errorf("%v, %s: %x and %x need each other", p, name, copies[0].Frame, copies[1].Frame)
				}
			}
		}
		sent := b.send()
		masks := damage.Explosion(b.Rand, len(sent))
		if !repair.WorthJoining(b.hear(sent, masks[0], 7).Frame, b.hear(sent, masks[1], 7).Frame) {
			t.Errorf("%v: copies that differ in 20 places are not similar", p)
		}
	}
}

func TestAMetersNextFrameIsNotSimilar(t *testing.T) {
	for _, readingLen := range []int{1, 10, 40, 200} {
		f, _ := frame.NewFormat(readingLen)
		for _, p := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
			b := &bench{Rand: newBench(frame.Default(), p, 3).Rand, profile: p}
			s, reading := b.session(), b.random(readingLen)
			var last []byte
			for fcnt := range uint32(20_000) {
				u := frame.Uplink{FCnt: fcnt, Payload: reading}
				if p == frame.Plain {
					u.Header.Port, u.FOpts = 1, make([]byte, fcnt/100%16)
				}
				next, _, _ := f.Encode(nil, s, u)
				if repair.Similar(last, next) || !repair.Similar(next, next) {
					t.Fatalf("%v: %x and %x", p, last, next)
				}
				last = next
			}
		}
	}
}

func TestOnlyARealCopySharesAVerdict(t *testing.T) {
	for _, p := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		b, doubted := newBench(frame.Default(), p, 5), 0
		isCopy := func(heard, sent []byte) bool {
			o := repair.Original{Frame: sent, Profile: p, PayloadLen: frame.DefaultReadingLen}
			return o.HasCopy(heard, repair.Circumstances{OwnKeyStream: func() bool { return true }, Together: true})
		}
		for range 2000 {
			if sent := b.send(); !isCopy(b.hearModel(sent, "bytes", 1)[0].Frame, sent) {
				doubted++
			}
		}
		if doubted > 5 {
			t.Errorf("%v: %d real copies of 2000 were not recognised", p, doubted)
		}
		// An unrelated frame at the same address that has seven more bytes in common.
		sent, unrelated := b.send(), b.send()
		copy(unrelated, sent[:4])
		copy(unrelated[20:27], sent[20:])
		if !repair.Similar(unrelated, sent) || isCopy(unrelated, sent) {
			t.Errorf("%v: %x and %x", p, unrelated, sent)
		}
	}
}

func BenchmarkNoise(b *testing.B) {
	for _, p := range profiles {
		b.Run(p.String(), func(b *testing.B) {
			air := newBench(frame.Default(), p, 4)
			copies := make([]repair.Copy, 4096)
			for i := range copies {
				copies[i] = air.hear(air.random(air.layout.Size()), nil, 7+i%6)
			}
			for i := 0; b.Loop(); i++ {
				air.Noise(air.layout, copies[i%len(copies)], fleet)
			}
		})
	}
}
