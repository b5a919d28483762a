package unexplained

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/shard/record"
)

var lean = frame.Default().Layout(frame.Lean)

// rig is a verdict feed with small chunks.
type rig struct {
	*rand.Rand
	finder   *Finder
	verdicts [][]byte
	read     int
}

func newRig(seed uint64) *rig {
	r := &rig{Rand: rand.New(rand.NewPCG(seed, 0)), finder: NewFinder(frame.Default(), NewExtracts(0))}
	r.finder.chunk = 16
	return r
}

func (r *rig) garbled(data []byte, from, to int) []byte {
	data = slices.Clone(data)
	for at := from; at < to; at++ {
		data[at] ^= byte(1 + r.IntN(255))
	}
	if lean.Intact(data) {
		return r.garbled(data, from, to)
	}
	return data
}

func (r *rig) noise() []byte { return r.garbled(make([]byte, lean.Size()), 0, lean.Size()) }

func (r *rig) add(data []byte, heard time.Duration, f record.Finding) record.Report {
	report := record.AppendReport(nil, &api.Report{Id: uint64(len(r.verdicts)), Frame: data}, 1, heard.Milliseconds())
	r.verdicts = append(r.verdicts, f.Append(report))
	return r.verdicts[len(r.verdicts)-1][:len(report)]
}

var unexplained = record.Finding{Reason: api.Reason_REASON_NOISE}

// scan leaves out all that it may.
func (r *rig) scan(from, to uint64, keys []uint64, visit func(uint64, []byte)) (bool, error) {
	for ; from < to; from++ {
		if keys == nil || slices.Contains(keys, pack.KeyedVerdicts{Format: frame.Default()}.Key(r.verdicts[from])) {
			r.read++
			visit(from, r.verdicts[from])
		}
	}
	return true, nil
}

// all reads every page, as a second pass does.
func (r *rig) all(q *peerpb.UnexplainedQuery, floor uint64) (positions []uint64) {
	q.To = math.MaxUint64
	for last := false; !last; {
		page, _ := r.finder.Page(q, floor, uint64(len(r.verdicts)), r.scan)
		for _, f := range page.Found {
			positions = append(positions, f.Position)
		}
		covered := page.To - page.From
		q.To, q.Wide, q.Within, last = page.From, q.Wide-min(q.Wide, covered), q.Within-min(q.Within, covered), page.Last
	}
	slices.Sort(positions)
	return positions
}

func TestPagesGiveEachWantedReportOnce(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(seed)
		size, floor := 1+r.Uint64N(2000), r.Uint64N(300)
		q := &peerpb.UnexplainedQuery{Wide: r.Uint64N(2) * r.Uint64N(400)}
		if q.Late = seed%3 == 0; q.Late {
			q.Within = 1 + r.Uint64N(size)
			floor = max(floor, size-q.Within)
		}
		var want []uint64
		for position := range size {
			finding := []record.Finding{unexplained, {EUI: 1, Session: 1}}[r.IntN(2)]
			report, named := r.add(r.noise(), 0, finding), r.IntN(20) == 0
			if named {
				q.Addrs = append(q.Addrs, uint32(lean.NwkAddr(report.Frame())))
			}
			if r.IntN(10) == 0 {
				report.MarkLate()
			}
			if finding.EUI == 0 && position >= floor && (named || position+q.Wide >= size || q.Late && report.Late()) {
				want = append(want, position)
			}
		}
		if slices.Sort(q.Addrs); !slices.Equal(r.all(q, floor), want) {
			t.Fatalf("seed %d finds other reports than %v", seed, want)
		}
	}
}

// Extracts must change no answer, however the feed has grown, and whichever of them are left.
func TestExtractsGiveTheSamePagesAndEachVerdictIsReadOnce(t *testing.T) {
	for seed := range uint64(60) {
		r, roomy := newRig(seed), seed%2 == 0
		plain, keeping := r.finder, NewFinder(frame.Default(), NewExtracts(1<<30))
		if keeping.chunk = plain.chunk; !roomy {
			keeping.extracts = NewExtracts(r.IntN(20_000))
		}
		for range 20 {
			for range r.IntN(100) {
				r.add(r.noise(), 0, []record.Finding{unexplained, {EUI: 1, Session: 1}}[r.IntN(2)])
			}
			wide, floor := r.Uint64N(2000), r.Uint64N(300)
			r.finder = plain
			want := r.all(&peerpb.UnexplainedQuery{Wide: wide}, floor)
			r.finder = keeping
			if got := r.all(&peerpb.UnexplainedQuery{Wide: wide}, floor); !slices.Equal(got, want) {
				t.Fatalf("seed %d finds %v, and not %v", seed, got, want)
			}
			r.read = 0
			if r.all(&peerpb.UnexplainedQuery{Wide: wide}, floor); roomy && r.read > 0 {
				t.Fatalf("seed %d read %d verdicts again", seed, r.read)
			}
		}
	}
}

func TestAFloodIsReadInBoundedPages(t *testing.T) {
	r := newRig(1)
	r.finder = NewFinder(frame.Default(), NewExtracts(0))
	data := r.noise()
	for range 3 * mostFound {
		r.add(data, 0, unexplained)
	}
	q := &peerpb.UnexplainedQuery{To: math.MaxUint64, Addrs: []uint32{uint32(lean.NwkAddr(data))}}
	if page, _ := r.finder.Page(q, 0, 3*mostFound, r.scan); len(page.Found) > mostFound {
		t.Errorf("a page has %d reports", len(page.Found))
	}
	if got := r.all(q, 0); len(got) != 3*mostFound || len(slices.Compact(got)) != 3*mostFound {
		t.Errorf("all pages have %d", len(got))
	}
}

