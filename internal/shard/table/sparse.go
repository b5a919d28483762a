package table

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"fernmoor.example/reweave/internal/shard/codec"
)

// Code is the short form of a sparse table's rows. Zeros at the end of a short form mean nothing, and a row of zeros has only those.
type Code interface {
	// Shorten appends at most 255 bytes.
	Shorten(dst, row []byte) []byte
	// Expand fills a row of zeros. It must bear any bytes.
	Expand(row, short []byte)
}

// Sparse is a table with no key whose rows are mostly zeros, and lie in memory in a short form.
// Rows past its end are zeros. Even reading it is not safe for concurrent use.
type Sparse struct{ *Table }

// NewSparse returns an empty one.
func NewSparse(width int, code Code) Sparse {
	t := New(width, nil)
	t.stored.short, t.short = true, &shortRows{shortView: newShortView(code, width, nil), open: noRow, opened: make([]byte, width)}
	return Sparse{t}
}

// At returns a row that must not be changed. It is valid until the next call about another row.
func (s Sparse) At(r Row) []byte {
	if r == s.short.open {
		return s.short.opened
	}
	return s.short.at(r)
}

// Edit returns a row that may be changed until another is edited, or the table is captured. The table grows to have it.
func (s Sparse) Edit(r Row) []byte {
	s.rows = max(s.rows, int(r)+1)
	s.changes.add(change(r << 1))
	return s.short.edit(r)
}

// Free makes a row zeros.
func (s Sparse) Free(r Row) {
	if !IsFree(s.At(r)) {
		clear(s.Edit(r))
	}
}

// Move copies a row to another, and frees it.
func (s Sparse) Move(from, to Row) {
	row := slices.Clone(s.At(from))
	copy(s.Edit(to), row)
	s.Free(from)
}

// PrefetchPage adds what says where a row lies.
func (s Sparse) PrefetchPage(p *Prefetch, r Row) { AddWhole(p, s.short.pageOf(r)) }

// Prefetch adds what an edit of the row will visit, once its page has been read.
func (s Sparse) Prefetch(p *Prefetch, r Row) {
	page := s.short.pageOf(r)
	p.AddBytes(page.slot(byte(r)))
	before, spilled := page.rank(byte(r))
	spill := page.spill[before*s.width:]
	if spilled {
		spill = spill[:s.width]
	}
	p.AddBytes(spill[:min(len(spill), 4*lineBytes)]) // which the row would push up
}

// Bytes returns the memory that the table takes.
func (s Sparse) Bytes() (total int) {
	const pageHeader = 88
	for _, p := range s.short.pages {
		total += pageHeader + cap(p.slots) + cap(p.spill)
	}
	return total
}

const (
	shortPageRows = 256
	noRow         = ^Row(0)
)

// shortPage has a slot of one size for each of its rows, so that finding one takes no index, and changing one moves no other.
// The few rows that do not fit lie whole in spill, in order. Now and then the size is chosen afresh, to take the least room in all.
type shortPage struct {
	slots, spill []byte
	spilled      [shortPageRows / 64]uint64
	// An image may share the page's memory, unless copied is the count of captures.
	copied uint32
	// wear counts what has happened since the size was chosen.
	wear int32
}

var emptyPage shortPage

func (p *shortPage) slot(i byte) []byte {
	size := len(p.slots) / shortPageRows
	return p.slots[int(i)*size:][:size]
}

// rank returns how many rows before one are spilled, and whether it is.
func (p *shortPage) rank(i byte) (before int, spilled bool) {
	for _, word := range p.spilled[:i/64] {
		before += bits.OnesCount64(word)
	}
	word := p.spilled[i/64]
	return before + bits.OnesCount64(word&(1<<(i%64)-1)), word>>(i%64)&1 == 1
}

// put takes a row in both forms.
func (p *shortPage) put(i byte, row, short []byte) {
	slot := p.slot(i)
	before, spilled := p.rank(i)
	at, fits := before*len(row), len(short) <= len(slot)
	clear(slot)
	switch {
	case fits:
		if copy(slot, short); spilled {
			p.spill = slices.Delete(p.spill, at, at+len(row))
		}
		p.spilled[i/64] &^= 1 << (i % 64)
	case spilled:
		copy(p.spill[at:], row)
	default:
		// A page is looked at again by the time that wider slots would take less room than its new spills.
		p.wear += int32(len(row) / (len(short) - len(slot)))
		if len(p.spill)+len(row) > cap(p.spill) {
			p.spill = append(make([]byte, 0, len(p.spill)*3/2+4*len(row)), p.spill...)
		}
		p.spill = slices.Insert(p.spill, at, row...)
		p.spilled[i/64] |= 1 << (i % 64)
	}
}

// shortView reads pages.
type shortView struct {
	code  Code
	pages []shortPage
	// expanded has the row that was read last.
	last            Row
	expanded, short []byte
}

func newShortView(code Code, width int, pages []shortPage) shortView {
	return shortView{code: code, pages: pages, last: noRow, expanded: make([]byte, width)}
}

func (v *shortView) pageOf(r Row) *shortPage {
	if int(r/shortPageRows) >= len(v.pages) {
		return &emptyPage
	}
	return &v.pages[r/shortPageRows]
}

// find returns a row in the form in which it lies.
func (v *shortView) find(p *shortPage, i byte) (data []byte, whole bool) {
	if before, spilled := p.rank(i); spilled {
		return p.spill[before*len(v.expanded):][:len(v.expanded)], true
	}
	return p.slot(i), false
}

func (v *shortView) at(r Row) []byte {
	if r != v.last {
		data, whole := v.find(v.pageOf(r), byte(r))
		if v.last = r; whole {
			copy(v.expanded, data)
		} else if clear(v.expanded); len(data) > 0 {
			v.code.Expand(v.expanded, data)
		}
	}
	return v.expanded
}

