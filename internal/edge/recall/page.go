package recall

import (
	"encoding/binary"
	"time"
)

// pageBytes holds about a hundred reports, and the largest that a station takes.
const pageBytes = 8 << 10

// Report is one that a cluster has acknowledged.
type Report struct {
	ID uint64
	// Wire is the report as its station sends it.
	Wire  []byte
	Heard time.Time
	// Uncertain says that Heard is only a guess.
	Uncertain bool
}

// Stamp says which cluster acknowledged a report, and when by its own clocks.
type Stamp struct {
	// Restore is as in api.Recall.
	Restore uint64 `json:"restore,string"`
	// ClockS is 0 if the node did not say.
	ClockS uint32 `json:"clock_s"`
}

// page has reports that one cluster acknowledged. Each is four fields, of which the first three are varints:
//
//	| its id, less the page's first | twice the ms since base, plus 1 if that is a guess | length | wire |
type page struct {
	Stamp     // the latest of its reports'
	firstID   uint64
	base      time.Time
	uncertain bool // base is a guess
	data      []byte
	count     int

	// servedFor is the Memory's as of the page's last report.
	servedFor time.Duration
	sealed    bool
	beforeGap bool   // an earlier run went on after it, and left no record of that
	file      uint64 // that has it, or 0. Only its Shelf uses this

	// A page that is owed stays until all its reports have been acknowledged again. Those before next have been taken.
	owed         bool
	next, taken  int
	acknowledged int
}

func (p *page) fits(r Report) bool {
	return !p.sealed && len(p.data)+len(r.Wire)+3*binary.MaxVarintLen64 <= cap(p.data)
}

func (p *page) add(r Report) {
	when := r.Heard.Sub(p.base).Milliseconds() * 2
	if r.Uncertain {
		when++
	}
	p.data = binary.AppendVarint(binary.AppendVarint(p.data, int64(r.ID-p.firstID)), when)
	p.data = append(binary.AppendUvarint(p.data, uint64(len(r.Wire))), r.Wire...)
	p.count++
}

// read returns the report at an offset, and the next offset. That is 0 if the bytes are no report.
func (p *page) read(at int) (_ Report, next int) {
	id, n := binary.Varint(p.data[at:])
	at += max(n, 0)
	when, m := binary.Varint(p.data[at:])
	at += max(m, 0)
	size, k := binary.Uvarint(p.data[at:])
	at += max(k, 0)
	if min(n, m, k) <= 0 || size > uint64(len(p.data)-at) {
		return Report{}, 0
	}
	next = at + int(size)
	return Report{p.firstID + uint64(id), p.data[at:next], p.base.Add(time.Duration(when>>1) * time.Millisecond), p.uncertain || when&1 != 0}, next
}
