package table

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// habit makes rows that are much alike.
type habit struct {
	random         *rand.Rand
	usual, varying []byte
	// oddOneIn rows has another bit changed too.
	oddOneIn int
}

func newHabit(random *rand.Rand, width int) habit {
	h := habit{random, make([]byte, width), make([]byte, width), 1 + random.IntN(2000)}
	for i := range width {
		h.usual[i], h.varying[i] = byte(random.Uint32()), []byte{0, 0, 0xff, byte(random.Uint32())}[random.IntN(4)]
	}
	return h
}

func (h habit) fill(row []byte) {
	for i := range row {
		row[i] = h.usual[i] ^ h.varying[i]&byte(h.random.Uint32())
	}
	if h.random.IntN(h.oddOneIn) == 0 {
		row[h.random.IntN(len(row))] ^= 1 << h.random.IntN(8)
	}
}

func wantSameRows(t *testing.T, when string, p Packed, plain *Table) {
	t.Helper()
	if p.Rows() != plain.Rows() {
		t.Fatalf("%s there are %d rows, want %d", when, p.Rows(), plain.Rows())
	}
	for r := range Row(plain.Rows()) {
		if !bytes.Equal(p.At(r), plain.At(r)) {
			t.Fatalf("%s row %d is %x, want %x", when, r, p.At(r), plain.At(r))
		}
	}
}

func FuzzASieveGivesBackWhatFits(f *testing.F) {
	f.Add(^uint64(0), uint64(0xf0f), uint64(1)<<63, uint64(7), uint64(12345))
	f.Add(uint64(1)<<63|1, ^uint64(0), uint64(0), ^uint64(0), uint64(0))
	f.Fuzz(func(t *testing.T, first, second, third, usual, x uint64) {
		s, row := new(sieve), newPadded(24)
		for i, varying := range []uint64{first, second, third} {
			s.add(varying, usual)
			le.PutUint64(row[8*i:], codec.Mix(x+uint64(i))&varying|usual&^varying)
		}
		defer func(was bool) { native = was }(native)
		for _, native = range []bool{native, false} {
			slot, back := padded(bytes.Repeat([]byte{0xff}, len(row))), newPadded(24)
			fits := s.sift(slot, row)
			copy(slot[s.slotBytes:], bytes.Repeat([]byte{0xff}, len(row)))
			if s.restore(back, slot); !fits || kindOf(slot) != siftedSlot || !bytes.Equal(back, row) {
				t.Fatalf("%x came back as %x, and fits: %t", row, back, fits)
			}
			if back[x%64/8] ^= 1 << (x % 8); s.sift(slot, back) != (first>>(x%64)&1 == 1) {
				t.Fatalf("it is wrong about a row that differs in bit %d", x%64)
			}
		}
	})
}

func TestAPackedTableIsAPlainOneThroughImagesCheckpointsAndASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 3))
		width, rows := 5+random.IntN(70), 1+random.IntN(2000)
		if seed == 0 {
			width, rows = 8, chunkRows+500
		}
		p, plain, file := NewPacked(width, nil), New(width, nil), tablefile.New(vfs.System, t.TempDir())
		p.Extend(rows)
		plain.Extend(rows)
		h := newHabit(random, width)
		change := func() {
			for range random.IntN(min(3*rows, 6000)) {
				switch r := Row(random.IntN(plain.Rows())); random.IntN(1000) {
				case 0:
					p.ShrinkToFit()
				case 1:
					p.Extend(plain.Rows() + 300)
					plain.Extend(p.Rows())
				case 2, 3, 4:
					clear(p.Edit(r))
					clear(plain.Edit(r))
				case 5, 6, 7:
					from := Row(random.IntN(plain.Rows()))
					copy(p.Edit(r), p.At(from))
					copy(plain.Edit(r), plain.At(from))
				default:
					p.At(r)
					h.fill(p.Edit(r))
					copy(plain.Edit(r), p.At(r))
				}
			}
		}
		for round := range 4 {
			if round%3 == 2 {
				h = newHabit(random, width)
				for r := Row(plain.Rows() * 9 / 10); int(r) < plain.Rows(); r++ {
					clear(p.Edit(r))
					clear(plain.Edit(r))
				}
				plain.Truncate(max(1, plain.Rows()*9/10))
				p.Truncate(plain.Rows())
			}
			change()
			var want, whole, direct bytes.Buffer
			if (Tables{plain}).Write(&want) != nil || (Tables{p.Table}).Write(&direct) != nil || !bytes.Equal(direct.Bytes(), want.Bytes()) {
				t.Fatalf("seed %d: it is stored otherwise than a plain table", seed)
			}
			images := Tables{p.Table}.Capture()
			var changing sync.WaitGroup
			changing.Go(change)
			mark, err := images.Save(file, unwrapped)
			changing.Wait()
			if err != nil || images.Write(&whole) != nil || !bytes.Equal(whole.Bytes(), want.Bytes()) {
				t.Fatalf("seed %d: later changes moved an image: %v", seed, err)
			}
			images.Release()
			loaded := Tables{NewPacked(width, nil).Table}
			whole.Reset()
			if loaded.Load(file, mark) != nil || loaded.Write(&whole) != nil || !bytes.Equal(whole.Bytes(), want.Bytes()) {
				t.Fatalf("seed %d: a checkpoint did not come back", seed)
			}
			wantSameRows(t, "after changes", p, plain)
		}
		sideOf := func(row []byte) (codec.Side, bool) { return codec.Side(row[width-1] & 1), true }
		halves, plainHalves := [2]Packed{NewPacked(width, nil), NewPacked(width, nil)}, [2]*Table{New(width, nil), New(width, nil)}
		p.Sort(nil, sideOf).Split(p.Table, halves[0].Table, halves[1].Table)
		plain.Sort(nil, sideOf).Split(plain, plainHalves[0], plainHalves[1])
		for side, half := range halves {
			half.ShrinkToFit()
			wantSameRows(t, "after a split", half, plainHalves[side])
		}
	}
}

