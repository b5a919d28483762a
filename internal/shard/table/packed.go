package table

import (
	"slices"

	"fernmoor.example/reweave/internal/base/hugepage"
)

// Packed is a table whose rows are much alike, and lie in memory without the bits that they share. Each chunk has a sieve
// of its own, which ShrinkToFit chooses afresh as the rows drift. That is not replicated or stored: images hold whole rows.
//
// A row from Edit may be changed until another is edited or added, or the table is captured or shrunk.
// Even reading the table is not safe for concurrent use.
type Packed struct{ *Table }

// NewPacked returns an empty one.
func NewPacked(width int, key func(row []byte) uint64) Packed {
	t := New(width, key)
	t.packed = &packedRows{packedView: newPackedView(width, nil), open: noRow, opened: newPadded(width), last: noRow}
	t.packed.ownsRows = true
	return Packed{t}
}

// Foresee names a function that turns a row into one that it may well become, or reports that it cannot tell.
// Slots then have room for both, and need not be chosen again when the rows change so.
func (p Packed) Foresee(age func(row []byte) bool) { p.packed.age = age }

// At returns a row that must not be changed. It is valid until the next call about another row.
func (p Packed) At(r Row) []byte { return p.packed.at(p.chunks, r) }

// Bytes returns the memory that the rows take.
func (p Packed) Bytes() (total int) {
	for i, chunk := range p.chunks {
		total += cap(chunk) + len(p.packed.forms[i].spill.blocks)*spillsInBlock*p.width
	}
	return total
}

// toRead is At for a table that may be Packed.
func toRead(t *Table, r Row) []byte {
	if t.packed != nil {
		return t.packed.at(t.chunks, r)
	}
	return t.At(r)
}

// lying returns the memory in which a row lies.
func lying(t *Table, r Row) []byte {
	if t.packed != nil {
		return t.packed.slotOf(t.chunks, r)
	}
	return t.At(r)
}

// lastStride returns the bytes that each row takes of the last chunk.
func lastStride(t *Table) int {
	if t.packed != nil {
		return t.packed.stride(len(t.chunks) - 1)
	}
	return t.width
}

// addChunk adds one with whole rows.
func addChunk(t *Table, chunk []byte) {
	t.chunks = append(t.chunks, chunk)
	if t.packed != nil {
		t.packed.forms = append(t.packed.forms, form{})
	}
}

// form says how a chunk's rows lie. The zero form is whole rows.
type form struct {
	sieve *sieve
	// spill has the rows that do not fit their slots. One stays there until the chunk is packed again,
	// so an image that shares it needs only the copies that it keeps of changed rows.
	spill spill
	// credit is used up by changes, and faster by spills. The chunk is then looked at again.
	credit int
}

// spill grows by blocks, since one array would leave four times its size as garbage on the way.
type spill struct {
	blocks [][]byte
	rows   uint32
}

const spillsInBlock = 32

func (s *spill) at(number uint32, width int) []byte {
	return s.blocks[number/spillsInBlock][int(number%spillsInBlock)*width:][:width]
}

func (s *spill) add(row []byte) (number uint32) {
	if number = s.rows; number%spillsInBlock == 0 {
		s.blocks = append(s.blocks, make([]byte, spillsInBlock*len(row)))
	}
	s.rows++
	copy(s.at(number, len(row)), row)
	return number
}

const (
	// A chunk's credit lasts for so many changes of each row, or until an eighth of them have spilled.
	// So packing costs a change under a microsecond, even while every change spills.
	creditOfRow, costOfSpill = 4, 4 * 8
	// sampleRows show a bit that varies in one row in five hundred, which is where one of a trace begins to pay.
	sampleRows = 4096
)

// packedView reads rows.
type packedView struct {
	width     int
	forms     []form // by chunk
	row, slot padded // scratch
	ownsRows  bool   // so none changes while it reads
}

func newPackedView(width int, forms []form) packedView {
	size := paddedBytes(width)
	scratch := make(padded, 2*size)
	return packedView{width: width, forms: forms, row: scratch[:size], slot: scratch[size:]}
}

// stride returns the bytes that each row takes of a chunk.
func (v *packedView) stride(chunk int) int {
	if s := v.forms[chunk].sieve; s != nil {
		return s.slotBytes
	}
	return v.width
}

func (v *packedView) slotOf(chunks [][]byte, r Row) []byte {
	size := v.stride(int(r / chunkRows))
	return chunks[r/chunkRows][int(r%chunkRows)*size:][:size]
}

func (v *packedView) spilled(f *form, slot []byte) []byte {
	return f.spill.at(le.Uint32(slot)>>8, v.width)
}

