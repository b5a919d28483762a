package shard

import (
	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
)

// digests tell a further copy of a delivered frame from another frame with its
// counter, as a meter sends after it restarts from a saved one.
type digests struct {
	// The table has a row for each session's row, with 8 bytes for each of its
	// last `depth` counters, at the counter modulo depth. Zero stands for none.
	*table
	// latest has 8 bytes for each of the shard's last few thousand deliveries, at a
	// place given by their hash. It is for a backlog's copies, whose counters are older.
	latest []byte
}

const (
	// A shard shares digestsInShard among its sessions, but gives each leastDepth.
	digestsInShard = 1 << 18
	leastDepth     = 1
	latestDigests  = 4096
	// A digest that matches is believed, so it is too wide to match by chance in any fleet's life.
	digestBytes = 8
)

func newDigests(depth int) digests { return digests{table: newTable(digestBytes*depth, nil)} }

func (d *digests) depth() uint32 { return uint32(d.width / digestBytes) }

// digestOf covers the port and the encrypted payload alone, since a meter may change
// the rest of a retransmission's header. It is never zero.
func digestOf(phy []byte) uint64 {
	portAt, end := frame.PlainHeaderLen(phy)-1, len(phy)-micBytes
	return max(1, xxhash.Sum64(phy[min(portAt, end):end]))
}

// in returns the place of a counter's digest in a row.
func (d *digests) in(data []byte, fcnt uint32) []byte {
	return data[fcnt%d.depth()*digestBytes:][:digestBytes]
}

func (d *digests) covers(m session, fcnt uint32) bool {
	return fcnt < m.next() && m.next()-fcnt <= d.depth()
}

// inLatest returns a delivery's place in latest, and what stands there for it.
func inLatest(m session, fcnt uint32, digest uint64) (at int, mark uint64) {
	h := mix(digest ^ mix(m.id()+uint64(fcnt)))
	return digestBytes * int(h%latestDigests), max(1, h)
}

// add notes a delivery, after the session's row has.
func (d *digests) add(r row, m session, fcnt uint32, digest uint64) {
	if d.covers(m, fcnt) {
		le.PutUint64(d.in(d.edit(r), fcnt), digest)
	}
	if len(d.latest) == 0 {
		d.latest = make([]byte, digestBytes*latestDigests)
	}
	at, mark := inLatest(m, fcnt, digest)
	le.PutUint64(d.latest[at:], mark)
}

// compare reports whether a frame is the one that was delivered with its counter, if that is known.
func (d *digests) compare(r row, m session, fcnt uint32, digest uint64) (same, known bool) {
	if d.covers(m, fcnt) && m.counter(fcnt) == counterDelivered {
		if stored := le.Uint64(d.in(d.at(r), fcnt)); stored != 0 {
			return stored == digest, true
		}
	}
	at, mark := inLatest(m, fcnt, digest)
	same = len(d.latest) > 0 && le.Uint64(d.latest[at:]) == mark
	return same, same
}

// follow gives each session a row, and makes the rows shorter if the shard has outgrown them.
func (d *digests) follow(sessions *table) {
	depth := d.depth()
	for depth > leastDepth && int64(sessions.rows)*int64(depth) > digestsInShard {
		depth /= 2
	}
	if depth < d.depth() {
		shorter := newDigests(int(depth))
		for r := range row(d.rows) {
			from, to, next := d.at(r), shorter.at(shorter.grow()), session(sessions.at(r)).next()
			for back := range depth {
				fcnt := next - 1 - back
				copy(shorter.in(to, fcnt), d.in(from, fcnt))
			}
		}
		d.table = shorter.table
	}
	for d.rows < sessions.rows {
		d.grow()
	}
}

// append appends | depth (8) | latest, after its length (4) |.
func (d *digests) append(dst []byte) []byte {
	return appendLarge(appendWords(dst, uint64(d.depth())), d.latest)
}

func readDigests(c *cursor) digests {
	depth, latest := c.u64(), c.large()
	if depth < leastDepth || depth > windowBits || len(latest) != 0 && len(latest) != digestBytes*latestDigests {
		c.short = true
		return newDigests(leastDepth)
	}
	d := newDigests(int(depth))
	d.latest = append(d.latest, latest...)
	return d
}
