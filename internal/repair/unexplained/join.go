package unexplained

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Two damaged copies of one transmission nearly always share a band, which is four aligned
// bytes, whatever became of their addresses. Unrelated frames almost never do.
const bandBytes = 4

// bandsOf yields a hash of each of a frame's bands, whose low placeBits are 0.
func bandsOf(data []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for next := 0; next < len(data) && len(data) >= bandBytes; next += bandBytes {
			at := min(next, len(data)-bandBytes)
			if !yield(codec.Mix(codec.Mix(uint64(binary.LittleEndian.Uint32(data[at:]))<<32|uint64(len(data)<<8|at))) &^ places) {
				return
			}
		}
	}
}

// filter is a Bloom filter of bands, each of which has its bits in one word. At 32 bits a band, one frame in a hundred passes by chance.
type filter []byte

func (f filter) place(band uint64) (word []byte, bits uint64) {
	for mixed, n := codec.Mix(band), 0; n < 5; mixed, n = mixed>>6, n+1 {
		bits |= 1 << (mixed % 64)
	}
	return f[8*(band>>placeBits%uint64(len(f)/8)):], bits
}

func (f filter) mayShareWith(data []byte) bool {
	for band := range bandsOf(data) {
		if word, bits := f.place(band); binary.LittleEndian.Uint64(word)&bits == bits {
			return true
		}
	}
	return false
}

const (
	placeBits = 20
	places    = 1<<placeBits - 1
	// A report is compared with so many of the seeds that have one of its bands, those heard nearest to it. There are
	// more only if the band is no sign of a transmission, such as what a receiver leaves when it loses its lock.
	mostCompared = 2 * repair.MaxCopies
	// MostInGroup bounds a group, which is offered to the search all at once. Likeness does not carry over from
	// one pair to the next, so equal damage could otherwise chain any number of transmissions together.
	MostInGroup = 2 * repair.MaxCopies
)

// Join finds the siblings of some reports, its seeds, among others.
type Join struct {
	format *frame.Format
	seeds  []seed   // in order of hearing
	bands  []uint64 // in order, each with its seed's place
	places map[name]int32
}

type seed struct {
	*peerpb.Unexplained
	shown trellis.Shown
	// siblings has the likeliest first. It keeps no more than a search uses, which bounds a Join's memory.
	siblings []sibling
}

type sibling struct {
	*peerpb.Unexplained
	unlike  int // bytes
	apartMs int64
}

func likelier(a, b sibling) int {
	return cmp.Or(cmp.Compare(a.unlike, b.unlike), cmp.Compare(a.apartMs, b.apartMs))
}

type name struct {
	station, id uint64
	frame       string
}

func reportOf(u *peerpb.Unexplained) record.Report { return u.Report }

func nameOf(u *peerpb.Unexplained) name {
	return name{reportOf(u).Station(), reportOf(u).ID(), string(reportOf(u).Frame())}
}

func same(a, b record.Report) bool {
	return a.ID() == b.ID() && a.Station() == b.Station() && bytes.Equal(a.Frame(), b.Frame())
}

func (j *Join) shownBy(r record.Report) trellis.Shown {
	shown := trellis.Shown{Frame: r.Frame()}
	if layout := r.Layout(j.format); layout != nil {
		shown.Addr, shown.Plain = layout.NwkAddr(r.Frame()), layout.IsStandard()
	}
	return shown
}

// NewJoin takes up to a million seeds, some perhaps twice. It calls giveWay often.
func NewJoin(format *frame.Format, seeds []*peerpb.Unexplained, giveWay func()) *Join {
	j := &Join{format: format, places: make(map[name]int32, len(seeds))}
	for _, u := range slices.SortedStableFunc(slices.Values(seeds), func(a, b *peerpb.Unexplained) int { return cmp.Compare(reportOf(a).UnixMs(), reportOf(b).UnixMs()) }) {
		if _, known := j.places[nameOf(u)]; known {
			continue
		}
		for band := range bandsOf(reportOf(u).Frame()) {
			j.bands = append(j.bands, band|uint64(len(j.seeds)))
		}
		j.places[nameOf(u)], j.seeds = int32(len(j.seeds)), append(j.seeds, seed{Unexplained: u, shown: j.shownBy(u.Report)})
	}
	slices.Sort(j.bands)
	for _, s := range j.seeds {
		j.link(s.Unexplained)
		giveWay()
	}
	return j
}

// Add takes a report that a query has found, and keeps it if it may be a seed's sibling.
func (j *Join) Add(u *peerpb.Unexplained) {
	if _, isSeed := j.places[nameOf(u)]; !isSeed {
		j.link(u)
	}
}

