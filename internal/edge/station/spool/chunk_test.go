package spool

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// pack also returns where each record ends.
func pack(t rapid.TB, records ...record) (b []byte, ends []int) {
	var w chunkWriter
	for _, r := range records {
		var err error
		if b, err = w.append(b, r); err != nil {
			t.Fatal(err)
		}
		ends = append(ends, len(b))
	}
	return b, ends
}

func (r record) equals(other record) bool {
	return r.heardUnixMs == other.heardUnixMs && proto.Equal(r.report, other.report)
}

type receiver int

const (
	withoutGPS receiver = iota
	withGPS
	withFineTime
)

// busiest gives what a station hears at 170 frames a second, with a wide spread of signals. Its forwarder is up to 20 ms late.
func busiest(n int, profile frame.Profile, kind receiver) (records []record) {
	random, fleet, at := rand.New(rand.NewPCG(1, 2)), sim.Fleet{Format: frame.Default(), Profile: profile}, start
	for i := range uint64(n) {
		at = at.Add(time.Duration(random.ExpFloat64() / 170 * float64(time.Second)))
		sf := 7 + random.IntN(6)
		r := &api.Report{
			Id: 1<<34 + i, Frame: fleet.AppendFrame(nil, &sim.Transmission{Meter: random.Uint32N(1e6), SF: sf}), DataRate: uint32(sf), Tmst: uint32(at.UnixMicro()),
			FrequencyHz: 867_100_000 + 200_000*random.Uint32N(8), RssiDbm: -125 + random.Int32N(50), SnrQuarterDb: int32(40-10*sf) + random.Int32N(70),
		}
		if random.IntN(8) == 0 {
			r.Marks = random.Uint32N(16)
		}
		radio := sim.StockRadio(r, i)
		if kind >= withGPS {
			radio.Time, radio.Tmms = uint64(at.UnixMicro()+random.Int64N(2)), new(uint64(at.UnixMilli()-315_964_782_000))
		}
		if kind >= withFineTime {
			radio.Ftime = new(random.Uint32N(1e9))
		}
		if profile == frame.Plain {
			r.Crc, radio.Crc = api.RadioCRC_RADIO_CRC_GOOD+api.RadioCRC(min(r.Marks, 1)), new(random.Uint32N(1<<16))
		}
		r.Radio, _ = radio.MarshalVT()
		records = append(records, record{at.Truncate(20*time.Millisecond).UnixMilli() + 20, r})
	}
	return records
}

func TestAReportTakesAtMost75Bytes(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Full} {
		for kind := range withFineTime + 1 {
			records := busiest(2000, profile, kind)
			b, _ := pack(t, records...)
			each := float64(len(b)) / float64(len(records))
			t.Logf("%v, receiver %d: %.1f bytes", profile, kind, each)
			if got, damaged := scanChunks(b); each > 75 || damaged > 0 || !slices.EqualFunc(got, records, record.equals) {
				t.Errorf("%v, receiver %d: %d records came back from %.1f bytes each, and %d bytes are damaged", profile, kind, len(got), each, damaged)
			}
		}
	}
}

