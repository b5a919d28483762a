package predict

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"
)

// A home is one meter of a made-up fleet. Layouts turn it into bytes.
type home struct {
	id       int
	layout   *testLayout
	random   *rand.Rand
	fcnt     uint32
	clock    uint32 // Unix seconds
	interval uint32
	total    uint32
	used     [64]uint32 // in each interval, the newest first
	sends    int
	turns    int
	busy     bool
	thirst   float64
	leak     uint32
	alarm    byte
	warmth   float64
}

type testLayout struct {
	name     string
	counters uint32 // between readings, if not 1
	encode   func(h *home) []byte
}

var be = binary.BigEndian

func newHome(id int, layout *testLayout, seed uint64) *home {
	r := rand.New(rand.NewPCG(seed, uint64(id)))
	h := &home{
		id: id, layout: layout, random: r, fcnt: r.Uint32N(100_000), clock: 1_800_000_000 + r.Uint32N(900),
		interval: 900, total: r.Uint32N(3_000_000), thirst: 3 + 25*r.Float64(), warmth: 80 + 100*r.Float64(),
	}
	for range h.used {
		h.live()
	}
	return h
}

func (h *home) live() {
	if h.random.IntN(4) == 0 {
		h.busy = h.random.IntN(5) < 2
	}
	if h.random.IntN(2000) == 0 || h.leak > 0 && h.random.IntN(40) == 0 {
		h.leak = (1 - min(h.leak, 1)) * (5 + h.random.Uint32N(90))
	}
	if h.random.IntN(500) == 0 || h.alarm != 0 && h.random.IntN(10) == 0 {
		h.alarm ^= 0x20
	}
	copy(h.used[1:], h.used[:])
	h.used[0] = h.leak
	if h.busy {
		h.used[0] += uint32(h.thirst * h.random.ExpFloat64())
	}
	h.total += h.used[0]
	h.clock += h.interval
	h.warmth += h.random.NormFloat64()
	h.fcnt += max(h.layout.counters, 1)
	h.sends++
}

// totalAt returns the total as it was some intervals ago.
func (h *home) totalAt(ago int) uint32 {
	total := h.total
	for _, used := range h.used[:ago] {
		total -= used
	}
	return total
}

func appendBCD(b []byte, v uint32, bytes int, bigEndian bool) []byte {
	for k := range bytes {
		if bigEndian {
			k = bytes - 1 - k
		}
		b = append(b, toBCD(int(v/uint32(math.Pow(100, float64(k)))%100)))
	}
	return b
}

func (h *home) noise(b []byte, n int) []byte {
	for range n {
		b = append(b, byte(h.random.Uint32()))
	}
	return b
}

func pad(b []byte) []byte { return append(b, make([]byte, 40-len(b))...) }

var (
	// A clock, a total, and a log that is based on an older total.
	shiftedLog = &testLayout{name: "shifted log", encode: func(h *home) []byte {
		b := append(le.AppendUint32(nil, h.clock+h.random.Uint32N(4)), h.alarm)
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, h.total), (h.clock/900-11)*900), h.totalAt(11))
		for k := 10; k >= 0; k-- {
			b = le.AppendUint16(b, uint16(h.used[k]))
		}
		return append(b, 0x2f)
	}}
	// A calendar and two totals, all BCD, with a serial number and a checksum.
	decimalTotals = &testLayout{name: "BCD and a calendar", encode: func(h *home) []byte {
		b, now := appendBCD([]byte{0x68, 0x10}, uint32(mix(uint64(h.id))%1e8), 4, false), time.Unix(int64(h.clock), 0).UTC()
		b = appendBCD(append(appendBCD(append(b, 0x81, 0x16), h.total, 4, false), 0x2c), h.totalAt(1), 4, true)
		for _, v := range []int{now.Second(), now.Minute(), now.Hour(), now.Day(), int(now.Month()), now.Year() % 100} {
			b = appendBCD(b, uint32(v), 1, false)
		}
		b = append(b, h.alarm, byte(h.fcnt))
		return pad(le.AppendUint16(b, uint16(crc32.ChecksumIEEE(b))))
	}}
	// The newest entry first, big-endian, and last a clock that steps by each meter's own interval.
	ownInterval = &testLayout{name: "own interval", encode: func(h *home) []byte {
		h.interval = 600 + uint32(h.id%50)*60
		b := be.AppendUint32([]byte{0x42, h.alarm}, h.total)
		for _, used := range h.used[:14] {
			b = be.AppendUint16(b, uint16(used))
		}
		return be.AppendUint32(be.AppendUint16(b, uint16(h.warmth)), h.clock)
	}}
	packedLog = &testLayout{name: "12-bit log", encode: func(h *home) []byte {
		b := be.AppendUint32([]byte{0x07, h.alarm, byte(h.fcnt << 2), 0xc8}, h.total)
		for k := 0; k < 20; k += 2 {
			b = append(b, byte(h.used[k]>>4), byte(h.used[k]<<4|h.used[k+1]>>8), byte(h.used[k+1]))
		}
		return pad(b)
	}}
	// An hourly log of totals, sent every quarter of an hour.
	slowLog = &testLayout{name: "slow log", encode: func(h *home) []byte {
		quarter := h.sends % 4
		b := le.AppendUint32([]byte{0x11, byte(15 * quarter), h.alarm, 0}, h.total)
		for k := range 8 {
			b = le.AppendUint32(b, h.totalAt(quarter+4*k))
		}
		return b
	}}
	// One counter in 25 is a log of which half is new.
	dailyLog = &testLayout{name: "daily log", counters: 25, encode: func(h *home) []byte {
		b := le.AppendUint32(le.AppendUint32(nil, h.clock), h.total)
		for _, used := range h.used[:32] {
			b = append(b, byte(used))
		}
		return b
	}}
	// A header in the clear, and the rest encrypted once more.
	halfEncrypted = &testLayout{name: "half encrypted", encode: func(h *home) []byte {
		b := le.AppendUint32([]byte{0x27, 0x44, 0x2d, 0x2c}, uint32(mix(uint64(h.id))))
		return h.noise(append(b, 0x1b, 0x16, 0x8d, 0x20, byte(h.fcnt+uint32(h.id)), h.alarm, 0x20, 0x05), 24)
	}}
	textLine = &testLayout{name: "text", encode: func(h *home) []byte {
		return fmt.Appendf(nil, "V=%08d;F=%04d;T=%03.0f;A=%02x;N=%07d;", h.total, h.used[0], math.Abs(h.warmth), h.alarm, h.fcnt)
	}}
	// Each entry stays where it was written, and the place moves round.
	ringLog = &testLayout{name: "ring", encode: func(h *home) []byte {
		b := append(le.AppendUint32([]byte{3, h.alarm, byte(h.sends % 16), 0}, math.Float32bits(float32(h.total)/1000)), make([]byte, 32)...)
		for k, used := range h.used[:16] {
			le.PutUint16(b[8+(h.sends-k)%16*2:], uint16(used))
		}
		return b
	}}
	short = &testLayout{name: "short", encode: func(h *home) []byte {
		return append(be.AppendUint32([]byte{0x01}, h.total), h.alarm, byte(h.warmth/4), 0xfe)
	}}
	long = &testLayout{name: "long", encode: func(h *home) []byte {
		b := le.AppendUint32(nil, h.clock)
		for k := range 56 {
			b = be.AppendUint32(b, h.totalAt(k))
		}
		return append(b, h.alarm, 0, 0)
	}}
	randomBytes = &testLayout{name: "random", encode: func(h *home) []byte { return h.noise(nil, 40) }}
)

