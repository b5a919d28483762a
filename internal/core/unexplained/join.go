package unexplained

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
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
	// mostSiblings bounds a Join's memory: so many are added for each seed, or for 1,024 of them if there are fewer.
	mostSiblings = repair.MaxCopies
)

// Join finds the siblings of some reports, its seeds, among others.
type Join struct {
	reports []*control.Unexplained // the seeds in order of hearing, and then their siblings
	seeds   int
	bands   []uint64 // in order, each with its seed's place
	// group has, by place, that of an earlier report of the same transmission, or its own.
	group []int32
	known map[name]bool
}

type name struct {
	station, id uint64
	frame       string
}

func reportOf(u *control.Unexplained) record.Report { return u.Report }

func (j *Join) isNew(u *control.Unexplained) bool {
	n := name{reportOf(u).Station(), reportOf(u).ID(), string(reportOf(u).Frame())}
	if j.known[n] {
		return false
	}
	j.known[n] = true
	return true
}

// NewJoin takes up to a million seeds, some perhaps twice.
func NewJoin(seeds []*control.Unexplained) *Join {
	j := &Join{known: make(map[name]bool, len(seeds))}
	j.reports = slices.DeleteFunc(slices.Clone(seeds), func(u *control.Unexplained) bool { return !j.isNew(u) })
	slices.SortStableFunc(j.reports, func(a, b *control.Unexplained) int { return cmp.Compare(reportOf(a).UnixMs(), reportOf(b).UnixMs()) })
	for place, u := range j.reports {
		j.group = append(j.group, int32(place))
		for band := range bandsOf(reportOf(u).Frame()) {
			j.bands = append(j.bands, band|uint64(place))
		}
	}
	slices.Sort(j.bands)
	j.seeds = len(j.reports)
	for place, u := range j.reports {
		for seed := range j.seedsLike(u.Report) {
			j.unite(seed, int32(place))
		}
	}
	return j
}

// seedsLike yields the places of those that a report may be a sibling of, some perhaps twice.
func (j *Join) seedsLike(r record.Report) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		nearest, _ := slices.BinarySearchFunc(j.reports[:j.seeds], r.UnixMs(), func(u *control.Unexplained, at int64) int { return cmp.Compare(reportOf(u).UnixMs(), at) })
		for band := range bandsOf(r.Frame()) {
			at, _ := slices.BinarySearch(j.bands, band|uint64(nearest))
			for _, other := range j.bands[max(0, at-mostCompared/2):min(len(j.bands), at+mostCompared/2)] {
				if other&^places == band && repair.WorthJoining(r.Frame(), reportOf(j.reports[other&places]).Frame()) && !yield(int32(other&places)) {
					return
				}
			}
		}
	}
}

func (j *Join) first(place int32) int32 {
	for j.group[place] != place {
		j.group[place], place = j.group[j.group[place]], j.group[place]
	}
	return place
}

func (j *Join) unite(a, b int32) {
	a, b = j.first(a), j.first(b)
	j.group[max(a, b)] = min(a, b)
}

// Add takes a report that a query has found, and keeps it if it may be a seed's sibling.
func (j *Join) Add(u *control.Unexplained) {
	seeds := slices.Collect(j.seedsLike(u.Report))
	if len(seeds) == 0 || len(j.reports)-j.seeds >= mostSiblings*max(j.seeds, 1024) || !j.isNew(u) {
		return
	}
	place := int32(len(j.reports))
	j.reports, j.group = append(j.reports, u), append(j.group, place)
	for _, seed := range seeds {
		j.unite(seed, place)
	}
}

// Groups returns the reports by their transmissions, oldest first. Each group begins with a seed.
func (j *Join) Groups() []Group {
	groups := make([]Group, j.seeds)
	for place, u := range j.reports {
		first := j.first(int32(place))
		groups[first] = append(groups[first], u)
	}
	return slices.DeleteFunc(groups, func(g Group) bool { return g == nil })
}

// Group is reports that seem to be of one transmission.
type Group []*control.Unexplained

// SiblingsOf returns a query, which lacks its shard and its positions, for the reports that may be of the same transmissions as some.
// The nodes' clocks differ by up to skew.
func SiblingsOf(seeds []*control.Unexplained, skew time.Duration) *control.UnexplainedQuery {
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
	return &control.UnexplainedQuery{Bands: f, Heard: heard.merged(mostSpans).flat()}
}
