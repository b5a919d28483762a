package pilot

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/score"
)

const (
	// mostTrials bounds the replayed readings that need a search.
	mostTrials = 20_000
	// standInCounter is the counter of a reading that has no real one.
	standInCounter = 1000
)

// A part is a reading of the sample, ready to be replayed.
type part struct {
	*reading
	kind  *kind // nil if no sampled reading has its length, and it is not replayed
	fopts []byte
	sent  [][]heard
	// scars has one for each copy in sent, and is its own damage or borrowed.
	scars [][]scar
	// weight is how many readings it stands for. Some lost ones cannot be told from foreign frames.
	weight float64
	// unknown says that it is lost, and weaker than any known damage.
	unknown bool
	// run is what it carries, after what came before. It is nil if nothing hangs on it.
	run []sim.Sent

	replayed bool
	meter    uint32
}

// atRisk says that the first transmission had no clean copy.
func (p *part) atRisk() bool { return !slices.ContainsFunc(p.sent[0], heard.clean) }

func (p *part) readingBytes() int { return len(p.shown()) - plainOverhead - len(p.fopts) }

// goesPlain reports whether a profile would send it as it is sent today.
func (p *part) goesPlain(profile frame.Profile) bool {
	if profile == frame.Conformant {
		return p.kind == nil || len(p.shown())+frame.PayloadTagLen > frame.MaxSize
	}
	return profile == frame.Plain || p.kind == nil || len(p.fopts) > 0 && profile != frame.Full
}

// onAirSize is the length that its frame would have in a profile.
func (p *part) onAirSize(profile frame.Profile, sf int) int {
	if p.goesPlain(profile) {
		return len(p.shown()) + radioCRC/2
	}
	return sim.Fleet{Format: frame.FormatOf(p.readingBytes()), Profile: profile}.OnAirSize(&sim.Transmission{SF: sf, FOpts: p.fopts})
}

// cast prepares every reading, and chooses an even share of them to replay. Clean
// ones are among those, since repair learns from them and earns its risk budget by them.
func (s *Sample) cast() []*part {
	dice, payloads := streamReplay.rand(s.seed), newPayloads(s.meters.list, s.reception.readings)
	weights := map[int]float64{}
	parts, atRisk := make([]*part, len(s.reception.readings)), 0
	for i, r := range s.reception.readings {
		p := &part{reading: r, sent: r.transmissions(), weight: 1}
		p.kind, p.fopts = payloads.contentOf(dice, r)
		copies := 0
		for _, t := range p.sent {
			p.scars, copies = append(p.scars, s.scars(dice, r, t)), copies+len(t)
		}
		switch signal := s.library.signal; {
		case r.delivered():
		case signal.perDB > 0:
			p.weight = 1 / signal.counted(slices.Concat(p.sent...))
		default:
			if weights[copies] == 0 {
				weights[copies] = 1 / s.library.counted(copies)
			}
			p.weight = weights[copies]
		}
		p.unknown = !r.delivered() && s.library.signal.unknown(r.copies)
		if p.atRisk() {
			atRisk++
		}
		parts[i] = p
	}
	// Each is sent by a meter of its own, in a fleet that fills its addresses as the largest would.
	const stride = sim.FleetMeters / mostReadings
	dealt := map[*kind]int{}
	for i, p := range parts {
		p.meter, p.replayed = uint32(i*stride), dice.IntN(max(atRisk, 1)) < mostTrials
		if k := p.kind; k != nil && p.replayed && p.atRisk() {
			p.run = k.runs[dealt[k]%len(k.runs)]
			dealt[k]++
		}
	}
	return parts
}

func (s *Sample) scars(dice *rand.Rand, r *reading, t []heard) []scar {
	if !r.delivered() {
		return s.library.lend(dice, t, len(r.shown()))
	}
	scars := make([]scar, len(t))
	for i, h := range t {
		if !h.clean() {
			scars[i] = scarOf(h, r.sent)
		}
	}
	return scars
}

