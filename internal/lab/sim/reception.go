package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

// heardBy is the fixed distribution of copies a packet, in steps of 5%.
var heardBy = [20]int{1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4, 4, 5, 6, 7, 8}

// channels are the eight uplink frequencies of a usual EU868 plan.
var channels = [8]uint32{868_100_000, 868_300_000, 868_500_000, 867_100_000, 867_300_000, 867_500_000, 867_700_000, 867_900_000}

// station holds the quirks of one station's uplink and clock.
type station struct {
	lag      time.Duration // its usual lag
	clockErr time.Duration
	repeats  float64 // chance that it sends a report again
	stormy   bool
}

func newStations(r *rand.Rand, s Scenario, g region) []station {
	stations := make([]station, s.Stations)
	for i := range stations {
		st := station{lag: scale(80*time.Millisecond, math.Exp(r.NormFloat64())), repeats: 0.002}
		switch clock := r.Float64(); {
		case clock < 0.70: // GPS
		case clock < 0.97: // NTP
			st.clockErr = scale(20*time.Millisecond, r.NormFloat64())
		default:
			st.clockErr = scale(time.Second, r.NormFloat64())
		}
		if r.Float64() < s.Skewed {
			st.lag = scale(s.MaxLag, 0.6+0.4*r.Float64())
			st.clockErr = [...]time.Duration{-time.Second, time.Second, 30 * time.Minute}[r.IntN(3)]
			st.repeats = 0.1
		}
		stations[i] = st
	}
	if n := int(math.Round(s.StormStations * float64(s.Stations))); n > 0 {
		for _, i := range g.nearest(r.IntN(s.Stations), n) {
			stations[i].stormy = true
		}
	}
	return stations
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// receive decides which stations hear an emission, and how.
func (g *Generator) receive(r *rand.Rand, e emission) Transmission {
	s := &g.scenario
	t := e.Transmission
	t.FreqHz = channels[e.channel%uint64(len(channels))]
	rates := uint64(frame.MaxSF - frame.MinSF + 1)
	if g.mix != nil {
		rates = damage.SpreadingFactors
	}
	t.SF = frame.MinSF + int(streamRadio.draw(s.Seed, uint64(e.neighbour))%rates)

	frameBytes := s.FrameBytes
	if t.Payload != nil {
		frameBytes += len(t.Payload) - s.ReadingBytes
	}
	if s.Profile == frame.Full || t.FOpts != nil || t.ADRACKReq {
		frameBytes = Fleet{Format: frame.FormatOf(s.ReadingBytes), Profile: s.Profile}.OnAirSize(&t)
	}
	n := heardBy[r.IntN(len(heardBy))]
	var explosion [][]byte
	if !t.Noise && r.Float64()*s.Rate < s.Exploding {
		explosion = damage.Explosion(r, frameBytes)
		n = len(explosion)
	}
	near := g.region.near[g.home(e.neighbour)]
	n = min(n, len(near))
	air := damage.Air{SF: t.SF, Seed: r.Uint64()}
	t.Copies = make([]Copy, 0, n)
	var struck []int // the copies that the mix is to damage
	for rank, id := range near {
		missing := n - len(t.Copies)
		if missing == 0 {
			break
		}
		if len(near)-rank > missing && r.IntN(4) == 0 { // this one did not hear it
			continue
		}
		c := g.report(r, id, rank, t.SF)
		damaged := s.Damaged
		if g.stations[id].stormy && t.At >= s.StormFrom {
			damaged = stormDamaged
		}
		if explosion != nil {
			c.Flip = explosion[len(t.Copies)]
		} else if g.followsSignal {
			if air.Shortfall = -g.margin(r, e.neighbour, damaged); air.Shortfall > 0 {
				c.Flip = g.model.Mask(r, air, frameBytes)
			}
			c.SNR = float32(math.Round(4*(leastSNR(t.SF)-air.Shortfall)) / 4)
			c.RSSI = noiseFloor + float32(math.Round(float64(c.SNR)))
		} else if hit := r.Float64() < damaged; hit && g.mix != nil {
			struck = append(struck, len(t.Copies))
		} else if hit {
			c.Flip = g.model.Mask(r, air, frameBytes)
		}
		t.Copies = append(t.Copies, c)
	}
	if struck != nil {
		for i, mask := range g.mix.Masks(r, t.SF, frameBytes, len(struck)) {
			t.Copies[struck[i]].Flip = mask
		}
	}
	return t
}

// anyHearer draws one of the stations that hear some transmission of a meter, as receive would choose them.
func (g *Generator) anyHearer(meter uint32, seed uint64) *uint32 {
	d, near := dice(seed), g.region.near[g.home(meter)]
	rank := 0
	for hearers := 1 + d.below(heardBy[d.below(len(heardBy))]); rank < len(near)-1; rank++ {
		if d.below(4) != 0 {
			hearers--
		}
		if hearers == 0 {
			break
		}
	}
	return &near[rank]
}

// noiseFloor is in dBm, in 125 kHz.
const noiseFloor = -117

// leastSNR is what a spreading factor needs, in dB.
func leastSNR(sf int) float64 { return -7.5 - 2.5*float64(sf-7) }

// margin draws how far a copy is above leastSNR. Most of that is its meter's own, so a
// weak meter is weak at every station. The given share of all copies fall below.
func (g *Generator) margin(r *rand.Rand, meter uint32, damaged float64) float64 {
	const amongMeters, amongCopies = 4, 2 // standard deviations, in dB
	normal := func(share float64) float64 { return math.Sqrt2 * math.Erfinv(2*min(max(share, 1e-9), 1-1e-9)-1) }
	own := normal(float64(streamRadio.draw(g.scenario.Seed, 1<<32|uint64(meter))>>11) / (1 << 53))
	return amongMeters*own + amongCopies*r.NormFloat64() - math.Hypot(amongMeters, amongCopies)*normal(damaged)
}

// report draws all of a copy but its damage. Signal quality falls with the
// station's rank by distance, down to what the spreading factor can still
// demodulate. It is drawn apart from the damage, unless the model follows the signal.
func (g *Generator) report(r *rand.Rand, id uint32, rank, sf int) Copy {
	st := &g.stations[id]
	lag := scale(st.lag, 1+0.25*r.ExpFloat64())
	if r.IntN(50) == 0 {
		lag = scale(g.scenario.MaxLag, r.Float64())
	}
	snr := leastSNR(sf) + math.Abs(10/float64(1+rank)+4*r.NormFloat64())
	c := Copy{
		Station:  id,
		Lag:      min(lag, g.scenario.MaxLag).Truncate(time.Millisecond),
		ClockErr: st.clockErr.Truncate(time.Microsecond) + time.Duration(r.IntN(7)-3)*time.Microsecond,
		RSSI:     float32(noiseFloor + int(max(snr, 0)) + r.IntN(7)),
		SNR:      float32(int(snr*4)) / 4,
	}
	if r.Float64() < st.repeats {
		c.Repeat = 1 + r.IntN(2)
	}
	return c
}
