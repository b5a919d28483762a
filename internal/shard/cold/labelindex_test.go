package cold

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/archive"
)

// countedArchive counts the searches.
type countedArchive struct {
	*archive.Archive
	finds int
}

func (a *countedArchive) Find(batches uint64, keys []uint32, visit func(archive.Record)) error {
	a.finds++
	return a.Archive.Find(batches, keys, visit)
}

func TestAnIndexGivesTheLabelsThatWereLastSet(t *testing.T) {
	for seed := range uint64(4) {
		random, s, stored := rand.New(rand.NewPCG(seed, 0)), New(), &countedArchive{Archive: archive.NewMap(nil, "")}
		s.ArchiveInto(stored)
		euis, want := []uint64{0, ^uint64(0)}, map[uint64]Label{}
		for len(euis) < 2*mostTagSets { // runs of neighbours, which share a key, and some that only share one by chance
			first := random.Uint64() >> (8 * random.IntN(7))
			for i := range 1 + random.Uint64N(300)*(seed%2) {
				euis = append(euis, first+i)
			}
		}
		change := func(count int, replaces bool) {
			for range count {
				eui, id := euis[random.IntN(len(euis))], []string{"", "W-", strings.Repeat("x", 58)}[random.IntN(3)]
				if id != "" {
					id += fmt.Sprint(random.IntN(1_000_000))
				}
				tags := []*api.Tag{{Name: "a", Value: fmt.Sprint(random.IntN(1 << (8 * seed)))}, {Name: "b", Value: "="}}[:random.IntN(3)]
				want[eui] = LabelOf(id, tags)
				s.SetExternalID(eui, string(want[eui]), replaces, 0)
			}
		}
		check := func(when string, fromDisk bool) {
			t.Helper()
			stored.finds = 0
			got, err := s.Labels(euis)
			if err != nil || stored.finds > 0 != fromDisk {
				t.Fatalf("seed %d, %s: %d searches of the archive, and %v", seed, when, stored.finds, err)
			}
			for i, eui := range euis {
				if got[i] != want[eui] {
					t.Fatalf("seed %d, %s: meter %x has %q, want %q", seed, when, eui, got[i], want[eui])
				}
			}
		}
		change(2*len(euis), false)
		s.AddBearer(7, 7, 0)
		s.Spill()
		check("at first", true)
		if !s.IndexIsDue() || s.IndexIsDue() {
			t.Fatal("an index is not due just once")
		}
		if err := s.MakeIndex(func() bool { change(100, false); s.Spill(); return true }); err != nil {
			t.Fatal(err)
		}
		check("with an index that was made amid changes", false)
		change(1000, false)
		check("with changes in memory", false)
		s.Spill()
		check("after their spill", false)
		change(1, true)
		if s.Spill(); s.index != nil {
			t.Error("the index has outlasted a purge")
		}
		check("after a purge", true)
		if !s.IndexIsDue() || s.MakeIndex(func() bool { return false }) == nil {
			t.Error("the next index was not begun, and given up")
		}
		if check("after that", true); !s.IndexIsDue() {
			t.Error("it is not tried again")
		}
	}
}

func TestALabelIsEncodedAsItsMessage(t *testing.T) {
	long := strings.Repeat("ü", 32)
	for _, want := range []*api.Labels{{ExternalId: "a"}, {Tags: []*api.Tag{{Name: "a", Value: "b=c"}}}, {ExternalId: long, Tags: slices.Repeat([]*api.Tag{{Name: long[:32], Value: long}}, api.MaxTags)}} {
		label, got := LabelOf(want.ExternalId, want.Tags), new(api.Labels)
		if err := got.UnmarshalVT(label.AppendMessage(nil)); err != nil || !proto.Equal(got, want) || !proto.Equal(label.Message(), want) {
			t.Errorf("%v became %v: %v", want, got, err)
		}
	}
}

// BenchmarkLabelIndex has one shard's share of 27 million meters, whose ids are in another order than their EUIs.
func BenchmarkLabelIndex(b *testing.B) {
	const meters, shards = 27_000_000, 12
	var records []archive.Record
	for eui := uint64(0x70b3d57ed0000000); len(records) < meters/shards; eui += shards {
		label := LabelOf(fmt.Sprintf("W-%010d", eui%meters*7919%1_000_000_007), []*api.Tag{{Name: "district", Value: fmt.Sprint(eui % 199)}, {Name: "wave", Value: "3"}})
		records = append(records, archive.Named(archive.Name(idName(eui)), 0, []byte(label)))
	}
	slices.SortFunc(records, archive.Record.Compare)
	p := &labelPacker{numbers: map[string]int{}}
	for _, r := range records {
		p.add(name(r.Name()), Label(r.Value()))
	}
	for b.Loop() {
		p.find(0x70b3d57ed0000000 + shards*rand.Uint64N(meters/shards))
	}
	b.ReportMetric(float64(len(p.data)+20*len(p.groups))/float64(p.count), "bytes/meter")
}
