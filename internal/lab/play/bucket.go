package play

import (
	"slices"
	"time"
	"unsafe"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
)

// A bucket holds some copies. They hold no pointers, so
// the seconds' worth that wait cost the garbage collector nothing.
type bucket struct {
	copies []waiting
	frames []byte   // one after another
	order  []uint64 // once sorted: | station (32 bits) | place in copies (32) |
}

type waiting struct {
	due                        time.Duration
	id                         uint64 // of its first report, once its station has given it one
	station                    uint32
	origin                     audit.Origin
	frequency, tmst, frameAt   uint32
	repeat                     int32
	rssi, snrQuarter           int16
	crcHeard                   uint16
	marks                      frame.Marks
	spreadingFactor, crc, size uint8
	passesCRC                  bool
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

// bytes is the memory that its contents fill.
func (b *bucket) bytes() int { return len(b.copies)*int(unsafe.Sizeof(waiting{})) + len(b.frames) }

// sort puts each station's copies together, in the order in which they were added.
func (b *bucket) sort() {
	b.order = slices.Grow(b.order[:0], len(b.copies))
	for i := range b.copies {
		b.order = append(b.order, uint64(b.copies[i].station)<<32|uint64(i))
	}
	slices.Sort(b.order)
}

// sorted yields the copies in that order.
func (b *bucket) sorted(yield func(*waiting) bool) {
	for _, place := range b.order {
		if !yield(&b.copies[uint32(place)]) {
			return
		}
	}
}

// reports yields each sorted copy's report, and its repeats with the ids that follow. Each is valid until the next.
func (b *bucket) reports(yield func(*waiting, *api.Report) bool) {
	r := new(api.Report)
	for c := range b.sorted {
		r.Frame = b.frame(c)
		r.Marks, r.Crc = uint32(c.marks), api.RadioCRC(c.crc)
		r.FrequencyHz, r.DataRate, r.Tmst = c.frequency, uint32(c.spreadingFactor), c.tmst
		r.RssiDbm, r.SnrQuarterDb = int32(c.rssi), int32(c.snrQuarter)
		if r.Radio = r.Radio[:0]; c.passesCRC && r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
			r.AddReceivedCRC(c.crcHeard)
		}
		for i := range uint64(1 + c.repeat) {
			if r.Id = c.id + i; !yield(c, r) {
				return
			}
		}
	}
}
