package play

import (
	"context"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/sim"
)

const (
	// tick is the schedule's resolution. A report is offered at the first tick
	// after its time, and that wait counts against the service like any other.
	tick = time.Millisecond
	// lead is how long before its time a transmission is encoded.
	lead = 100 * time.Millisecond
	// chunkSize keeps the encoding of one chunk well under a tick.
	chunkSize   = 64
	chunksAhead = 4096
)

// Sink takes the reports of a Schedule, from several goroutines at once.
type Sink interface {
	// Sent is told what a meter sent, ahead of its copies.
	Sent(audit.Transmission) audit.Origin
	// Offer is given a copy when it is due. It must not block or keep the report,
	// whose id it may set.
	Offer(station uint32, report *api.Report, origin audit.Origin, due time.Time)
}

// Schedule plays a log in real time, in an open loop: nothing that the sink does
// moves a later report's time. It returns how late it was itself, in microseconds.
func Schedule(ctx context.Context, log iter.Seq[sim.Transmission], fleet sim.Fleet, start time.Time, sink Sink) *hdr.Histogram {
	return scheduleInTurns(ctx, log, fleet, start, sink, tick)
}

// scheduleInTurns offers each station its reports together, once in every period. The stations'
// turns are spread evenly over it. The wait for a turn is not the schedule's own lateness.
func scheduleInTurns(ctx context.Context, log iter.Seq[sim.Transmission], fleet sim.Fleet, start time.Time, sink Sink, period time.Duration) *hdr.Histogram {
	chunks := make(chan []sim.Transmission, chunksAhead)
	var running sync.WaitGroup
	// Half of the cores, since the sockets and the feeds cost more than this.
	workers, encoding := make([]*worker, min(1+runtime.GOMAXPROCS(0)/2, 12)), new(atomic.Int32)
	for i := range workers {
		workers[i] = &worker{
			fleet: fleet, start: start, sink: sink, period: int64(period / tick), late: newLateness(),
			all: workers, encoding: encoding, outboxes: make([]bucket, len(workers)), wheel: map[int64]*bucket{},
		}
	}
	encoding.Store(int32(len(workers)))
	for _, w := range workers {
		running.Go(func() { w.run(ctx, chunks) })
	}
	send := func(chunk []sim.Transmission) bool {
		select {
		case chunks <- chunk:
			return true
		case <-ctx.Done():
			return false
		}
	}
	chunk := make([]sim.Transmission, 0, chunkSize)
	for t := range log {
		chunk = append(chunk, t)
		if len(chunk) == chunkSize {
			if !send(chunk) {
				break
			}
			chunk = make([]sim.Transmission, 0, chunkSize)
		}
	}
	if len(chunk) > 0 {
		send(chunk)
	}
	close(chunks)
	running.Wait()
	late := newLateness()
	for _, w := range workers {
		late.Merge(w.late)
	}
	return late
}

func newLateness() *hdr.Histogram { return hdr.New(1, time.Hour.Microseconds(), 2) }

// A worker encodes whole chunks of the log, and passes each copy to the worker
// that has its station. So what a sink knows of a station stays in one core's cache.
type worker struct {
	fleet  sim.Fleet
	start  time.Time
	sink   Sink
	period int64 // in ticks
	late   *hdr.Histogram

	all      []*worker
	encoding *atomic.Int32 // the workers that may still pass copies on
	outboxes []bucket      // by worker

	mu    sync.Mutex
	inbox bucket

	taken  bucket
	wheel  map[int64]*bucket // by tick; none is before cursor
	cursor int64
	spare  []*bucket
	order  []uint64 // scratch: | station (32 bits) | place in a bucket (32) |

	sent, payload, phy, heard []byte
	report                    api.Report
}

// A bucket holds some copies. They hold no pointers, so
// the seconds' worth that wait cost the garbage collector nothing.
type bucket struct {
	copies []waiting
	frames []byte // one after another
}

func (b *bucket) add(c waiting, frame []byte) {
	c.frameAt, c.size = uint32(len(b.frames)), uint8(len(frame))
	b.copies, b.frames = append(b.copies, c), append(b.frames, frame...)
}

func (b *bucket) frame(c *waiting) []byte { return b.frames[c.frameAt:][:c.size] }

// take moves all of another bucket's copies here.
func (b *bucket) take(from *bucket) {
	for i := range from.copies {
		b.add(from.copies[i], from.frame(&from.copies[i]))
	}
	from.empty()
}

func (b *bucket) empty() { b.copies, b.frames = b.copies[:0], b.frames[:0] }

type waiting struct {
	crcHeard                   uint16
	due                        time.Duration
	station                    uint32
	origin                     audit.Origin
	frequency, tmst, frameAt   uint32
	repeat                     int32
	rssi, snrQuarter           int16
	marks                      frame.Marks
	spreadingFactor, crc, size uint8
}

