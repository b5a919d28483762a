// Package garble finds the meters whose decrypted payloads look random, which is the
// only sign that a wrong AppSKey gives: a frame's tag depends on the network key alone.
//
// Real payloads show order in one of two ways. Most have several zero bytes, and the rest
// repeat some bytes of the meter's last payload, or one byte always. The first test needs no memory, so only
// the meters that fail it are watched, a bounded number at a time. The journal's
// wrong-app-keys.md has the options and their costs.
package garble

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// A meter is judged once so many bytes, of so many payloads, have been compared with the payload
	// before. Random bytes repeat once in 256, so they pass for orderly less than once in 10,000 times.
	leastBytes, leastPairs = 96, 3
	orderlyShare           = 24 // more than one byte in this many repeats
	// Zeros show order in a type if one payload in this many has many.
	beyondChance = 64
	// shortest is the least length that can be judged. In a shorter payload, every byte may be a measurement's noisy end.
	shortest = 4

	// mostWatched meters take about 0.5 MB. At most half of them are kept for looking random, so the rest can take turns.
	mostWatched = 4096
	filterBits  = 16 * mostWatched
	// A meter that has been silent for this long gives up its place.
	patience = 50 * time.Hour
	// A watch goes over to a meter's other port or length, once that has come so often in a row.
	mostOthers = 4
	// A type's counts are halved when they add up to this.
	memory = 1 << 14
	// mostTypes bounds the memory if types are misused as names.
	mostTypes = 4096
	// Of a type that looks random as a whole, no meter would be named, so only one in this many is watched.
	thinning = 64

	// Named is how many meters of a type a Watch names.
	Named = 8
)

// Reading is a payload that was decrypted with its session's AppSKey.
type Reading struct {
	Type         string
	EUI, Session uint64
	Port         uint8
	Payload      []byte
}

// Watch follows the readings of one shard. It is soft state, which a few readings of each
// meter rebuild. The zero value is ready. It is not safe for concurrent use.
type Watch struct {
	types   map[string]*deviceType
	latest  *deviceType       // spares a look-up while readings are of one type
	watched map[uint64]*meter // by session
	random  int               // how many of those look random
	sweptAt time.Duration
	// mayWatch has a bit for each watched session, and for the few that have been forgotten since it was made. It spares most readings the map.
	mayWatch  *[filterBits / 64]uint64
	forgotten int
}

type deviceType struct {
	name               string
	repeating, random  uint32            // readings of watched meters
	screened, zeroRich uint32            // other readings, and those of them with many zeros
	meters             map[uint64]uint64 // the EUIs of the sessions that look random
	named              []uint64          // the lowest of those, or nil if they have changed
}

type meter struct {
	of      *deviceType
	heardAt time.Duration
	last    []byte
	port    uint8
	others  uint8
	// Since it was last judged:
	pairs, compared, repeated uint16
	varied                    [4]uint64 // a bit for each place in the payload
}

// hasConstantByte is proof enough after leastPairs, however long the payload is. Meters that encrypt a second time behind a clear header show no more order than that.
func (m *meter) hasConstantByte() bool {
	varied := 0
	for _, word := range m.varied {
		varied += bits.OnesCount64(word)
	}
	return varied < min(len(m.last), 64*len(m.varied))
}

// Observe takes a delivered reading, and copies what it needs.
func (w *Watch) Observe(now time.Duration, r *Reading) {
	if len(r.Payload) < shortest {
		return
	}
	t := w.typeNamed(r.Type)
	if t == nil {
		return
	}
	thinned := t.random >= memory/4 && !Orderly(t.orderly(), t.random)
	if thinned && r.Session%thinning != 0 && len(t.meters) == 0 {
		return
	}
	switch m := w.meterOf(r.Session); {
	case m != nil && m.of == t:
		w.compare(now, m, r, thinned)
	case m != nil:
		w.Forget(r.Session)
	case thinned && r.Session%thinning != 0:
	case t.screen(r.Payload):
	case w.hasRoom(now):
		w.watched[r.Session] = &meter{of: t, heardAt: now, last: slices.Clone(r.Payload), port: r.Port}
		w.enter(r.Session)
	}
}

func (w *Watch) meterOf(session uint64) *meter {
	const fewWatched = 256 // whose map is likelier to be in the cache than the filter is
	if len(w.watched) > fewWatched && w.mayWatch[session%filterBits/64]>>(session%64)&1 == 0 {
		return nil
	}
	return w.watched[session]
}

func (w *Watch) enter(session uint64) { w.mayWatch[session%filterBits/64] |= 1 << (session % 64) }

// Orderly reports whether a type with these counts of readings can be expected to show order, so that
// a meter which shows none stands out. A third is enough, since one bad list can give many meters wrong keys.
func Orderly[N uint32 | uint64](orderly, random N) bool { return orderly > 0 && 2*orderly >= random }

