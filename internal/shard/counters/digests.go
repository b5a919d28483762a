package counters

import (
	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// digests tell a further copy of a delivered frame from another frame with its counter, as a
// meter sends after it restarts. They are a cache that chooses a verdict's reason. No counter's state depends on them.
type digests struct {
	// The table has a row for each session's row, with 8 bytes for each of its
	// last `depth` counters, at the counter modulo depth. Zero stands for none.
	*table.Table
	// latest has 8 bytes for each of the shard's last few thousand deliveries, at a
	// place given by their hash. It is for a backlog's copies, whose counters are older.
	latest     []byte
	mostLatest int
}

const (
	// A shard shares digestsInShard among its sessions, but gives each leastDepth.
	digestsInShard = 1 << 18
	leastDepth     = 1
	latestDigests  = 4096
	// A digest that matches is believed, so it is too wide to match by chance in any fleet's life.
	digestBytes = 8
)

func newDigests(depth int) digests { return digests{Table: table.New(digestBytes*depth, nil)} }

// depth is a power of two.
func (d *digests) depth() uint32 { return uint32(d.Width() / digestBytes) }

// digestOf covers the port and the encrypted payload alone, since a meter may change
// the rest of a retransmission's header. It is never zero.
func digestOf(phy []byte) uint64 {
	portAt, end := frame.PlainHeaderLen(phy)-1, len(phy)-record.MICBytes
	return max(1, xxhash.Sum64(phy[min(portAt, end):end]))
}

// in returns the place of a counter's digest in a row.
func (d *digests) in(data []byte, fcnt uint32) []byte {
	return data[fcnt&(d.depth()-1)*digestBytes:][:digestBytes]
}

func (d *digests) covers(w window, fcnt uint32) bool {
	return fcnt < w.Next() && w.Next()-fcnt <= d.depth()
}

// inLatest returns a delivery's place in latest, and what stands there for it.
func (d *digests) inLatest(w window, fcnt uint32, digest uint64) (at int, mark uint64) {
	h := codec.Mix(digest ^ codec.Mix(w.ID()+uint64(fcnt)))
	if d.mostLatest == latestDigests { // which spares each reading a division
		return digestBytes * int(h%latestDigests), max(1, h)
	}
	return digestBytes * int(h%uint64(d.mostLatest)), max(1, h)
}

// add notes a delivery, after the session's row has.
func (d *digests) add(r table.Row, w window, fcnt uint32, digest uint64) {
	if d.covers(w, fcnt) {
		le.PutUint64(d.in(d.Edit(r), fcnt), digest)
	}
	if len(d.latest) == 0 {
		d.latest = make([]byte, digestBytes*d.mostLatest)
	}
	at, mark := d.inLatest(w, fcnt, digest)
	le.PutUint64(d.latest[at:], mark)
}

// forget says that the frame of a delivered counter is not known.
func (d *digests) forget(r table.Row, w window, fcnt uint32) {
	if d.covers(w, fcnt) {
		clear(d.in(d.Edit(r), fcnt))
	}
}

// compare reports whether a frame is the one that was delivered with its counter, if that is known.
func (d *digests) compare(r table.Row, w window, fcnt uint32, digest uint64) (same, known bool) {
	if d.covers(w, fcnt) && w.wasDelivered(fcnt) {
		if stored := le.Uint64(d.in(d.At(r), fcnt)); stored != 0 {
			return stored == digest, true
		}
	}
	at, mark := d.inLatest(w, fcnt, digest)
	same = len(d.latest) > 0 && le.Uint64(d.latest[at:]) == mark
	return same, same
}

// UsedByOther reports whether a counter is known to have been delivered with another standard frame than phy.
func (v *View) UsedByOther(r table.Row, fcnt uint32, phy []byte) bool {
	if int(r) >= v.digests.Rows() {
		return false
	}
	same, known := v.digests.compare(r, v.at(r), fcnt, digestOf(phy))
	return known && !same
}

// follow gives each session a row, and makes the rows shorter if the shard has outgrown them.
func (d *digests) follow(sessions *table.Table, most int) {
	d.Truncate(sessions.Rows())
	depth := d.depth()
	for depth > leastDepth && int64(sessions.Rows())*int64(depth) > int64(most) {
		depth /= 2
	}
	if depth < d.depth() {
		shorter := newDigests(int(depth))
		for r := range table.Row(d.Rows()) {
			from, to, next := d.At(r), shorter.At(shorter.Grow()), record.Session(sessions.At(r)).Next()
			for back := range depth {
				fcnt := next - 1 - back
				copy(shorter.in(to, fcnt), d.in(from, fcnt))
			}
		}
		d.Table = shorter.Table
	}
	for d.Rows() < sessions.Rows() {
		d.Grow()
	}
}