// shorten returns memory that is valid until the next call.
func (v *shortView) shorten(data []byte, whole bool) []byte {
	if whole {
		v.short = v.code.Shorten(v.short[:0], data)
		data = v.short
	}
	return withoutZeros(data)
}

func withoutZeros(short []byte) []byte {
	for len(short) > 0 && short[len(short)-1] == 0 {
		short = short[:len(short)-1]
	}
	return short
}

// shortRows is the memory of a Sparse table.
type shortRows struct {
	shortView
	// opened has the row that was edited last, which its page has yet to get.
	open     Row
	opened   []byte
	captures uint32
	shared   atomic.Bool // with an image
	forms    shortForms  // scratch
}

func (s *shortRows) edit(r Row) []byte {
	if r != s.open {
		s.close()
		copy(s.opened, s.at(r))
		s.open, s.last = r, noRow
	}
	return s.opened
}

// close gives the open row to its page.
func (s *shortRows) close() {
	r := s.open
	if s.open = noRow; r == noRow {
		return
	}
	if missing := int(r/shortPageRows) + 1 - len(s.pages); missing > 0 {
		before := s.pageOf(r - 1)
		s.pages = append(s.pages, make([]shortPage, missing)...)
		if r%shortPageRows == 0 && len(before.slots) > 0 { // as in an import, whose rows would otherwise spill until the page is looked at
			s.pages[len(s.pages)-1] = shortPage{slots: make([]byte, len(before.slots)), copied: s.captures}
		}
	}
	p := s.pageOf(r)
	if p.copied != s.captures && s.shared.Load() {
		p.slots, p.spill, p.copied = slices.Clone(p.slots), slices.Clone(p.spill), s.captures
	}
	p.put(byte(r), s.opened, s.shorten(s.opened, true))
	if p.wear++; p.wear >= shortPageRows {
		s.resize(p)
	}
}

// resize gives a page the slots with which it takes the least room.
func (s *shortRows) resize(p *shortPage) {
	s.forms.reset()
	slots, spill, size, width := p.slots, p.spill, len(p.slots)/shortPageRows, len(s.opened)
	for i := range uint(shortPageRows) {
		if p.spilled[i/64]>>(i%64)&1 == 1 {
			s.forms.add(s.shorten(spill[:width], true))
			spill = spill[width:]
		} else {
			s.forms.add(withoutZeros(slots[:size]))
		}
		slots = slots[size:]
	}
	// A page changes only to save a sixteenth, or it would go to and fro.
	if _, room := s.forms.bestSlots(len(s.opened)); room < (len(p.slots)+len(p.spill))*15/16 {
		*p = s.newPage()
	}
	p.rest()
}

// shortForms are those of a page's first rows, each after its length.
type shortForms struct {
	data   []byte
	rows   int
	ofSize [256]uint16
}

func (f *shortForms) reset() { *f = shortForms{data: f.data[:0]} }

func (f *shortForms) add(short []byte) {
	f.data, f.rows = codec.AppendSmall(f.data, short), f.rows+1
	f.ofSize[len(short)]++
}

func (f *shortForms) bestSlots(width int) (best, least int) {
	least = math.MaxInt
	for size, spilled := 0, f.rows; spilled > 0; size++ {
		spilled -= int(f.ofSize[size])
		if room := size*shortPageRows + spilled*width; room < least {
			best, least = size, room
		}
	}
	return best, least
}

// newPage returns one with s.forms. No row may be open.
func (s *shortRows) newPage() shortPage {
	size, _ := s.forms.bestSlots(len(s.opened))
	slots := slices.Grow([]byte(nil), size*shortPageRows) // the allocator rounds up, and the slots may as well
	p, forms := shortPage{slots: slots[:cap(slots)/shortPageRows*shortPageRows], copied: s.captures}, codec.Cursor{Data: s.forms.data}
	for i := range s.forms.rows {
		if short, slot := forms.Small(), p.slot(byte(i)); len(short) <= len(slot) {
			copy(slot, short)
		} else {
			clear(s.opened)
			s.code.Expand(s.opened, short)
			p.put(byte(i), s.opened, short)
		}
	}
	p.rest()
	return p
}

// rest follows the choice of a page's slots, and gives back the room that its spill took ahead.
func (p *shortPage) rest() {
	if p.wear = 0; cap(p.spill) > len(p.spill)*9/8 {
		p.spill = append([]byte(nil), p.spill...)
	}
}

// pageFiller fills an empty table from short forms, which is far quicker than editing each row.
type pageFiller struct{ to Sparse }

func (f pageFiller) add(short []byte) {
	if f.to.rows%shortPageRows == 0 {
		f.to.short.forms.reset()
	}
	f.to.short.forms.add(short)
	if f.to.rows++; f.to.rows%shortPageRows == 0 {
		f.finish()
	}
}

func (f pageFiller) finish() {
	if s := f.to.short; f.to.rows > len(s.pages)*shortPageRows {
		s.pages, s.last = append(s.pages, s.newPage()), noRow
	}
}

// view returns the rows as they are, until they change.
func (s *shortRows) view() *shortView {
	if s == nil {
		return nil
	}
	s.close()
	return new(newShortView(s.code, len(s.opened), s.pages))
}

// capture returns them as they are, until shared is cleared.
func (s *shortRows) capture() *shortView {
	v := s.view()
	if v != nil {
		v.pages = slices.Clone(v.pages)
		s.captures++
		s.shared.Store(true)
	}
	return v
}

func (s *shortRows) truncate(rows int) {
	s.close()
	s.pages, s.last = slices.Clone(s.pages[:min(len(s.pages), (rows+shortPageRows-1)/shortPageRows)]), noRow
}
