package sim

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/lab/sim/damage"
)

// Generator makes the log of a Scenario. But for Resume, it is safe for concurrent use.
type Generator struct {
	scenario      Scenario
	model         damage.Model
	mix           *damage.Mix // in place of model
	followsSignal bool
	region        region
	stations      []station
	order         shuffle // the order in which meters take turns

	// fleetSeed gives the meters their order, types, counters and readings.
	fleetSeed uint64
	turn      uint64 // the log's first, counted through all meters
	resumed   bool   // the meters' earlier readings are not the log's to give
}

// NewGenerator checks the scenario and lays out its region.
func NewGenerator(s Scenario) (*Generator, error) {
	if err := s.validate(); err != nil {
		return nil, err
	}
	model, err := damage.ByName(s.Model)
	mix := damage.MixByName(s.Model)
	if err != nil && mix == nil {
		return nil, err
	}
	r := regionRand(s.Seed)
	g := &Generator{
		scenario:      s,
		model:         model,
		mix:           mix,
		followsSignal: damage.FollowsSignal(s.Model),
		region:        newRegion(r, s.Stations),
	}
	g.setFleet(s.Seed)
	g.stations = newStations(r, s, g.region)
	return g, nil
}

func (g *Generator) setFleet(seed uint64) {
	g.fleetSeed, g.order = seed, newShuffle(uint64(g.scenario.Meters), streamOrder.draw(seed, 0))
}

// Resume makes the log go on where others stopped: with the meters of another seed,
// which have had so many turns between them. Its lines then have no Earlier. It
// must not be called while the log is being read.
func (g *Generator) Resume(fleetSeed, turn uint64) {
	g.setFleet(fleetSeed)
	g.turn, g.resumed = turn, true
}

// RoundsBefore counts a meter's turns among the first so many of a fleet of some size.
func (g *Generator) RoundsBefore(meter uint32, meters int, turns uint64) int {
	rounds := int(turns / uint64(meters))
	if newShuffle(uint64(meters), g.order.key).placeOf(uint64(meter)) < turns%uint64(meters) {
		rounds++
	}
	return rounds
}

// FirstCounter is the lowest counter that the meter has in this log, so a player
// can register the fleet without reading the log first. One meter in five starts
// beside a point where a short counter wraps, and one in fifty is new.
func (g *Generator) FirstCounter(meter uint32) uint32 { return FirstCounter(g.fleetSeed, meter) }

// FirstCounter is Generator.FirstCounter for any scenario with this seed.
func FirstCounter(seed uint64, meter uint32) uint32 {
	h := streamFirstCounter.draw(seed, uint64(meter))
	beside, anywhere := uint32(h>>8%16), uint32(h>>16%400_000)
	switch kind := h % 100; {
	case kind < 2:
		return 1 + beside
	case kind < 12:
		return 1<<8 - 8 + beside
	case kind < 22:
		return (1+anywhere%4)<<16 - 8 + beside
	default:
		return 1 + anywhere
	}
}

// Stations lists, in order, the stations that hear the meters of the scenario's
// share. A meter that collides with one of another share is heard where that one
// is, so with collisions it is all of them.
func (g *Generator) Stations() []uint32 {
	near := g.region.near
	if from, to := g.scenario.Share.Meters(g.scenario.Meters); from == to {
		return nil
	} else if g.scenario.Collide == 0 {
		near = near[g.home(from) : g.home(to-1)+1]
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(near...))))
}

func (g *Generator) home(meter uint32) int {
	return g.region.home((float64(meter) + 0.5) / float64(g.scenario.Meters))
}

// Stormy reports whether a station lies in the scenario's regional storm.
func (g *Generator) Stormy(station uint32) bool { return g.stations[station].stormy }

// An emission is a transmission before any station has heard it.
type emission struct {
	Transmission
	seed      uint64 // drives its reception
	neighbour uint32 // the meter whose place and spreading factor it has
	channel   uint64 // picks its frequency
	attempt   int
	round     uint32 // how many readings its meter has had before, Earlier ones aside
}

// retryAfter is how long a meter waits for an acknowledgement before it sends
// again. Being constant, it keeps the queue of retransmissions in time order.
const retryAfter = 6 * time.Second

// All yields the log in time order. The caller may keep what it is given.
func (g *Generator) All() iter.Seq[Transmission] {
	return func(yield func(Transmission) bool) {
		source := rand.NewPCG(0, 0)
		r := rand.New(source)
		var retries []*emission
		send := func(a attempt) bool {
			if a.retry != nil {
				retries = append(retries, a.retry)
			}
			return yield(a.Transmission)
		}
		retryBefore := func(now time.Duration) bool {
			for len(retries) > 0 && retries[0].At < now {
				e := retries[0]
				retries = retries[1:]
				if !send(g.attempt(source, r, *e)) {
					return false
				}
			}
			return true
		}
		for a := range g.firstAttempts() {
			if !retryBefore(a.At) || !send(a) {
				return
			}
		}
		retryBefore(g.scenario.Duration)
	}
}

