package shard

import (
	"hash/crc32"

	"fernmoor.example/reweave/frame"
)

// digests tell a further copy of a delivered frame from another frame with its
// counter, as a meter sends after it restarts from a saved one.
type digests struct {
	// The table has a row for each session's row, with 2 bytes for each of its
	// last `depth` counters, at the counter modulo depth. Zero stands for none.
	*table
	// latest has 4 bytes for each of the shard's last few thousand deliveries, at a
	// place given by their hash. It is for a backlog's copies, whose counters are older.
	latest []byte
}

const (
	// A shard shares digestsInShard among its sessions, but gives each leastDepth.
	digestsInShard = 1 << 20
	leastDepth     = 4
	latestDigests  = 4096
)

func newDigests(depth int) digests { return digests{table: newTable(2*depth, nil)} }

func (d *digests) depth() uint32 { return uint32(d.width / 2) }

// digestOf covers the encrypted payload alone, since a meter may change the header of a retransmission.
func digestOf(phy []byte) uint32 {
	const mic = 4
	end := len(phy) - mic
	return crc32.Checksum(phy[min(frame.PlainHeaderLen(phy), end):end], castagnoli)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func shortDigest(digest uint32) uint16 { return max(1, uint16(digest)) }

func (d *digests) covers(m session, fcnt uint32) bool {
	return fcnt < m.next() && m.next()-fcnt <= d.depth()
}

func (d *digests) warm(r row) byte {
	if int(r) >= d.rows {
		return 0
	}
	return d.at(r)[0] + d.changes.warm(r)
}

// inLatest returns a delivery's place in latest, and what stands there for it.
func inLatest(m session, fcnt, digest uint32) (at int, mark uint32) {
	h := mix(m.id() ^ mix(uint64(fcnt)<<32|uint64(digest)))
	return 4 * int(h%latestDigests), uint32(h>>32) | 1
}

// add notes a delivery, after the session's row has.
func (d *digests) add(r row, m session, fcnt, digest uint32) {
	if d.covers(m, fcnt) {
		le.PutUint16(d.edit(r)[fcnt%d.depth()*2:], shortDigest(digest))
	}
	if len(d.latest) == 0 {
		d.latest = make([]byte, 4*latestDigests)
	}
	at, mark := inLatest(m, fcnt, digest)
	le.PutUint32(d.latest[at:], mark)
}

// compare reports whether a frame is the one that was delivered with its counter, if that is known.
func (d *digests) compare(r row, m session, fcnt, digest uint32) (same, known bool) {
	if d.covers(m, fcnt) && m.counter(fcnt) == counterDelivered {
		if stored := le.Uint16(d.at(r)[fcnt%d.depth()*2:]); stored != 0 {
			return stored == shortDigest(digest), true
		}
	}
	at, mark := inLatest(m, fcnt, digest)
	same = len(d.latest) > 0 && le.Uint32(d.latest[at:]) == mark
	return same, same
}

// follow gives each session a row, and makes the rows shorter if the shard has outgrown them.
func (d *digests) follow(sessions *table) {
	depth := d.depth()
	for depth > leastDepth && int64(sessions.rows)*int64(depth) > digestsInShard {
		depth /= 2
	}
	if depth < d.depth() {
		shorter := newTable(int(2*depth), nil)
		for r := range row(d.rows) {
			from, to, next := d.at(r), shorter.at(shorter.grow()), session(sessions.at(r)).next()
			for back := range depth {
				fcnt := next - 1 - back
				copy(to[fcnt%depth*2:][:2], from[fcnt%d.depth()*2:])
			}
		}
		d.table = shorter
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
	if depth < leastDepth || depth > windowBits || len(latest) != 0 && len(latest) != 4*latestDigests {
		c.short = true
		return newDigests(leastDepth)
	}
	d := newDigests(int(depth))
	d.latest = append(d.latest, latest...)
	return d
}