func TestAnyReportComesBackAsItWas(t *testing.T) {
	radios := rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, api.MaxRadioBytes), rapid.Custom(func(t *rapid.T) []byte {
		b, _ := (&api.Radio{
			Chan: rapid.Uint32().Draw(t, "chan"), Rfch: rapid.Uint32().Draw(t, "rfch"), Mid: rapid.Ptr(rapid.Uint32(), true).Draw(t, "mid"),
			Rssis: rapid.Ptr(rapid.Int32(), true).Draw(t, "rssis"), Foff: rapid.Ptr(rapid.Int32(), true).Draw(t, "foff"), SnrRest: rapid.Int32().Draw(t, "rest"),
			Time: rapid.Uint64().Draw(t, "time"), Tmms: rapid.Ptr(rapid.Uint64(), true).Draw(t, "tmms"), Ftime: rapid.Ptr(rapid.Uint32(), true).Draw(t, "ftime"),
			Other: rapid.SampledFrom([]string{"", `"brd":1`}).Draw(t, "other"), Crc: rapid.Ptr(rapid.Uint32(), true).Draw(t, "crc"),
		}).MarshalVT()
		return b[:len(b)-rapid.IntRange(0, len(b)).Draw(t, "cut")]
	}))
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) record {
			return record{rapid.Int64().Draw(t, "heard"), &api.Report{
				Id: rapid.Uint64().Draw(t, "id"), Frame: make([]byte, rapid.IntRange(1, 3000).Draw(t, "frame")), Marks: rapid.Uint32().Draw(t, "marks"),
				Crc: api.RadioCRC(rapid.Int32().Draw(t, "crc")), FrequencyHz: rapid.Uint32().Draw(t, "hz"), DataRate: rapid.Uint32().Draw(t, "rate"),
				RssiDbm: rapid.Int32().Draw(t, "rssi"), SnrQuarterDb: rapid.Int32().Draw(t, "snr"), Tmst: rapid.Uint32().Draw(t, "tmst"), Radio: radios.Draw(t, "radio"),
			}}
		}), 0, 30).Draw(t, "records")
		b, _ := pack(t, records...)
		if got, damaged := scanChunks(b); damaged > 0 || !slices.EqualFunc(got, records, record.equals) {
			t.Fatalf("got %v, with %d bytes damaged", got, damaged)
		}
	})
}

func TestTheLongestFrameFitsAndALongerOneIsRefused(t *testing.T) {
	pack(t, record{start.UnixMilli(), &api.Report{Id: 1 << 35, Frame: make([]byte, MaxFrameBytes)}})
	if _, err := new(chunkWriter).append(nil, record{report: &api.Report{Frame: make([]byte, longestField+1)}}); err == nil {
		t.Error("a record is longer than a reader allows")
	}
}

// stored is some records as a segment holds them.
type stored struct {
	records      []record
	whole        []byte
	starts, ends []int
}

func store(t *testing.T, records []record) stored {
	s := stored{records: records}
	s.whole, s.ends = pack(t, records...)
	for i, r := range records {
		a := parseAnchor(s.whole[(s.ends[i]-1)/chunkBytes*chunkBytes:])
		s.starts = append(s.starts, s.ends[i]-len(a.encode(nil, r)))
	}
	return s
}

// spared returns the records whose bytes are unchanged, and the size of the others.
func (s stored) spared(damaged []byte) (records []record, lostBytes int) {
	for i, r := range s.records {
		if bytes.Equal(damaged[s.starts[i]:s.ends[i]], s.whole[s.starts[i]:s.ends[i]]) {
			records = append(records, r)
		} else {
			lostBytes += s.ends[i] - s.starts[i]
		}
	}
	return records, lostBytes
}

func TestDamageCostsOnlyTheRecordsThatItTouches(t *testing.T) {
	t.Parallel()
	for _, records := range [][]record{busiest(3, frame.Lean, withGPS), mixed(9)} {
		s := store(t, records)
		for i := range s.whole {
			complete, _ := slices.BinarySearch(s.ends, i+1)
			if got, _ := scanChunks(s.whole[:i]); !slices.EqualFunc(got, records[:complete], record.equals) {
				t.Fatalf("cut at %d: %d records", i, len(got))
			}
			for _, bits := range []byte{1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0xff} {
				flipped := bytes.Clone(s.whole)
				flipped[i] ^= bits
				want, size := s.spared(flipped)
				size = cmp.Or(size, len(parseAnchor(s.whole).stored))
				if got, damaged := scanChunks(flipped); !slices.EqualFunc(got, want, record.equals) || damaged != size {
					t.Fatalf("byte %d flipped by %#x: %d of %d records, %d damaged bytes", i, bits, len(got), len(records), damaged)
				}
			}
		}
	}
}

func TestABurstASectorOrAPageCostsOnlyTheRecordsThatItTouches(t *testing.T) {
	t.Parallel()
	s, random := store(t, mixed(800)), rand.New(rand.NewPCG(3, 4))
	fills := map[string]func() byte{"zeros": func() byte { return 0 }, "ones": func() byte { return 0xff }, "noise": func() byte { return byte(random.Uint32()) }}
	for _, name := range slices.Sorted(maps.Keys(fills)) {
		for _, burst := range []struct{ bytes, every int }{{16, 1499}, {512, 4 * 512}, {pageBytes, pageBytes}} {
			for at := 0; at < len(s.whole); at += burst.every {
				hit := bytes.Clone(s.whole)
				for i := at; i < min(at+burst.bytes, len(hit)); i++ {
					hit[i] = fills[name]()
				}
				want, _ := s.spared(hit)
				if got, _ := scanChunks(hit); !slices.EqualFunc(got, want, record.equals) {
					t.Errorf("%d bytes of %s at %d: %d records, not %d", burst.bytes, name, at, len(got), len(want))
				}
			}
		}
	}
}

