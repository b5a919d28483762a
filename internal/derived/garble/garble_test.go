package garble

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// A style makes a meter's payload.
type style func(source *rand.ChaCha8, meter uint64, payload []byte)

func random(source *rand.ChaCha8, _ uint64, payload []byte) { _, _ = source.Read(payload) }

func zeroPadded(source *rand.ChaCha8, _ uint64, payload []byte) {
	clear(payload)
	_, _ = source.Read(payload[:len(payload)/2])
}

// dense has no zeros, and only its first quarter is the same each time.
func dense(source *rand.ChaCha8, meter uint64, payload []byte) {
	_, _ = source.Read(payload)
	for i := range payload {
		if i < len(payload)/4 {
			payload[i] = byte(meter) + byte(i)
		}
		payload[i] = max(payload[i], 1)
	}
}

type fleet struct {
	Watch
	source *rand.ChaCha8
	now    time.Duration
	length int
}

func newFleet(length int) *fleet {
	return &fleet{source: rand.NewChaCha8([32]byte{byte(length)}), length: length}
}

// rounds has meters 1 to count send, in the same order each time. Those named in wrong send random bytes.
func (f *fleet) rounds(rounds int, count uint64, usual style, wrong ...uint64) *api.PayloadLooks {
	payload := make([]byte, f.length)
	for range rounds {
		f.now += 15 * time.Minute
		for meter := uint64(1); meter <= count; meter++ {
			usual(f.source, meter, payload)
			if slices.Contains(wrong, meter) {
				random(f.source, meter, payload)
			}
			f.Observe(f.now, &Reading{Type: "water", EUI: meter, Session: meter, Port: 1, Payload: payload})
		}
	}
	return f.Looks()[0]
}

func wantNamed(t *testing.T, looks *api.PayloadLooks, want ...uint64) {
	t.Helper()
	if !Orderly(looks.Orderly, looks.Random) || !slices.Equal(looks.RandomDevEuis, want) || int(looks.RandomMeters) != len(want) {
		t.Errorf("the type looks like {%v}, want it orderly but for the meters %v", looks, want)
	}
}

func TestOnlyTheMetersWithRandomPayloadsAreNamed(t *testing.T) {
	for name, usual := range map[string]style{"zero-padded": zeroPadded, "dense": dense} {
		for length, rounds := range map[int]int{4: 25, 11: 10, 40: 4, 222: 4} {
			t.Run(fmt.Sprint(name, length), func(t *testing.T) {
				wantNamed(t, newFleet(length).rounds(rounds, 1000, usual, 17, 900), 17, 900)
			})
		}
	}
}

func TestAClearHeaderOfAnyShareShowsOrder(t *testing.T) {
	for _, constant := range []int{1, 2, 4, 9} {
		for _, length := range []int{17, 37, 53, 101, 222} {
			sealed := func(source *rand.ChaCha8, _ uint64, payload []byte) {
				random(source, 0, payload)
				copy(payload[1:], "\x7a\x00\x60\x05\x44\x01\x06\x2c\x2d"[:constant])
			}
			t.Run(fmt.Sprint(constant, " of ", length), func(t *testing.T) {
				wantNamed(t, newFleet(length).rounds(12, 1000, sealed, 17, 900), 17, 900)
			})
		}
	}
}

func TestATypeWhosePayloadsAllLookRandomIsNotOrderly(t *testing.T) {
	f := newFleet(40)
	for range 10 {
		if looks := f.rounds(4, 3*mostWatched, random); Orderly(looks.Orderly, looks.Random) {
			t.Fatalf("the type looks like {%v}", looks)
		}
	}
	if most := 2 * 3 * mostWatched / thinning; len(f.watched) > most {
		t.Errorf("%d meters are still watched, and %d would do", len(f.watched), most)
	}
}

func TestMetersTakeTurnsWhenThereAreTooManyToWatch(t *testing.T) {
	const meters = 5 * mostWatched
	f := newFleet(40)
	wantNamed(t, f.rounds(12, meters, dense, meters-3), meters-3)
	if len(f.watched) > mostWatched {
		t.Errorf("%d meters are watched", len(f.watched))
	}
}

func TestAMeterIsNoLongerNamedOnceItsPayloadsShowOrder(t *testing.T) {
	f := newFleet(40)
	wantNamed(t, f.rounds(4, 100, dense, 7, 8), 7, 8)
	f.Forget(8)
	wantNamed(t, f.Looks()[0], 7)
	wantNamed(t, f.rounds(1, 100, dense, 7), 7)
	wantNamed(t, f.rounds(2, 100, dense))
}

func TestSilentMetersGiveUpTheirPlaces(t *testing.T) {
	f := newFleet(40)
	f.rounds(1, mostWatched, dense)
	f.now += patience
	payload := make([]byte, 40)
	for range 4 {
		random(f.source, 0, payload)
		f.Observe(f.now, &Reading{Type: "water", EUI: 1 << 40, Session: 1 << 40, Port: 1, Payload: payload})
	}
	if named := f.Looks()[0].RandomDevEuis; !slices.Equal(named, []uint64{1 << 40}) {
		t.Errorf("named %v", named)
	}
}

func TestPayloadsOfDifferentPortsAreNotCompared(t *testing.T) {
	f := newFleet(40)
	var onPort [2][40]byte
	dense(f.source, 1, onPort[0][:])
	dense(f.source, 99, onPort[1][:])
	for i := range 40 {
		f.Observe(0, &Reading{Type: "water", EUI: 1, Session: 1, Port: uint8(1 + i%2), Payload: onPort[i%2][:]})
		if looks := f.Looks()[0]; looks.Random > 0 {
			t.Fatalf("the type looks like {%v}", looks)
		}
	}
}

func BenchmarkObserve(b *testing.B) {
	for name, usual := range map[string]style{"zero-padded": zeroPadded, "dense": dense, "random": random} {
		b.Run(name, func(b *testing.B) {
			const meters, samples = 562_500, 4099 // one shard of 48, at 27M meters
			f, payloads := newFleet(40), make([][40]byte, samples)
			for i := range payloads {
				usual(f.source, 0, payloads[i][:])
			}
			for i := uint64(0); b.Loop(); i++ {
				f.Observe(0, &Reading{Type: "water", EUI: i % meters, Session: i % meters * 0x9e3779b97f4a7c15, Port: 1, Payload: payloads[i%samples][:]})
			}
		})
	}
}

func TestALargeFleetOfRandomPayloadsNeverLooksOrderly(t *testing.T) {
	f := newFleet(40)
	f.rounds(3, 60_000, random)
	// The first few meters are judged, and the others' fourth readings have yet to come.
	if looks := f.rounds(1, 50, random); looks.RandomMeters == 0 || Orderly(looks.Orderly, looks.Random) {
		t.Errorf("the type looks like {%v}", looks)
	}
}

func TestAWatchedMeterOutlastsThousandsThatAreForgotten(t *testing.T) {
	var w Watch
	observe := func(session uint64) {
		w.Observe(0, &Reading{Session: session, Payload: []byte("no zeros here")})
	}
	const staying = 1024
	for session := range uint64(staying + 2*mostWatched) {
		if observe(session); session >= staying {
			w.Forget(session)
		}
	}
	if w.meterOf(1) == nil || w.mayWatch[staying/64] != 0 {
		t.Errorf("the meter is %v, and the filter still has %x of the others", w.meterOf(1), w.mayWatch[staying/64])
	}
}