// hasManyZeros holds for at most one random payload in 1,000.
func hasManyZeros(payload []byte) bool {
	return bytes.Count(payload, []byte{0}) >= 2+(len(payload)+20)/32
}

func (w *Watch) typeNamed(name string) *deviceType {
	if w.latest != nil && w.latest.name == name {
		return w.latest
	}
	if w.types == nil {
		w.types, w.watched, w.mayWatch = map[string]*deviceType{}, map[uint64]*meter{}, new([filterBits / 64]uint64)
	}
	w.latest = w.types[name]
	if w.latest == nil && len(w.types) < mostTypes {
		w.latest = &deviceType{name: name, meters: map[uint64]uint64{}}
		w.types[name] = w.latest
	}
	return w.latest
}

func (t *deviceType) count(readings *uint32, more uint16) {
	*readings += uint32(more)
	if t.repeating+t.zeroRich+t.random >= memory {
		t.repeating, t.random, t.screened, t.zeroRich = t.repeating/2, t.random/2, t.screened/2, t.zeroRich/2
	}
}

// screen counts the payload of a meter that is not watched, and reports whether its zeros show order.
func (t *deviceType) screen(payload []byte) bool {
	if t.screened++; t.screened >= beyondChance*memory {
		t.screened, t.zeroRich = t.screened/2, t.zeroRich/2
	}
	rich := hasManyZeros(payload)
	if rich {
		t.count(&t.zeroRich, 1)
	}
	return rich
}

// orderly leaves out zeros that chance explains. Every reading is screened for them, but only
// the few watched meters can count as random, so in a large fleet chance would outvote those.
func (t *deviceType) orderly() uint32 {
	if t.zeroRich*beyondChance < t.screened {
		return t.repeating
	}
	return t.repeating + t.zeroRich
}

func (w *Watch) compare(now time.Duration, m *meter, r *Reading, thinned bool) {
	if r.Port != m.port || len(r.Payload) != len(m.last) {
		m.others++
		if m.others == mostOthers {
			*m = meter{of: m.of, heardAt: now, last: slices.Clone(r.Payload), port: r.Port}
		}
		return
	}
	for i, b := range r.Payload {
		if b == m.last[i] {
			m.repeated++
		} else {
			m.varied[uint8(i)/64] |= 1 << (i % 64)
		}
	}
	m.heardAt, m.others, m.pairs, m.compared = now, 0, m.pairs+1, m.compared+uint16(copy(m.last, r.Payload))
	t := m.of
	switch {
	case int(m.repeated)*orderlyShare > max(int(m.compared), leastBytes, leastPairs*len(m.last)),
		m.pairs >= leastPairs && m.hasConstantByte():
		t.count(&t.repeating, m.pairs+1)
		w.Forget(r.Session)
	case m.pairs >= leastPairs && m.compared >= leastBytes:
		t.count(&t.random, m.pairs)
		m.pairs, m.compared, m.repeated, m.varied = 0, 0, 0, [4]uint64{}
		if _, known := t.meters[r.Session]; thinned || !known && w.random >= mostWatched/2 {
			w.Forget(r.Session)
		} else if !known {
			t.meters[r.Session], t.named = r.EUI, nil
			w.random++
		}
	}
}

func (w *Watch) hasRoom(now time.Duration) bool {
	if now-w.sweptAt >= time.Hour {
		w.sweptAt = now
		for session, m := range w.watched {
			if now-m.heardAt >= patience {
				w.Forget(session)
			}
		}
	}
	return len(w.watched) < mostWatched
}

// Forget drops what is known of a session, which has ended or has another AppSKey.
func (w *Watch) Forget(session uint64) {
	m := w.watched[session]
	if m == nil {
		return
	}
	delete(w.watched, session)
	if w.forgotten++; w.forgotten == mostWatched {
		*w.mayWatch, w.forgotten = [filterBits / 64]uint64{}, 0
		for other := range w.watched {
			w.enter(other)
		}
	}
	if _, random := m.of.meters[session]; random {
		delete(m.of.meters, session)
		m.of.named = nil
		w.random--
	}
}

// Looks returns how each type's payloads have looked, in the order of the types' names.
func (w *Watch) Looks() []*api.PayloadLooks {
	var all []*api.PayloadLooks
	for _, t := range w.types {
		if t.named == nil {
			t.named = slices.Sorted(maps.Values(t.meters))
			t.named = slices.Clone(t.named[:min(len(t.named), Named)])
		}
		all = append(all, &api.PayloadLooks{Type: t.name, Orderly: t.orderly(), Random: t.random, RandomMeters: uint32(len(t.meters)), RandomDevEuis: t.named})
	}
	slices.SortFunc(all, func(a, b *api.PayloadLooks) int { return cmp.Compare(a.Type, b.Type) })
	return all
}