func TestSiblingsAreFoundAnywhereAndOtherTimesAreReadOnlyOnce(t *testing.T) {
	const skew = time.Minute
	for seed := range uint64(20) {
		r := newRig(seed)
		sent, heard := r.noise(), 1000*time.Second
		var siblings []uint64
		for second := range time.Duration(4000) {
			if r.add(r.noise(), second*time.Second, unexplained); second == 1000 || second == 3000 {
				siblings = append(siblings, uint64(len(r.verdicts)))
				r.add(r.garbled(sent, 0, 20), heard+skew, unexplained)
			}
		}
		seeds := []*peerpb.Unexplained{{Report: record.AppendReport(nil, &api.Report{Frame: r.garbled(sent, 25, 40)}, 2, heard.Milliseconds())}}
		for _, mostRead := range []int{len(r.verdicts), 250} {
			join := NewJoin(frame.Default(), seeds, func() {})
			r.read = 0
			for _, position := range r.all(SiblingsOf(seeds, skew), 0) {
				report, _, _ := record.ParseVerdict(r.verdicts[position])
				join.Add(&peerpb.Unexplained{Report: report})
				join.Add(&peerpb.Unexplained{Report: report})
			}
			if groups := join.Groups(); len(groups) != 1 || len(groups[0]) != 1+len(siblings) || r.read > mostRead {
				t.Fatalf("seed %d: %d verdicts were read for the groups %v", seed, r.read, groups)
			}
		}
	}
}

func TestAJoinKeepsTransmissionsApart(t *testing.T) {
	const transmissions = 3000
	r := newRig(1)
	var seeds []*peerpb.Unexplained
	for i := range time.Duration(transmissions) {
		sent := r.noise()
		for _, from := range []int{0, 14, 41} {
			seeds = append(seeds, &peerpb.Unexplained{Report: r.add(r.garbled(sent, from, from+14), i*time.Millisecond, unexplained)})
		}
	}
	r.Shuffle(len(seeds), func(a, b int) { seeds[a], seeds[b] = seeds[b], seeds[a] })
	groups := NewJoin(frame.Default(), slices.Concat(seeds, seeds[:100]), func() {}).Groups()
	if len(groups) != transmissions || slices.ContainsFunc(groups, func(g Group) bool { return len(g) != 3 }) {
		t.Errorf("they are in %d groups", len(groups))
	}
}

// pairsOf has two damaged copies of each of many frames, and requires each pair to end up in one group.
func pairsOf(t *testing.T, crc api.RadioCRC, sent func(r *rig) []byte, damage func(r *rig, data []byte) []byte) (largest int) {
	const transmissions = 3000
	r := newRig(1)
	var seeds, others []*peerpb.Unexplained
	for i := range uint64(transmissions) {
		data := sent(r)
		heard := func(station uint64, afterMs int64) *peerpb.Unexplained {
			return &peerpb.Unexplained{Report: record.AppendReport(nil, &api.Report{Id: i, Frame: damage(r, data), Crc: crc}, station, int64(i)+afterMs)}
		}
		if seeds = append(seeds, heard(1, 0)); i%2 == 0 {
			seeds = append(seeds, heard(2, 2000))
		} else {
			others = append(others, heard(2, 2000))
		}
	}
	join := NewJoin(frame.Default(), seeds, func() {})
	for _, u := range others {
		join.Add(u)
	}
	whole := 0
	for _, g := range join.Groups() {
		copies := map[uint64]int{}
		for _, u := range g {
			if copies[reportOf(u).ID()]++; copies[reportOf(u).ID()] == 2 {
				whole++
			}
		}
		largest = max(largest, len(g))
	}
	if whole != transmissions {
		t.Errorf("%d of %d transmissions have both their copies in one group", whole, transmissions)
	}
	return largest
}

// After a rejoin, a whole fleet's frames have the same counter.
func TestAJoinKeepsThePlainFramesOfMetersInStepApart(t *testing.T) {
	largest := pairsOf(t, api.RadioCRC_RADIO_CRC_BAD, func(r *rig) []byte {
		data := make([]byte, frame.Default().Layout(frame.Plain).Size())
		for i := range data {
			data[i] = byte(r.Uint32())
		}
		data[0] = 0x80
		copy(data[3:], []byte{0, 0x26, 0x80, 1, 0, 2})
		return data
	}, func(r *rig, data []byte) []byte {
		data = slices.Clone(data)
		data[10+r.IntN(40)] ^= 0xff
		return data
	})
	if largest > 4 { // two meters may have one address
		t.Errorf("a group has %d reports", largest)
	}
}

func TestEqualDamageMakesNoGroupLargeAndPartsNoSiblings(t *testing.T) {
	largest := pairsOf(t, api.RadioCRC_RADIO_CRC_ABSENT, (*rig).noise, func(r *rig, data []byte) []byte {
		data = r.garbled(data, 8, 12)
		clear(data[len(data)-16:])
		return data
	})
	if largest > MostInGroup {
		t.Errorf("a group has %d reports", largest)
	}
}
