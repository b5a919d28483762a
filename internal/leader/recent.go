package leader

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

var le = binary.LittleEndian

// recent remembers the frames that were verified last. Two reports in three
// are further copies of one of them, and get their verdict from here with no
// tag check, no search and no visit to the meter table. It has a fixed size.
type recent struct {
	// The ring holds findings. Before each are the position of the one before at its address (8), and the frameBits
	// of it and all those (8). After it is its sighting. Positions count every byte ever written, from 1.
	ring []byte
	end  uint64
	// A cell holds an address above the position of its newest finding. An
	// address may be in any cell of its bucket.
	cells []uint64
	// forgotten has, for each meter that was erased, the position before which its findings are void.
	forgotten map[uint64]uint64
	// ends has where it ended at each of the last marks, the oldest first, and markedAt when the last was made.
	ends     [4]uint64
	markedAt time.Duration
}

const (
	bucketCells   = 4
	positionBits  = 64 - (32 - frame.PrefixBits)
	positionMask  = 1<<positionBits - 1
	maxRemembered = 16 + 23 + 2*frame.MaxSize + maxSighting
)

func newRecent(bytes int) recent {
	bytes = max(bytes, 16*maxRemembered)
	return recent{ring: hugepage.Make[byte](bytes), cells: make([]uint64, bytes/128*bucketCells), end: 1}
}

// markEvery keeps a finding fresh for 9 to 12 s, which covers a meter's retransmission and its stations' lag.
const markEvery = 3 * time.Second

func (r *recent) tick(now time.Duration) {
	if now-r.markedAt >= markEvery {
		copy(r.ends[:], r.ends[1:])
		r.ends[len(r.ends)-1], r.markedAt = r.end, now
	}
}

// horizon returns the position before which a walk for some report keeps to the meter that was last heard at its address. Each step is a cache
// miss, and a crowded address has many. A copy that is missed so is verified or searched like any other.
// A plain one must not be missed: its trials are dear, and an exact copy would be taken for one that is misheard.
func (r *recent) horizon(report record.Report) uint64 {
	if report.Late() || report.CRC() != api.RadioCRC_RADIO_CRC_ABSENT {
		return 0
	}
	return r.ends[0]
}

func (r *recent) bucket(addr frame.NwkAddr) *[bucketCells]uint64 {
	return (*[bucketCells]uint64)(r.cells[codec.Spread(uint64(addr)|1<<32, len(r.cells)/bucketCells)*bucketCells:])
}

// warm reads the buckets of some addresses, and then their newest
// findings, so that their misses overlap.
func (r *recent) warm(addrs []frame.NwkAddr) (sum byte) {
	for _, addr := range addrs {
		sum += byte(r.bucket(addr)[0])
	}
	var scratch [admitAtOnce]uint64
	newest, size := scratch[:0], uint64(len(r.ring))
	for _, addr := range addrs {
		if cell, found := r.cell(addr); found && r.end-*cell&positionMask <= size {
			newest = append(newest, *cell&positionMask%size)
		}
	}
	const usual = 16 + 23 + 64 // bytes, with a strong frame
	for _, at := range newest {
		sum += r.ring[at] + r.ring[at+usual/2] + r.ring[at+usual]
	}
	return sum
}

// cell returns an address's cell, or else the oldest of its bucket.
func (r *recent) cell(addr frame.NwkAddr) (cell *uint64, found bool) {
	bucket := r.bucket(addr)
	cell = &bucket[0]
	for i := range bucket {
		if bucket[i]>>positionBits == uint64(addr) {
			return &bucket[i], true
		}
		if bucket[i]&positionMask < *cell&positionMask {
			cell = &bucket[i]
		}
	}
	return cell, false
}

func (r *recent) add(addr frame.NwkAddr, f *record.Finding, seen *sighting) {
	size := uint64(len(r.ring))
	if r.end > positionMask-size {
		*r = newRecent(len(r.ring))
	}
	if left := size - r.end%size; left < maxRemembered {
		r.end += left
	}
	cell, found := r.cell(addr)
	before, frames := uint64(0), frameBit(f.Frame)
	if found && r.end-*cell&positionMask <= size {
		before = *cell & positionMask
		frames |= le.Uint64(r.ring[before%size+8:])
	}
	*cell = uint64(addr)<<positionBits | r.end
	r.end += uint64(len(seen.append(f.Append(le.AppendUint64(le.AppendUint64(r.ring[r.end%size:][:0], before), frames)))))
}

// frameBit is one of 64, by a byte that has some of the tag or of the ciphertext. It spares most frames the walk along a crowded address's findings.
func frameBit(data []byte) uint64 {
	if len(data) < 4 {
		return 1
	}
	return 1 << (data[len(data)-4] & 63)
}

// forget voids all that it has of some meters.
func (r *recent) forget(euis []uint64) {
	if len(euis) == 0 {
		return
	}
	if r.forgotten == nil {
		r.forgotten = map[uint64]uint64{}
	}
	maps.DeleteFunc(r.forgotten, func(_, before uint64) bool { return r.end-before > uint64(len(r.ring)) })
	for _, eui := range euis {
		r.forgotten[eui] = r.end
	}
}

// match returns the newest finding at an address that has just some frame. It is valid until the next add.
func (r *recent) match(addr frame.NwkAddr, data []byte, horizon uint64) (record.Finding, bool) {
	return r.walk(addr, 0, horizon, frameBit(data), func(f record.Finding, _ sighting) bool { return bytes.Equal(f.Frame, data) })
}

// find is match for a frame that passes a test. It leaves out the findings before some position.
func (r *recent) find(addr frame.NwkAddr, since, horizon uint64, test func(record.Finding, sighting) bool) (record.Finding, bool) {
	return r.walk(addr, since, horizon, ^uint64(0), test)
}

// walk is find for a frame with one of some frameBits.
func (r *recent) walk(addr frame.NwkAddr, since, horizon, frames uint64, test func(record.Finding, sighting) bool) (record.Finding, bool) {
	const depth = 32 // bounds the cost at a crowded address
	type reading struct {
		session uint64
		fcnt    uint32
	}
	cell, found := r.cell(addr)
	size := uint64(len(r.ring))
	if !found {
		return record.Finding{}, false
	}
	newer := make([]reading, 0, depth)
	for at, left := *cell&positionMask, depth; at >= max(since, 1) && r.end-at <= size && left > 0; left-- {
		c, here := codec.Cursor{Data: r.ring[at%size:]}, at
		if at = c.U64(); c.U64()&frames == 0 {
			break
		}
		f := record.NextFinding(&c)
		if here < horizon && len(newer) > 0 && f.Session != newer[0].session {
			break
		}
		if len(r.forgotten) > 0 && here < r.forgotten[f.EUI] {
			continue
		}
		seen := nextSighting(&c)
		seen.passed = slices.ContainsFunc(newer, func(other reading) bool { return other.session == f.Session && other.fcnt != f.FCnt })
		if test(f, seen) {
			if len(f.Repeat) > 0 && slices.ContainsFunc(newer, func(other reading) bool { return other.session == f.Session && other.fcnt > f.FCnt }) {
				f.Repeat = nil // its meter has moved on
			}
			return f, true
		}
		newer = append(newer, reading{f.Session, f.FCnt})
	}
	return record.Finding{}, false
}
