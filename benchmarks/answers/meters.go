package main

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// These are LoRaWAN's defaults.
const (
	receiveDelay = time.Second
	// A meter that has heard nothing in either window sends again within retrySpread of retryAfter.
	retryAfter, retrySpread = receiveDelay + 2*time.Second, 2 * time.Second
	mostAttempts            = 8
)

// A window is when a meter listens.
type window int

const (
	unanswered window = iota
	rx1
	rx2
)

func (w window) opensAfter() time.Duration { return receiveDelay + time.Duration(w-rx1)*time.Second }

// reading is the truth about one frame. Times count from the log's start.
type reading struct {
	addr      frame.DevAddr
	confirmed bool
	mu        sync.Mutex
	attempts  []*attempt
}

type attempt struct {
	at          time.Duration
	frequencyHz uint32
	copies      []sim.Copy // whose lags include the backhaul

	first    *sim.Copy // to reach the server
	arrived  time.Duration
	bestRSSI float32 // of the copies that the server chose from
	answered window

	// The cluster's feeds say these.
	gaveReading bool
	matchedAt   []uint64 // stations
}

// find returns the attempt that a gateway heard at some reading of its counter.
func (r *reading) find(gateway uint64, tmst uint32) (*attempt, *sim.Copy) {
	for _, a := range r.attempts {
		for i, c := range a.copies {
			if play.StationEUI(c.Station) == gateway && c.Tmst(a.at) == tmst {
				return a, &a.copies[i]
			}
		}
	}
	return nil, nil
}

// meters send the log, and listen for their answers.
type meters struct {
	fleet  sim.Fleet
	radio  *sim.Generator
	oneWay time.Duration
	start  atomic.Pointer[time.Time]

	all           []*reading
	byID, byFrame sync.Map // of sim.ReadingID, and of the standard frame's bytes
}

func (m *meters) now() time.Duration {
	if start := m.start.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

// withRetries yields a log just ahead of its time, so that it can add what unanswered meters send again.
func (m *meters) withRetries(log iter.Seq[sim.Transmission], stations int) iter.Seq[sim.Transmission] {
	const step, ahead = 2 * time.Millisecond, 200 * time.Millisecond
	return func(yield func(sim.Transmission) bool) {
		next, stop := iter.Pull(log)
		defer stop()
		planned := map[time.Duration][]sim.Transmission{} // by step
		fresh, more := next()
		var at time.Duration
		for began := time.Now(); more || len(planned) > 0; at += step {
			time.Sleep(at - ahead - time.Since(began))
			due := []sim.Transmission{{At: at, Noise: true}} // which nobody hears, and keeps the player's batches short
			for _, t := range planned[at] {
				if !m.isAnswered(t) {
					due = append(due, m.radio.Again(t, at))
				}
			}
			delete(planned, at)
			for ; more && fresh.At < at+step; fresh, more = next() {
				due = append(due, fresh)
			}
			for _, t := range due {
				if m.send(t) {
					again := (at + retryAfter + (t.At+time.Duration(t.Meter))*7919%retrySpread).Truncate(step)
					planned[again] = append(planned[again], t)
				}
				if !yield(t) {
					return
				}
			}
		}
		yield(heardByAll(at+lastRefusalWithin, stations))
	}
}

// lastRefusalWithin of the last chance of a retry, every late downlink has been refused.
const lastRefusalWithin = 2 * time.Second

// heardByAll is noise that ends a run. An agent tells of late answers with its next report, which a real one always has.
func heardByAll(at time.Duration, stations int) sim.Transmission {
	t := sim.Transmission{At: at, Noise: true, FreqHz: 868_100_000, SF: 7}
	for station := range uint32(stations) {
		t.Copies = append(t.Copies, sim.Copy{Station: station, RSSI: -100})
	}
	return t
}

// send records a transmission, and reports whether its meter would try again.
func (m *meters) send(t sim.Transmission) bool {
	for i := range t.Copies {
		t.Copies[i].Lag += m.oneWay
	}
	if t.Noise {
		return false
	}
	session := m.fleet.Session(t.Meter)
	stored, known := m.byID.LoadOrStore(sim.ReadingID{Meter: t.Meter, FCnt: t.FCnt}, &reading{addr: session.Addr, confirmed: session.Usual.Confirmed})
	r := stored.(*reading)
	if !known {
		m.all = append(m.all, r)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.attempts = append(r.attempts, &attempt{at: t.At, frequencyHz: t.FreqHz, copies: t.Copies})
	return r.confirmed && len(r.attempts) < mostAttempts
}

// visit calls f with a reading, if there is one under that key.
func visit(readings *sync.Map, key any, f func(*reading)) {
	if stored, known := readings.Load(key); known {
		r := stored.(*reading)
		r.mu.Lock()
		defer r.mu.Unlock()
		f(r)
	}
}

func (m *meters) isAnswered(t sim.Transmission) (answered bool) {
	visit(&m.byID, sim.ReadingID{Meter: t.Meter, FCnt: t.FCnt}, func(r *reading) {
		answered = slices.ContainsFunc(r.attempts, func(a *attempt) bool { return a.answered != unanswered })
	})
	return answered
}

// encoded gives a reading's standard frame, before any station hears it.
func (m *meters) encoded(id sim.ReadingID, phyPayload []byte) {
	visit(&m.byID, id, func(r *reading) { m.byFrame.Store(string(phyPayload), r) })
}

// arrived takes the server's copies in the order in which it got them.
func (m *meters) arrived(got arrival) {
	now := time.Unix(0, got.UnixNano).Sub(*m.start.Load())
	visit(&m.byFrame, string(got.PHYPayload), func(r *reading) {
		switch a, c := r.find(got.Gateway, got.Tmst); {
		case a == nil:
		case a.first == nil:
			a.first, a.arrived, a.bestRSSI = c, now, c.RSSI
		case now-a.arrived < collectFor:
			a.bestRSSI = max(a.bestRSSI, c.RSSI)
		}
	})
}

// answer gives a gateway a downlink that has yet to cross the backhaul, and reports whether it can be sent at its time.
func (m *meters) answer(phyPayload []byte, gateway uint64, tmst uint32) (inTime bool) {
	const queueAhead = 32500 * time.Microsecond // Semtech's packet forwarder refuses any later one
	visit(&m.byFrame, string(phyPayload), func(r *reading) {
		for _, w := range []window{rx1, rx2} {
			if a, _ := r.find(gateway, tmst-uint32(w.opensAfter().Microseconds())); a != nil && m.now()+m.oneWay+queueAhead < a.at+w.opensAfter() {
				if inTime = true; a.answered != rx1 {
					a.answered = w
				}
			}
		}
	})
	return inTime
}
