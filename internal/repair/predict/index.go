package predict

import (
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/base/prefetch"
)

// An Index finds the meters whose predicted cipher text matches a frame's in a few
// dozen bits. It is safe for concurrent use, and takes no lock to enter or look up.
// Two writers that meet in one bucket may lose or garble an entry, which costs no
// more than a wrong prediction does.
type Index struct {
	table atomic.Pointer[table]
	mu    sync.Mutex // for replacing the table, which may take seconds
}

type table struct {
	meters int
	probes int // the most entries that a meter may have
	buckets
	// annex, while there is one, takes the entries that the same bucket here has no room for.
	annex   atomic.Pointer[buckets]
	masks   atomic.Pointer[[]*maskUse] // replaced, never changed
	mu      sync.Mutex                 // for that
	entered atomic.Int64               // readings
	wanted  atomic.Int64               // entries that they had use for
}

// A maskUse is a mask that some entries may have been made with.
type maskUse struct {
	*mask
	last atomic.Int64 // table.entered, when one last was
}

const (
	// metersPerBucket, at leastProbes each, leaves the table three quarters full.
	metersPerBucket = 3.6
	// roomyEntries, which take 480 MB, is how far the table grows for more probes than that.
	roomyEntries = 27_000_000 * leastProbes
	leastMeters  = 1 << 16
	// maskLife is for how many readings of each meter an unused mask is still looked up.
	maskLife = 8
)

// NewIndex returns an index with room for a small fleet.
func NewIndex() *Index {
	ix := new(Index)
	ix.table.Store(newTable(leastMeters, leastProbes))
	return ix
}

func newTable(meters, probes int) *table {
	count := int(float64(meters) * float64(probes) / leastProbes / metersPerBucket)
	count += -count & (pageBuckets - 1)
	t := &table{meters: meters, probes: probes, buckets: hugepage.Make[uint32](count * bucketWords)}
	t.masks.Store(new([]*maskUse))
	return t
}

// Reserve makes room for a number of traces, and for more entries each if meters
// often go unheard. It reports whether that took a new, empty table, which should be
// refilled. A fleet grows by an eighth between two.
func (ix *Index) Reserve(meters int) (refill bool) {
	ix.mu.Lock()
	defer ix.mu.Unlock()
	t := ix.table.Load()
	probes := t.probes
	if entered := t.entered.Load(); entered > 0 && t.wanted.Load() > entered*int64(probes+1) {
		probes = maxProbes
	}
	if meters <= t.meters+t.meters/8 {
		meters = t.meters
	}
	probes = max(leastProbes, min(probes, roomyEntries/meters))
	if meters == t.meters && probes == t.probes {
		return false
	}
	dropped := ix.Bytes()
	ix.table.Store(newTable(leastMeters, leastProbes))
	hugepage.Reclaim(dropped) // no guard of a node's memory reckons with two tables
	ix.table.Store(newTable(meters, probes))
	return true
}

// Lodge doubles the room, with no refill, while many traces are entered beside those that Reserve knows of, or the meters are leaping. It
// reports whether it has given that room back. Some entries have then gone with it, so the index should be refilled.
func (ix *Index) Lodge(extra int, leaping bool) (refill bool) {
	ix.mu.Lock()
	defer ix.mu.Unlock()
	t := ix.table.Load()
	if leaping {
		extra += t.meters
	}
	if extra > t.meters/16 && t.annex.Load() == nil {
		t.annex.Store(new(buckets(hugepage.Make[uint32](len(t.buckets)))))
	}
	return extra < t.meters/32 && t.annex.Swap(nil) != nil
}

// Bytes returns the size of the index in memory.
func (ix *Index) Bytes() int {
	t := ix.table.Load()
	return 4 * len(t.buckets) * len(t.storeys(new([2]buckets)))
}