func (v *packedView) unpack(row padded, chunks [][]byte, r Row) []byte {
	switch f, slot := &v.forms[r/chunkRows], v.slotOf(chunks, r); {
	case f.sieve == nil:
		copy(row, slot)
	case kindOf(slot) == siftedSlot && v.ownsRows && cap(slot) >= len(v.slot):
		f.sieve.restore(row, slot[:len(v.slot)])
	case kindOf(slot) == siftedSlot:
		copy(v.slot, slot) // whole words would reach into a neighbour, which may be changing beside an image
		f.sieve.restore(row, v.slot)
	case kindOf(slot) == spilledSlot:
		copy(row, v.spilled(f, slot))
	default:
		clear(row)
	}
	return row[:v.width]
}

// pack writes a row to its slot in a chunk of some form.
func (v *packedView) pack(f *form, slot []byte, row padded) {
	whole := row[:v.width]
	switch f.credit--; {
	case f.sieve == nil:
		copy(slot, whole)
	case kindOf(slot) == spilledSlot:
		copy(v.spilled(f, slot), whole)
	case IsFree(whole):
		clear(slot)
	case f.sieve.sift(v.slot, row):
		copy(slot, v.slot)
	default:
		clear(slot)
		le.PutUint32(slot, f.spill.add(whole)<<8|uint32(spilledSlot))
		f.credit -= costOfSpill
	}
}

// packedRows is the memory of a Packed table, beside its chunks.
type packedRows struct {
	packedView
	// opened has the row that was edited last, which its slot has yet to get. last is the one in the view's scratch.
	open, last Row
	opened     padded
	age        func(row []byte) bool // may be nil
}

func (p *packedRows) at(chunks [][]byte, r Row) []byte {
	if r == p.open {
		return p.opened[:p.width]
	}
	if r != p.last {
		p.last = r
		p.unpack(p.row, chunks, r)
	}
	return p.row[:p.width]
}

func (p *packedRows) edit(chunks [][]byte, r Row) []byte {
	if r != p.open {
		p.close(chunks)
		if p.open = r; r == p.last {
			copy(p.opened, p.row)
			p.last = noRow
		} else {
			p.unpack(p.opened, chunks, r)
		}
	}
	return p.opened[:p.width]
}

// close gives the open row to its slot.
func (p *packedRows) close(chunks [][]byte) {
	if r := p.open; r != noRow {
		p.open = noRow
		p.pack(&p.forms[r/chunkRows], p.slotOf(chunks, r), p.opened)
	}
}

// capture returns the rows as they are, but for those that change in place.
func (p *packedRows) capture(chunks [][]byte) *packedView {
	if p == nil {
		return nil
	}
	p.close(chunks)
	return new(newPackedView(p.width, slices.Clone(p.forms)))
}

// truncate keeps so many of the chunks.
func (p *packedRows) truncate(chunks [][]byte, keep int) {
	p.close(chunks)
	p.forms, p.last = slices.Clone(p.forms[:keep]), noRow
}

// packNext packs the most worn of the first so many chunks if it is due, and reports whether it was. That takes about 10 ms.
func packNext(t *Table, chunks int) bool {
	if t.packed == nil {
		return false
	}
	t.packed.close(t.chunks)
	due := -1
	for i, f := range t.packed.forms[:chunks] {
		if f.credit <= 0 && (due < 0 || f.credit < t.packed.forms[due].credit) {
			due = i
		}
	}
	if due >= 0 {
		packChunk(t, due)
	}
	return due >= 0
}

// packChunk makes a new array, since an image may be reading the old one.
// It leaves rows whole unless it can save an eighth, and keeps their sieve unless another saves a thirty-second.
func packChunk(t *Table, chunk int) {
	p, first := t.packed, Row(chunk*chunkRows)
	rows := min(chunkRows, t.rows-int(first))
	sample, aged := newCensus(t.width), newCensus(t.width)
	for i := 0; i < rows; i += rows/sampleRows | 1 {
		p.unpack(p.opened, t.chunks, first+Row(i))
		if sample.add(p.opened); p.age != nil && p.age(p.opened[:t.width]) {
			aged.add(p.opened)
		}
	}
	sample.addAsMany(&aged)
	var f form
	size := t.width
	if s, rowBytes := sample.sieve(t.width); rowBytes < float64(t.width)*7/8 {
		if old := &p.forms[chunk]; rowBytes*float64(rows) > float64(rows*p.stride(chunk)+int(old.spill.rows)*t.width)*31/32 {
			old.credit = rows // another look is cheap
			return
		}
		f.sieve, size = s, s.slotBytes
	}
	if f.sieve != nil || p.forms[chunk].sieve != nil {
		slots := hugepage.Make[byte](len(t.chunks[chunk]) / p.stride(chunk) * size)
		for i := range rows {
			if IsFree(p.slotOf(t.chunks, first+Row(i))) { // as are all traces after an import
				continue
			}
			p.unpack(p.opened, t.chunks, first+Row(i))
			p.pack(&f, slots[i*size:][:size], p.opened)
		}
		t.chunks[chunk] = slots
	}
	f.credit = creditOfRow * rows
	p.forms[chunk] = f
}
