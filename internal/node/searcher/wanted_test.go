package searcher

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/record"
)

func listOf(sizes ...int) (list []byte, reports [][]byte) {
	for i, size := range sizes {
		report := record.AppendReport(nil, &api.Report{Frame: bytes.Repeat([]byte{byte(i)}, size), Crc: api.RadioCRC_RADIO_CRC_ABSENT}, 7, 0)
		list, reports = appendWanted(list, &peerpb.Stray{Shard: uint32(i), Held: 1<<40 + uint64(i), Report: report, Epoch: 9, WaitedS: 70}), append(reports, report)
	}
	return list, reports
}

func TestAListThatIsCutShortGivesItsWholeCopies(t *testing.T) {
	list, reports := listOf(55, 64, 255)
	whole, end := 0, 0
	for size := range len(list) + 1 {
		if size == end+wantedHeader+len(reports[whole])+wantedAge {
			whole, end = whole+1, size
		}
		copies, _ := parseWanted(nil, list[:size])
		if len(copies) != whole {
			t.Fatalf("%d bytes give %d copies, want %d", size, len(copies), whole)
		}
		for i, c := range copies {
			if c.shard != uint32(i) || c.held != 1<<40+uint64(i) || c.age != (record.Age{Epoch: 9, WaitedS: 70}) || !bytes.Equal(c.report, reports[i]) {
				t.Fatalf("copy %d is %+v", i, c)
			}
		}
	}
}

func TestAListNamesItsShardsUnlessItIsOfTheLastRelease(t *testing.T) {
	list, _ := listOf(55, 64)
	if _, shards := parseWanted(nil, list); shards != nil {
		t.Errorf("a list with no end names %v", shards)
	}
	var asked shardSet
	asked.add(3)
	asked.add(1000)
	copies, shards := parseWanted(nil, appendEnd(list, asked))
	if len(copies) != 2 || !shards.has(3) || !shards.has(1000) || shards.has(4) || shards.has(5000) {
		t.Errorf("it has %d copies, and the shards %x", len(copies), shards)
	}
}

// FuzzWanted reads of each copy what a look-up does.
func FuzzWanted(f *testing.F) {
	list, _ := listOf(55, 1, 64)
	f.Add(list)
	f.Add(appendEnd(list, shardSet{5}))
	index, delivered, format := predict.NewIndex(), arrivals.New(), frame.Default()
	f.Fuzz(func(t *testing.T, list []byte) {
		copies, shards := parseWanted(nil, list)
		shards.has(len(list))
		for _, c := range copies {
			if found := search.Addresses(index, frame.Lengths{format.ReadingLen()}, arrivals.AllStyles, c.report, false); len(found) > 0 {
				t.Errorf("an empty index knows %v", found)
			}
			if layout := c.report.Layout(format); layout != nil {
				delivered.Sender(layout, c.report.Frame())
			}
		}
	})
}