// storeys returns its own buckets, and the annex's if it has one.
func (t *table) storeys(space *[2]buckets) []buckets {
	all := append(space[:0], t.buckets)
	if annex := t.annex.Load(); annex != nil {
		all = append(all, *annex)
	}
	return all
}

// A Query asks for the meters that were expected to send a fingerprint, other than those at one address.
type Query struct {
	fingerprint uint64
	known       frame.NwkAddr
}

// AtAnyAddress returns a query that leaves out none.
func (q Query) AtAnyAddress() Query { return Query{q.fingerprint, ^frame.NwkAddr(0)} }

// Queries appends one for each mask that fits a cipher text. They leave out a known address.
func (ix *Index) Queries(dst []Query, cipher []byte, known frame.NwkAddr) []Query {
	for _, m := range *ix.table.Load().masks.Load() {
		if m.n == len(cipher) {
			dst = append(dst, Query{m.fingerprint(cipher), known})
		}
	}
	return dst
}

// QueriesOf is Queries for a frame that may have a cipher text of any length. cipher returns nil for one that it cannot have.
func (ix *Index) QueriesOf(dst []Query, cipher func(n int) []byte, known frame.NwkAddr) []Query {
	for _, m := range *ix.table.Load().masks.Load() {
		if text := cipher(m.n); text != nil {
			dst = append(dst, Query{m.fingerprint(text), known})
		}
	}
	return dst
}

// Warm starts to fetch what some queries will read. Nearly all of a look-up is its cache misses, which then overlap.
func (ix *Index) Warm(queries []Query) {
	for _, t := range ix.table.Load().storeys(new([2]buckets)) {
		for some := range slices.Chunk(queries, mostChanges) {
			lines := make([]prefetch.Line, 0, 2*mostChanges)
			for _, q := range some {
				lines = t.appendLines(lines, q.fingerprint)
			}
			prefetch.All(lines)
		}
	}
}

// Senders appends the addresses that answer some queries, each once.
func (ix *Index) Senders(dst []frame.NwkAddr, queries []Query) []frame.NwkAddr {
	start := len(dst)
	for _, t := range ix.table.Load().storeys(new([2]buckets)) {
		for _, q := range queries {
			want := entry(q.fingerprint, 0)
			for _, b := range t.of(q.fingerprint) {
				nibbles := b.nibbles()
				for k := range bucketEntries {
					e := b.entry(k, nibbles)
					if addr := frame.NwkAddr(e ^ want); e>>addrBits == want>>addrBits && addr != q.known && !slices.Contains(dst[start:], addr) {
						dst = append(dst, addr)
					}
				}
			}
		}
	}
	return dst
}

// use notes that entries are being made with a mask.
func (t *table) use(m *mask, now int64) {
	for _, u := range *t.masks.Load() {
		if u.equal(m) {
			u.last.Store(now)
			return
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if masks := *t.masks.Load(); !slices.ContainsFunc(masks, func(u *maskUse) bool { return u.equal(m) }) {
		u := &maskUse{mask: m}
		u.last.Store(now)
		t.masks.Store(new(append(slices.Clip(masks), u)))
	}
}

// count adds to the readings entered, returns their number, and now and then
// retires the masks that are out of use.
func (t *table) count(readings int) int64 {
	now, meters := t.entered.Add(int64(readings)), int64(t.meters)
	if now%meters < int64(readings) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.masks.Store(new(slices.DeleteFunc(slices.Clone(*t.masks.Load()), func(u *maskUse) bool {
			return now-u.last.Load() > maskLife*meters
		})))
	}
	return now
}

// apply makes a change.
func (t *table) apply(c change) {
	e, annex := entry(c.fingerprint, c.addr), t.annex.Load()
	if c.remove {
		if !t.remove(c.fingerprint, e) && annex != nil {
			annex.remove(c.fingerprint, e)
		}
	} else if ousted := t.insert(c.fingerprint, e); ousted != 0 && annex != nil {
		annex.of(c.fingerprint)[0].insert(ousted)
	}
}
