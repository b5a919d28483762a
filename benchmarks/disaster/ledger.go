package main

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/audit"
)

// phase is a part of the run.
type phase uint32

const (
	warming phase = iota
	calm
	backingUp
	backedUp
	down
	catchingUp
	phases
)

// fate is what has become of a reading, in bits.
const (
	heardClean uint32 = 1 << iota
	ackedClean
	byLostCluster
	byRestoredCluster
)

type reading struct {
	frame, payload uint64 // hashes
	phase          phase
	fate           atomic.Uint32
}

type readingName struct {
	eui  uint64
	fcnt uint32
}

// ledger is the play.Sink, and follows each reading. Package audit cannot, since it holds a cluster to promises that end with its disks.
type ledger struct {
	seed     maphash.Seed
	phase    atomic.Uint32
	gateways gateways

	readings []reading // by audit.Origin
	used     atomic.Uint32
	origins  [64]struct {
		sync.Mutex
		of map[readingName]audit.Origin
	}
	delivered, wrong, repeats atomic.Int64

	mu    sync.Mutex
	waits [phases]*hdr.Histogram // of the acknowledgements, in ms, by the phase of the offer
}

func newLedger(mostReadings int) *ledger {
	l := &ledger{seed: maphash.MakeSeed(), readings: make([]reading, 1+mostReadings)}
	for i := range l.origins {
		l.origins[i].of = map[readingName]audit.Origin{}
	}
	for p := range l.waits {
		l.waits[p] = hdr.New(1, 24*time.Hour.Milliseconds(), 3)
	}
	return l
}

func (l *ledger) enter(p phase) { l.phase.Store(uint32(p)) }

func (l *ledger) Sent(tx audit.Transmission) audit.Origin {
	stripe, name := &l.origins[tx.DevEUI%64], readingName{tx.DevEUI, tx.FCnt}
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.of[name] == audit.Noise {
		stripe.of[name] = audit.Origin(l.used.Add(1))
		r := &l.readings[stripe.of[name]]
		r.frame, r.payload, r.phase = maphash.Bytes(l.seed, tx.Frame), maphash.Bytes(l.seed, tx.Payload), phase(l.phase.Load())
	}
	return stripe.of[name]
}

func (l *ledger) Offer(index uint32, report *api.Report, origin audit.Origin, due time.Time) {
	o := offer{dueUnixMs: due.UnixMilli(), phase: phase(l.phase.Load())}
	if r := &l.readings[origin]; origin != audit.Noise && r.frame == maphash.Bytes(l.seed, report.Frame) {
		r.fate.Or(heardClean)
		o.clean = origin
	}
	l.gateways[index].hear(report, due, o)
}

func (l *ledger) acked(o offer, at time.Time) {
	l.readings[o.clean].fate.Or(ackedClean)
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.waits[o.phase].RecordValue(at.UnixMilli() - o.dueUnixMs) // no run lasts a day
}

// reader returns a handler of one cluster's readings.
func (l *ledger) reader(cluster uint32) func(*api.ReadingBatch) {
	return func(batch *api.ReadingBatch) {
		for _, got := range batch.Readings {
			stripe := &l.origins[got.DevEui%64]
			stripe.Lock()
			origin := stripe.of[readingName{got.DevEui, got.Fcnt}]
			stripe.Unlock()
			if r := &l.readings[origin]; origin == audit.Noise || r.payload != maphash.Bytes(l.seed, got.Payload) {
				l.wrong.Add(1)
			} else if r.fate.Or(cluster)&cluster != 0 {
				l.repeats.Add(1)
			}
		}
		l.delivered.Add(int64(len(batch.Readings)))
	}
}

// count returns how many readings of some phases have all of one fate and none of another.
func (l *ledger) count(from, to phase, has, lacks uint32) (n int64) {
	for i := range l.used.Load() {
		r := &l.readings[1+i]
		if fate := r.fate.Load(); r.phase >= from && r.phase <= to && fate&has == has && fate&lacks == 0 {
			n++
		}
	}
	return n
}

// recovered returns the share of a phase's readings with no clean copy that a cluster has delivered.
func (l *ledger) recovered(p phase, cluster uint32) float64 {
	return float64(l.count(p, p, cluster, heardClean)) / float64(max(l.count(p, p, 0, heardClean), 1))
}