// log gives the chosen parts as a reception log for a profile. Its lines have no readings.
func (s *Sample) log(parts []*part, profile frame.Profile, chosen func(*part) bool) (log []sim.Transmission) {
	dice, stations := streamDamage.rand(s.seed), map[uint64]uint32{}
	for _, p := range parts {
		if p.kind == nil || !chosen(p) {
			continue
		}
		for i, t := range p.sent {
			line := sim.Transmission{
				At: s.since(t[0]), Meter: p.meter, FCnt: standInCounter, RandomBytes: p.readingBytes(), FreqHz: t[0].freqHz, SF: int(t[0].sf),
			}
			if len(p.fopts) > 0 {
				line.FOpts = p.fopts
			}
			size, place := p.onAirSize(profile, line.SF), dice.Float64()
			for j, h := range t {
				if _, known := stations[h.station]; !known {
					stations[h.station] = uint32(len(stations))
				}
				c := sim.Copy{Station: stations[h.station], Lag: s.since(h) - line.At, RSSI: h.rssi, SNR: h.snr}
				if !h.clean() {
					c.Flip = p.scars[i][j].fit(dice, size, place)
				}
				line.Copies = append(line.Copies, c)
			}
			log = append(log, line)
		}
	}
	slices.SortStableFunc(log, func(a, b sim.Transmission) int { return cmp.Compare(a.At, b.At) })
	return log
}

func (s *Sample) since(h heard) time.Duration {
	return h.time().Sub(s.reception.readings[0].copies[0].time())
}

// replay returns when each meter's reading would have been delivered under an option. It leaves the parts as they are.
// A profile's replay has none of the frames that it would send as plain.
func (s *Sample) replay(parts []*part, under option, proceed func(done float64) bool) map[uint32]time.Duration {
	chosen := func(p *part) bool { return p.replayed && p.goesPlain(under.profile) == (under.profile == frame.Plain) }
	log, byMeter := s.log(parts, under.profile, chosen), map[uint32]*part{}
	for _, p := range parts {
		if p.run != nil {
			byMeter[p.meter] = p
		}
	}
	for i := range log {
		t := &log[i]
		p := byMeter[t.Meter]
		if p == nil {
			continue
		}
		last := len(p.run) - 1
		t.Type, t.FCnt, t.Payload = p.kind.deviceType, p.run[last].FCnt, p.run[last].Payload
		if t.At == s.since(p.sent[0][0]) {
			t.Earlier = p.run[:last]
		}
	}
	delivered := map[uint32]time.Duration{}
	fleet, rate := sim.Fleet{Seed: s.seed, Format: frame.Default(), Profile: under.profile, Version: frame.Version, ReceivedCRC: under.receivedCRC}, max(s.fleetRate, 1)
	for id, at := range score.Deliveries(fleet, log, score.RepairIncome(rate)/rate, proceed) {
		delivered[id.Meter] = at
	}
	proceed(1)
	return delivered
}

// replayAll replays every option at once, and tells how far it is if that takes a while.
func (s *Sample) replayAll(ctx context.Context, parts []*part) ([]map[uint32]time.Duration, error) {
	var (
		replays sync.WaitGroup
		mu      sync.Mutex
		told    = time.Now()
	)
	s.logf("replaying")
	deliveries, shares := make([]map[uint32]time.Duration, len(options)), make([]float64, len(options))
	for i, under := range options {
		if s.onlyProfiles && i >= stockOption {
			break
		}
		replays.Go(func() {
			deliveries[i] = s.replay(parts, under, func(done float64) bool {
				mu.Lock()
				defer mu.Unlock()
				shares[i] = done
				if time.Since(told) >= s.tellEvery {
					s.logf("replaying: %.0f%% done", 100*slices.Min(shares))
					told = time.Now()
				}
				return ctx.Err() == nil
			})
		})
	}
	replays.Wait()
	return deliveries, ctx.Err()
}

// WriteLog writes the sample as a reception log, with masks of a profile's length.
// It has no keys, readings, MAC commands, addresses, counters or EUIs. A line of an unusual
// length has random bytes for a payload, since that is how a log gives a length.
func (s *Sample) WriteLog(w io.Writer, profile frame.Profile) error {
	log, dice := s.log(s.cast(), profile, func(*part) bool { return true }), streamLog.rand(s.seed)
	fleet := sim.Fleet{Seed: dice.Uint64(), Format: frame.Default()}
	for i := range log {
		if t := &log[i]; t.FOpts != nil {
			t.FOpts = make([]byte, len(t.FOpts))
		}
		if t := &log[i]; t.RandomBytes != frame.DefaultReadingLen {
			t.Payload = fleet.AppendPayload(nil, t)
		}
	}
	return sim.WriteLog(w, slices.Values(log))
}