// heldBack layouts were written after the models, and no choice in them rests on these.
var heldBack = []*testLayout{
	{name: "unaligned fields", encode: func(h *home) []byte {
		b := be.AppendUint64(nil, 5<<61|uint64(h.total)<<34|uint64(h.clock/60%(1<<22))<<12|uint64(h.warmth)<<3|uint64(h.alarm>>5))
		for k := 0; k < 24; k += 6 {
			var word uint64
			for _, used := range h.used[k : k+6] {
				word = word<<10 | uint64(used%1024)
			}
			b = be.AppendUint64(b, word)
		}
		return b
	}},
	{name: "varints", encode: func(h *home) []byte {
		b := binary.AppendUvarint(append(binary.AppendUvarint([]byte{0x08}, uint64(h.clock)), 0x10), uint64(h.total))
		b = append(b, 0x18, h.alarm, 0x22)
		for _, used := range h.used[:12] {
			b = binary.AppendUvarint(b, 4*uint64(used))
		}
		return pad(b)
	}},
	{name: "two pages in turn", encode: func(h *home) []byte {
		if h.sends%2 == 0 {
			return pad(be.AppendUint32(be.AppendUint32([]byte{1, h.alarm}, h.clock), h.total))
		}
		b := le.AppendUint16([]byte{2, 0xfe, byte(h.warmth)}, 3600-uint16(h.sends/100))
		for _, used := range h.used[:16] {
			b = le.AppendUint16(b, uint16(used))
		}
		return pad(b)
	}},
	{name: "nibble log", encode: func(h *home) []byte {
		b := appendBCD([]byte{0x0c, 0x13}, h.total, 4, false)
		for k := 0; k < 28; k += 2 {
			b = append(b, byte(bits.Len32(h.used[k])|bits.Len32(h.used[k+1])<<4))
		}
		return b
	}},
	{name: "tagged records", encode: func(h *home) []byte {
		now := time.Unix(int64(h.clock), 0).UTC()
		b := []byte{0x04, 0x6d, byte(now.Minute()), byte(now.Hour()), byte(now.Day() | now.Year()%100<<5), byte(int(now.Month()) | now.Year()%100>>3<<4)}
		for k := range 4 {
			b = le.AppendUint32(append(b, 0x84, byte(k), 0x13), h.totalAt(2*k))
		}
		return le.AppendUint16(append(b, 0x02, 0x3b), uint16(4*h.used[0]))
	}},
}

// A fleet sends readings in turn, and one in 20 is never delivered.
type fleet struct {
	homes []*home
	turn  int
}

// newFleet deals out layouts to meters.
func newFleet(seed uint64, meters int, layouts ...*testLayout) *fleet {
	f := new(fleet)
	for id := range meters {
		f.homes = append(f.homes, newHome(id, layouts[id%len(layouts)], seed))
	}
	return f
}

func (f *fleet) send(readings int) (all []sent) {
	for len(all) < readings {
		h := f.homes[f.turn%len(f.homes)]
		f.turn++
		h.turns++
		h.live()
		if h.random.IntN(20) > 0 {
			all = append(all, sent{meter: h.id, fcnt: h.fcnt, reading: h.layout.encode(h)})
		}
	}
	return all
}