func (w *worker) run(ctx context.Context, chunks <-chan []sim.Transmission) {
	var next []sim.Transmission
	for open := true; ctx.Err() == nil; {
		now, last := time.Since(w.start), w.encoding.Load() == 0
		if time.Duration(w.cursor)*tick <= now || last {
			w.collect()
		}
		for ; time.Duration(w.cursor)*tick <= now; w.cursor++ {
			w.offer(w.cursor)
		}
		if next == nil && open {
			select {
			case next, open = <-chunks:
				if !open {
					w.encoding.Add(-1)
				}
			default:
			}
		}
		switch {
		case next != nil && next[0].At < now+lead:
			for i := range next {
				w.encode(&next[i])
			}
			w.passOn()
			next = nil
		case last && len(w.wheel) == 0:
			return
		default:
			time.Sleep(min(time.Duration(w.cursor)*tick-time.Since(w.start), lead/4))
		}
	}
}

func (w *worker) passOn() {
	for i, to := range w.all {
		to.mu.Lock()
		to.inbox.take(&w.outboxes[i])
		to.mu.Unlock()
	}
}

// collect puts the copies that have been passed here on the wheel.
func (w *worker) collect() {
	w.mu.Lock()
	w.taken, w.inbox = w.inbox, w.taken
	w.mu.Unlock()
	for i := range w.taken.copies {
		c := &w.taken.copies[i]
		w.bucket(w.turn(c, w.cursor)).add(*c, w.taken.frame(c))
	}
	w.taken.empty()
}

// turn returns the first tick, from one on, at which a copy is due and its station has its turn.
func (w *worker) turn(c *waiting, from int64) int64 {
	at, phase := max(int64((c.due+tick-1)/tick), from), int64(c.station)/int64(len(w.all))
	return at + (w.period-(at+phase)%w.period)%w.period
}

func (w *worker) encode(t *sim.Transmission) {
	if len(t.Copies) == 0 {
		return
	}
	layout := w.fleet.LayoutOf(t)
	w.sent = w.fleet.AppendFrame(w.sent[:0], t)
	origin := audit.Noise
	if !t.Noise {
		s := w.fleet.Session(t.Meter)
		w.payload = w.fleet.AppendPayload(w.payload[:0], t)
		// A log has only valid uplinks.
		w.phy, _ = frame.AppendPHYPayload(w.phy[:0], &s, t.Uplink(&s, w.payload))
		origin = w.sink.Sent(audit.Transmission{
			DevEUI: uint64(w.fleet.EUI(t.Meter)), FCnt: t.FCnt, Payload: w.payload, Frame: w.sent, PHYPayload: w.phy,
		})
	}
	for _, c := range t.Copies {
		w.heard = c.AppendHeard(w.heard[:0], w.sent)
		crc, _ := w.fleet.CRCHeard(c, w.sent)
		w.outboxes[c.Station%uint32(len(w.all))].add(waiting{
			due: t.At + c.Lag, station: c.Station, origin: origin, repeat: int32(c.Repeat),
			frequency: t.FreqHz, spreadingFactor: uint8(t.SF), crc: uint8(c.RadioCRC(layout.Profile())), marks: layout.Marks(w.heard),
			rssi: int16(math.Round(float64(c.RSSI))), snrQuarter: int16(math.Round(4 * float64(c.SNR))),
			tmst: c.Tmst(t.At), crcHeard: crc,
		}, w.heard)
	}
}

func (w *worker) bucket(at int64) *bucket {
	b := w.wheel[at]
	if b != nil {
		return b
	}
	if last := len(w.spare) - 1; last >= 0 {
		b, w.spare = w.spare[last], w.spare[:last]
	} else {
		b = new(bucket)
	}
	w.wheel[at] = b
	return b
}

func (w *worker) offer(at int64) {
	b := w.wheel[at]
	if b == nil {
		return
	}
	w.hand(b)
	done := time.Since(w.start)
	for i := range b.copies {
		planned := time.Duration(w.turn(&b.copies[i], 0)) * tick
		_ = w.late.RecordValue(min(done-planned, time.Hour).Microseconds()) // it is in range
	}
	delete(w.wheel, at)
	b.empty()
	w.spare = append(w.spare, b)
}

// hand gives the sink a bucket's copies, station by station.
func (w *worker) hand(b *bucket) {
	w.order = w.order[:0]
	for i := range b.copies {
		w.order = append(w.order, uint64(b.copies[i].station)<<32|uint64(i))
	}
	slices.Sort(w.order)
	for _, place := range w.order {
		c, r := &b.copies[uint32(place)], &w.report
		r.Frame = b.frame(c)
		r.Marks, r.Crc = uint32(c.marks), api.RadioCRC(c.crc)
		r.FrequencyHz, r.DataRate, r.Tmst = c.frequency, uint32(c.spreadingFactor), c.tmst
		r.RssiDbm, r.SnrQuarterDb = int32(c.rssi), int32(c.snrQuarter)
		if r.Radio = r.Radio[:0]; w.fleet.ReceivedCRC && r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
			r.AddReceivedCRC(c.crcHeard)
		}
		for range 1 + c.repeat {
			w.sink.Offer(c.station, r, c.origin, w.start.Add(c.due))
		}
	}
}