func TestAPackedTableFindsItsRows(t *testing.T) {
	t.Parallel()
	p, keys, random := NewPacked(16, First8Bytes), map[Row]uint64{}, rand.New(rand.NewPCG(4, 5))
	for step := range 20_000 {
		key := 0x70b3d5<<40 | random.Uint64N(1+uint64(step))
		keys[p.Add(codec.AppendWords(nil, key, 1))] = key
		if r := Row(random.IntN(p.Rows())); keys[r] != 0 && step%3 == 0 {
			p.Remove(r)
			delete(keys, r)
		}
		if step%100 == 0 {
			p.ShrinkToFit()
		}
	}
	for _, r := range slices.Sorted(maps.Keys(keys)) {
		if !slices.Contains(slices.Collect(p.Find(keys[r])), r) {
			t.Fatalf("row %d is not found", r)
		}
	}
	if err := p.Check(); err != nil || p.Used() != len(keys) || p.Bytes() > 8*p.Rows() {
		t.Errorf("%d rows of %d take %d bytes: %v", p.Used(), len(keys), p.Bytes(), err)
	}
}

func TestAPackedTableFollowsItsRowsAsTheyDrift(t *testing.T) {
	t.Parallel()
	const rows, width = 5000, 64
	p, random := NewPacked(width, nil), rand.NewChaCha8([32]byte{})
	p.Extend(rows)
	for _, varying := range []int{8, 40, width, 20} {
		for range creditOfRow + 1 {
			for r := range Row(rows) {
				clear(p.Edit(r))
				_, _ = random.Read(p.Edit(r)[:varying])
				if r%250 == 0 {
					p.ShrinkToFit()
				}
			}
		}
		if most := min(varying+2, width) * rows * 5 / 4; p.Bytes() > most {
			t.Errorf("with %d bytes that vary, the rows take %d bytes, want at most %d", varying, p.Bytes(), most)
		}
	}
}

func TestAChunkKeepsItsArrayWhileNoOtherWouldBeSmaller(t *testing.T) {
	t.Parallel()
	const rows, width = 5000, 64
	p, random := NewPacked(width, nil), rand.NewChaCha8([32]byte{})
	p.Extend(rows)
	var arrays []*byte
	for range 3 * creditOfRow {
		for r := range Row(rows) {
			_, _ = random.Read(p.Edit(r)[:20])
		}
		p.ShrinkToFit()
		p.ShrinkToFit() // the first may take it for an import
		arrays = append(arrays, &p.chunks[0][0])
	}
	if made := len(slices.Compact(arrays)); made != 1 || p.Bytes() > rows*width/2 {
		t.Errorf("the rows had %d arrays, and take %d bytes", made, p.Bytes())
	}
}

func BenchmarkPackedRow(b *testing.B) {
	const width = 65
	p, h := NewPacked(width, nil), newHabit(rand.New(rand.NewPCG(1, 1)), width)
	p.Extend(chunkRows)
	for r := range Row(chunkRows) {
		h.fill(p.Edit(r))
	}
	b.Run("pack a chunk", func(b *testing.B) {
		for b.Loop() {
			p.packed.close(p.chunks)
			p.packed.forms[0].spill.rows = chunkRows // or it would see nothing to save
			packChunk(p.Table, 0)
		}
	})
	for name, use := range map[string]func(Row) []byte{"read": p.At, "edit": p.Edit} {
		b.Run(name, func(b *testing.B) {
			for r := Row(0); b.Loop(); r++ {
				use(r % chunkRows)
			}
		})
	}
}

func TestAPackedTablesIndexRestsAtUnderSixBytesARow(t *testing.T) {
	const rows = 400_000
	packed := NewPacked(8, First8Bytes)
	for key := range uint64(rows) {
		packed.Add(le.AppendUint64(nil, 1+key))
	}
	for range 2 {
		packed.ShrinkToFit()
	}
	Tables{packed.Table}.ShrinkAnIndex()
	if bytes := 4 * len(packed.index); bytes >= 6*rows || !Has(packed.Table, rows) {
		t.Errorf("its index takes %d bytes", bytes)
	}
}