// link shows a report to the seeds that share a band with it.
func (j *Join) link(u *peerpb.Unexplained) {
	r, shown := reportOf(u), j.shownBy(u.Report)
	nearest, _ := slices.BinarySearchFunc(j.seeds, r.UnixMs(), func(s seed, at int64) int { return cmp.Compare(reportOf(s.Unexplained).UnixMs(), at) })
	var near []uint64
	for band := range bandsOf(r.Frame()) {
		at, _ := slices.BinarySearch(j.bands, band|uint64(nearest))
		for _, other := range j.bands[max(0, at-mostCompared/2):min(len(j.bands), at+mostCompared/2)] {
			if other&^places == band {
				near = append(near, other&places)
			}
		}
	}
	slices.Sort(near)
	for _, place := range slices.Compact(near) {
		if s := &j.seeds[place]; s.Unexplained != u && trellis.MayJoin(s.shown, shown) {
			s.consider(u)
		}
	}
}

func (s *seed) consider(u *peerpb.Unexplained) {
	apart := reportOf(u).UnixMs() - reportOf(s.Unexplained).UnixMs()
	one := sibling{Unexplained: u, apartMs: max(apart, -apart)}
	for i, b := range reportOf(u).Frame() {
		if b != s.shown.Frame[i] {
			one.unlike++
		}
	}
	at, _ := slices.BinarySearchFunc(s.siblings, one, likelier)
	if at < repair.MaxCopies && !slices.ContainsFunc(s.siblings, func(known sibling) bool { return same(known.Report, u.Report) }) {
		s.siblings = slices.Insert(s.siblings[:min(len(s.siblings), repair.MaxCopies-1)], at, one)
	}
}

// Groups returns the reports by their transmissions, oldest first. Each group begins with a seed, and each seed is in one.
// The likeliest pairs are joined first, so it is chance likenesses that a full group turns away.
func (j *Join) Groups() []Group {
	type pair struct {
		seed int32
		*sibling
	}
	var pairs []pair
	var all forest
	for place, s := range j.seeds {
		all.plant(s.Unexplained)
		for i := range s.siblings {
			pairs = append(pairs, pair{int32(place), &s.siblings[i]})
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return likelier(*a.sibling, *b.sibling) })
	known := maps.Clone(j.places)
	for _, p := range pairs {
		place, has := known[nameOf(p.Unexplained)]
		if !has {
			place = all.plant(p.Unexplained)
			known[nameOf(p.Unexplained)] = place
		}
		all.unite(p.seed, place)
	}
	groups := make([]Group, len(j.seeds))
	for place, t := range all {
		if first := all.first(int32(place)); int(first) < len(groups) {
			groups[first] = append(groups[first], t.report)
		}
	}
	return slices.DeleteFunc(groups, func(g Group) bool { return g == nil })
}

// forest has reports in disjoint sets, each of which is known by its first.
type forest []tree

type tree struct {
	report *peerpb.Unexplained
	parent int32
	size   int32 // of the set, if it is the first
}

func (f *forest) plant(u *peerpb.Unexplained) (place int32) {
	place = int32(len(*f))
	*f = append(*f, tree{u, place, 1})
	return place
}

func (f forest) first(place int32) int32 {
	for f[place].parent != place {
		place = f[place].parent
	}
	return place
}

func (f forest) unite(a, b int32) {
	a, b = f.first(a), f.first(b)
	if size := f[a].size + f[b].size; a != b && size <= MostInGroup {
		f[max(a, b)].parent, f[min(a, b)].size = min(a, b), size
	}
}

// Group is reports that seem to be of one transmission.
type Group []*peerpb.Unexplained

// SiblingsOf returns a query, which lacks its shard and its positions, for the reports that may be of the same transmissions as some.
// The nodes' clocks differ by up to skew.
func SiblingsOf(seeds []*peerpb.Unexplained, skew time.Duration) *peerpb.UnexplainedQuery {
	const mostSpans = 1 << 12
	size := 0
	for _, u := range seeds {
		size += len(reportOf(u).Frame())
	}
	f, heard := make(filter, size+8-size%8), times(nil)
	for _, u := range seeds {
		s := heardWithin(u.Report)
		heard = heard.with(span{s.from - skew.Milliseconds(), s.to + skew.Milliseconds()})
		for band := range bandsOf(reportOf(u).Frame()) {
			word, bits := f.place(band)
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits)
		}
	}
	return &peerpb.UnexplainedQuery{Bands: f, Heard: heard.merged(mostSpans).flat()}
}
