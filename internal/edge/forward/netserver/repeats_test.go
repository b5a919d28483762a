package netserver

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func at(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func TestRetransmissionOrCopy(t *testing.T) {
	const a, b, c = 1, 2, 3
	const us = 1_000_000
	first := sighting{a, 1<<32 - us, 1, at(0)} // its counter wraps a second later
	for name, test := range map[string]struct {
		then []sighting
		want []bool
	}{
		"another station, 3 s late":            {[]sighting{{b, 5, 1, at(3)}}, []bool{false}},
		"the same report, resent 8 s later":    {[]sighting{{a, first.tmst, 1, at(8)}}, []bool{false}},
		"a ghost on another channel":           {[]sighting{{a, first.tmst + 4, 2, at(0)}, {b, 5, 2, at(0.2)}}, []bool{false, false}},
		"the same station, in one late burst":  {[]sighting{{a, 2 * us, 1, at(0.1)}}, []bool{true}},
		"another station on the same channel":  {[]sighting{{b, 5, 1, at(4)}}, []bool{true}},
		"another station on another channel":   {[]sighting{{b, 5, 2, at(2)}}, []bool{true}},
		"a station whose forwarder restarted":  {[]sighting{{a, 3 << 30, 2, at(7)}}, []bool{true}},
		"copies of a retransmission":           {[]sighting{{b, 5, 2, at(7)}, {a, 6 * us, 2, at(8)}, {c, 9, 2, at(10)}}, []bool{true, false, false}},
		"the first, resent after the second":   {[]sighting{{a, 6 * us, 2, at(7)}, {a, first.tmst, 1, at(9)}}, []bool{true, false}},
		"a retransmission after all is let go": {[]sighting{{b, 5, 1, at(15)}, {c, 5, 1, at(60)}}, []bool{true, true}},
	} {
		var r repeats
		r.observe(uplink{}, first, first.arrived)
		for i, s := range test.then {
			if got := r.observe(uplink{}, s, s.arrived); got != test.want[i] {
				t.Errorf("%s: sighting %d is new: %v", name, i, got)
			}
		}
	}
}

// transmit plays frames that are each sent three times, and heard by a random few
// of five stations with up to 3 s of lag. It counts the transmissions that were
// heard and not forwarded, and the forwards beyond one a transmission.
func transmit(seed uint64, frames int, receiveDelay float64) (heard, missed, extra int) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range frames {
		type copyOf struct {
			sighting
			transmission int
		}
		var copies []copyOf
		counters := [5]uint32{random.Uint32(), random.Uint32(), random.Uint32(), random.Uint32(), random.Uint32()}
		for transmission, sent := 0, 0.0; transmission < 3; transmission++ {
			channel := random.Uint32N(8)
			for station, counter := range counters {
				if random.IntN(2) == 0 {
					copies = append(copies, copyOf{sighting{uint64(station), counter + uint32(sent*1e6), channel, at(sent + 3*random.Float64())}, transmission})
				}
			}
			sent += receiveDelay + 1 + 1 + 2*random.Float64() // the second window, then ACK_TIMEOUT
		}
		slices.SortFunc(copies, func(x, y copyOf) int { return cmp.Compare(x.arrived.UnixNano(), y.arrived.UnixNano()) })
		var r repeats
		forwards := map[int]int{}
		for _, c := range copies {
			forwards[c.transmission] += 0
			if r.observe(uplink{}, c.sighting, c.arrived) {
				forwards[c.transmission]++
			}
		}
		for _, n := range forwards {
			heard, missed, extra = heard+1, missed+max(1-n, 0), extra+max(n-1, 0)
		}
	}
	return heard, missed, extra
}

func TestEachTransmissionIsForwardedOnce(t *testing.T) {
	if heard, missed, extra := transmit(1, 20_000, 5); missed+extra > 0 {
		t.Errorf("receive delay 5 s: of %d, %d missed and %d extra", heard, missed, extra)
	}
	// No answer is in time with this much lag, so this only bounds the waste.
	heard, missed, extra := transmit(2, 20_000, 1)
	t.Logf("receive delay 1 s: of %d, %d missed and %d extra", heard, missed, extra)
	if 20*(missed+extra) > heard {
		t.Fail()
	}
}
