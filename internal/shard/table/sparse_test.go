package table

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// asItIs shortens a row only by the zeros at its end.
type asItIs struct{}

func (asItIs) Shorten(dst, row []byte) []byte { return append(dst, row...) }
func (asItIs) Expand(row, short []byte)       { copy(row, short) }

func unwrapped(w io.Writer) io.Writer { return w }

// scribble gives a row up to so many bytes.
func scribble(random *rand.Rand, row []byte, most int) {
	clear(row)
	for i := range random.IntN(most + 1) {
		row[i] = byte(random.Uint32())
	}
}

func sameRows(s Sparse, plain *Table) bool {
	for r := range Row(plain.Rows()) {
		if !bytes.Equal(s.At(r), plain.At(r)) {
			return false
		}
	}
	return s.Rows() == plain.Rows()
}

func TestASparseTableIsAPlainOneThroughImagesCheckpointsAndASplit(t *testing.T) {
	const width, rows = 40, 1500
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 2))
		fresh := func() Sparse { return NewSparse(width, asItIs{}) }
		s, plain, large, file := fresh(), New(width, nil), New(8, nil), tablefile.New(vfs.System, t.TempDir())
		large.Extend(100_000) // so that the table file is added to
		change := func(count int) {
			most := random.IntN(width + 1)
			for range count {
				r := Row(random.IntN(min(rows, plain.Rows()+300)))
				plain.Extend(int(r) + 1)
				scribble(random, s.Edit(r), most)
				copy(plain.Edit(r), s.At(r))
			}
		}
		for round := range 8 {
			change(1 << random.IntN(13))
			images, plainImages := Tables{large, s.Table}.Capture(), Tables{plain}.Capture()
			var whole, want bytes.Buffer
			var changing sync.WaitGroup
			changing.Go(func() { change(1 << random.IntN(12)) })
			mark, err := images.Save(file, unwrapped)
			err = errors.Join(err, images[1:].Write(&whole), plainImages.Write(&want))
			changing.Wait()
			images.Release()
			plainImages.Release()
			loaded, read, was := fresh(), fresh(), New(width, nil)
			err = errors.Join(err, Tables{New(8, nil), loaded.Table}.Load(file, mark), Tables{read.Table}.Read(&whole), Tables{was}.Read(&want))
			if err != nil || !sameRows(s, plain) || !sameRows(loaded, was) || !sameRows(read, was) {
				t.Fatalf("seed %d, round %d: the rows differ: %v", seed, round, err)
			}
		}
		d := plain.Sort(nil, func([]byte) (codec.Side, bool) { return codec.Side(random.IntN(2)), random.IntN(9) > 0 })
		lower, upper, plainLower, plainUpper := fresh(), fresh(), New(width, nil), New(width, nil)
		d.SplitSparse(s, lower, upper)
		d.Split(plain, plainLower, plainUpper)
		if !sameRows(lower, plainLower) || !sameRows(upper, plainUpper) || s.Bytes() > 0 {
			t.Fatalf("seed %d: the halves differ", seed)
		}
	}
}

func TestASparseTablesMemoryFollowsItsRows(t *testing.T) {
	const width, rows = 91, 20_000
	s, random := NewSparse(width, asItIs{}), rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 4, 30, 8} {
		for range 8 * rows {
			r := Row(random.IntN(rows))
			if scribble(random, s.Edit(r), size); r%100 == 0 {
				s.Edit(r)[width-1] = 1
			}
		}
		if got := s.Bytes() / rows; got > size*9/8+3 {
			t.Errorf("rows of up to %d bytes take %d", size, got)
		}
	}
}

func TestASparseTablesZerosTakeNoRoomInATableFile(t *testing.T) {
	const width, rows = 91, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	s := NewSparse(width, asItIs{})
	tables, file := Tables{New(8, nil), s.Table}, tablefile.New(vfs.System, t.TempDir())
	tables[0].Extend(rows)
	for round := range 20 {
		s.Extend(min(rows, (round+1)*rows/4))
		for range 100 {
			s.Edit(Row(random.IntN(s.Rows())))[random.IntN(width)] = byte(random.Uint32())
		}
		images := tables.Capture()
		mark, err := images.Save(file, unwrapped)
		images.Release()
		if err != nil || file.Bytes() > 2*8*rows {
			t.Fatalf("round %d: the file has %d bytes: %v", round, file.Bytes(), err)
		}
		var want, got bytes.Buffer
		loaded := Tables{New(8, nil), NewSparse(width, asItIs{}).Table}
		if err := errors.Join(loaded.Load(file, mark), tables.Write(&want), loaded.Write(&got)); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("round %d: the tables did not come back: %v", round, err)
		}
	}
}

func FuzzShortPart(f *testing.F) {
	f.Add([]byte{9, 0, 0, 0, 3, 0, 0, 0, 2, 1, 7, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		s := NewSparse(20, asItIs{})
		for range 2 { // whole, and then as changes
			if s.readShort(bytes.NewReader(data)) == nil && !IsFree(s.At(Row(s.Rows()))) {
				t.Fatal("it has a row past its end")
			}
		}
	})
}