// An attempt is an emission as it was heard, and its retransmission if it has one.
type attempt struct {
	Transmission
	retry *emission
}

// attempt depends on the emission alone. It seeds source, which must be r's.
func (g *Generator) attempt(source *rand.PCG, r *rand.Rand, e emission) attempt {
	source.Seed(e.seed, mix(e.seed+uint64(e.attempt)))
	a, s := attempt{Transmission: g.receive(r, e)}, &g.scenario
	if s.Surprise != "" && !e.Noise && e.attempt == 0 && (!s.SurpriseOnlyLost || !a.HasCleanCopy()) {
		s.Surprise.apply(a.Payload, s.Population.Source(g.fleetSeed, a.Meter), e.seed) // retransmissions share the bytes
	}
	if !e.Noise && e.attempt < maxRetransmissions && r.Float64() < s.Retransmit {
		a.retry = new(e)
		a.retry.At, a.retry.channel, a.retry.attempt, a.retry.Earlier = e.At+retryAfter, r.Uint64(), e.attempt+1, nil
	}
	return a
}

// firstAttempts works some batches ahead, on several cores. One makes only about 400,000 a second.
func (g *Generator) firstAttempts() iter.Seq[attempt] {
	type batch struct {
		emissions []emission
		attempts  []attempt
		made      sync.WaitGroup
	}
	const batchSize = 512
	return func(yield func(attempt) bool) {
		next, stop := iter.Pull(g.emissions())
		defer stop()
		begin := func(b *batch) {
			for b.emissions, b.attempts = b.emissions[:0], b.attempts[:0]; len(b.emissions) < batchSize; {
				e, more := next()
				if !more {
					break
				}
				b.emissions = append(b.emissions, e)
			}
			b.made.Go(func() {
				source := rand.NewPCG(0, 0)
				r := rand.New(source)
				for _, e := range b.emissions {
					b.attempts = append(b.attempts, g.attempt(source, r, g.withReading(e)))
				}
			})
		}
		var ahead [16]batch
		for i := range ahead {
			begin(&ahead[i])
			defer ahead[i].made.Wait()
		}
		for i := 0; len(ahead[i].emissions) > 0; i = (i + 1) % len(ahead) {
			ahead[i].made.Wait()
			for _, a := range ahead[i].attempts {
				if !yield(a) {
					return
				}
			}
			begin(&ahead[i])
		}
	}
}

// emissions yields the first attempts and the noise of the scenario's share, as a
// Poisson process. Every share walks the whole process, which is the cheap part.
func (g *Generator) emissions() iter.Seq[emission] {
	return func(yield func(emission) bool) {
		s := g.scenario
		r := rand.New(rand.NewPCG(streamArrivals.draw(s.Seed, 0), 0))
		from, to := s.Share.Meters(s.Meters)
		var seconds float64
		readings := g.turn
		var last emission
		for n := uint64(0); ; n++ {
			e := emission{seed: streamReception.draw(s.Seed, n)}
			e.Noise = r.Float64() < s.Noise
			if !e.Noise {
				e.Meter = uint32(g.order.at(readings % uint64(s.Meters)))
				e.round = uint32(readings / uint64(s.Meters))
				readings++
			}
			seconds += r.ExpFloat64() * (1 - s.Noise) / s.rateAt(seconds)
			if seconds >= s.Duration.Seconds() {
				return
			}
			e.At, e.neighbour, e.channel = time.Duration(seconds*1e6)*time.Microsecond, e.Meter, r.Uint64()
			if e.Noise {
				e.neighbour = r.Uint32N(uint32(s.Meters))
			} else if n > 0 && r.Float64() < s.Collide {
				e.At, e.neighbour, e.channel = last.At, last.neighbour, last.channel
			}
			last = e
			owner := e.Meter
			if e.Noise {
				owner = e.neighbour
			}
			if owner >= from && owner < to && !yield(e) {
				return
			}
		}
	}
}

// withReading gives a meter's emission its counter and what it carries.
func (g *Generator) withReading(e emission) emission {
	if e.Noise {
		return e
	}
	p, seed := g.scenario.Population, g.fleetSeed
	sent := p.Reading(seed, e.Meter, uint32(p.Earlier)+e.round)
	e.FCnt, e.Payload, e.Type = sent.FCnt, sent.Payload, p.Sender(seed, e.Meter).Type
	if dice := mix(e.seed); float64(dice>>11)/(1<<53) < g.scenario.FOpts {
		e.FOpts = macCommands(1+int(dice%5), dice)
	}
	e.ADRACKReq = float64(mix(^e.seed)>>11)/(1<<53) < g.scenario.ADRACKReq
	if e.round == 0 && !g.resumed {
		e.Earlier = p.Readings(seed, e.Meter, 0, p.Earlier)
		for i := range e.Earlier {
			e.Earlier[i].Station = g.anyHearer(e.Meter, streamReception.draw(e.seed, uint64(i)))
		}
	}
	return e
}

func (s Scenario) rateAt(seconds float64) float64 {
	if second := int64(seconds) % 10; second >= 2 && second < 7 {
		return s.Rate * s.Burst
	}
	return s.Rate
}