// mixed has records of every kind, some with radio details of their own.
func mixed(n int) (records []record) {
	kinds := [][]record{busiest(n, frame.Full, withFineTime), busiest(n, frame.Plain, withGPS), busiest(n, frame.Lean, withoutGPS), busiest(n, frame.Plain, withGPS)}
	for i := range n {
		r := kinds[i%len(kinds)][i]
		if i%5 == 2 {
			r.report.Radio, _ = (&api.Radio{Other: fmt.Sprintf(`"brd":%d`, i)}).MarshalVT()
		}
		records = append(records, r)
	}
	return records
}

func TestBothVersionsOfARecord(t *testing.T) {
	first, _ := hex.DecodeString(firstVersion)
	want := record{start.UnixMilli(), &api.Report{Id: 7, Frame: []byte{1, 2, 3}, Marks: 2}}
	if got, damaged := scanFirst(slices.Concat(first, first[1:], first)); len(got) != 2 || !got[1].equals(want) || damaged != len(first)-1 {
		t.Errorf("version 1 gives %v, and %d damaged bytes", got, damaged)
	}
	const golden = "a719000e80c8c3dbdc68000006000080808080a094b2060000ec9e7e81002001c38000000000000004000000000000000ffe5620007b0102032ce5a719000e80c8c3dbdc" +
		"68000006000080808080a094b2060000ec9e7e8180600200ee960043e296f620000004a0000a00000000000066451587d50020000000000345cb70e400000000016c5001" +
		"04c3cb80a01d803ba58010f89a6f5e0001c4251c2028000000000000cc8a2b0faa006000000000068b96e1c80040000002b7500104478e80e03a00ee960043e22b6f5a00" +
		"02104a7080a00000000000066451587d50040000000000345cb70e400400000017500104019a812055803ba58010f88f1bd58000f309551880000000000033228ac3ea80" +
		"280000000001a2e5b8720030000000a65001042a4d"
	records := []record{want}
	for i := range uint32(4) {
		radio, _ := (&api.Radio{
			Chan: i, Rfch: i % 2, Mid: &i, Rssis: new(int32(-99)), Foff: new(int32(i * 900)), SnrRest: -5,
			Time: uint64(start.UnixMicro()) + uint64(i)*7001, Tmms: new(uint64(i) * 7), Ftime: new(i << 27), Jver: new(uint32(1)),
		}).MarshalVT()
		records = append(records, record{start.UnixMilli() + int64(i)*7, &api.Report{
			Id: uint64(8 + i), Frame: []byte{4}, Crc: api.RadioCRC(i % 2), FrequencyHz: 868_100_000 + i, DataRate: 7 + i, RssiDbm: -90, SnrQuarterDb: -int32(i), Tmst: i * 7000, Radio: radio,
		}})
	}
	if got, _ := pack(t, records...); hex.EncodeToString(got) != golden {
		t.Errorf("version 2 is %x", got)
	}
}

const firstVersion = "04b9afc909000072b8e5a2010000080712030102031802"

func FuzzScan(f *testing.F) {
	records := busiest(3, frame.Lean, withFineTime)
	sound, _ := pack(f, records...)
	first, _ := hex.DecodeString(firstVersion)
	f.Add(first)
	f.Add(sound)
	f.Fuzz(func(t *testing.T, junk []byte) {
		if got, _ := scanFirst(slices.Concat(first, junk)); len(got) == 0 || got[0].report.Id != 7 {
			t.Fatal("junk cost a record of version 1 before it")
		}
		if got, _ := scanChunks(slices.Concat(sound, junk)); len(got) < 3 || !slices.EqualFunc(got[:3], records, record.equals) {
			t.Fatal("junk cost a record before it")
		}
	})
}
