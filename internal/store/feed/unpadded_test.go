package feed

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAnUnpaddedFeedOutlastsASplitAndARestart(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		on := Options{FS: fake.New(rapid.Uint64().Draw(rt, "disk")).Mount(loop.System), SegmentBlocks: 8, Packing: Unpadded{}}
		if rapid.Bool().Draw(rt, "copies") {
			on.FS = withoutLinks{on.FS}
		}
		grow := func(f *Feed) {
			for range 4 {
				if fill(f, rapid.IntRange(0, 30).Draw(rt, "records")); rapid.Bool().Draw(rt, "saved") {
					checkpoint(rt, f)
				}
				if rapid.Bool().Draw(rt, "ended") {
					f.EndSegment()
				}
			}
		}
		parent, heir, restarted := New("/0/kept", on), New("/1/kept", on), New("/1/kept", on)
		defer restarted.Close()
		grow(parent)
		must(rt, heir.Inherit(parent))
		must(rt, parent.Reset())
		grow(heir)
		saved := checkpoint(rt, heir)
		heir.Close()
		must(rt, restarted.Load(bytes.NewReader(saved)))
		if expect(rt, restarted, 0, heir.End()); restarted.Damaged() {
			rt.Fatal("it is damaged")
		}
	})
}

func FuzzUnpadded(f *testing.F) {
	f.Add([]byte{1, 0, 7, 0, 0}, uint8(2))
	f.Add([]byte{9, 0, 7}, uint8(1))
	f.Add([]byte{2, 0, 7}, uint8(1))
	f.Add([]byte{0}, uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, count uint8) {
		var records [][]byte
		err := Unpadded{}.Unpack(data, int(count), func(record []byte) { records = append(records, record) })
		if again, _ := (Unpadded{}).Pack(nil, slices.Values(records)); !bytes.HasPrefix(data, again) || (err == nil) != (len(records) == int(count)) {
			t.Errorf("%x gave %x, and %v", data, records, err)
		}
		want := bytes.Split(data, []byte{count})
		packed, _ := Unpadded{}.Pack(nil, slices.Values(want))
		records = nil
		err = Unpadded{}.Unpack(packed, len(want), func(record []byte) { records = append(records, record) })
		if err != nil || !slices.EqualFunc(records, want, bytes.Equal) {
			t.Errorf("%x came back as %x, with %v", want, records, err)
		}
	})
}
