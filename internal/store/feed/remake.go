package feed

import (
	"errors"
	"io"
)

// What follows a feed's last checkpoint can be mended with no other replica: its owner appends the same records again, to a Remaker.

// Remakeable reports whether some block past the last checkpoint is known to be damaged.
func (f *Feed) Remakeable() bool {
	f.mu.Lock()
	from, to := f.checkpointed, f.written
	f.mu.Unlock()
	for reader := f.NewReader(); from < to; from++ {
		if reader.findsDamaged(from) {
			return true
		}
	}
	return false
}

// findsDamaged reads a block only if it is on disk, in a segment that is in doubt.
func (r *Reader) findsDamaged(number uint64) bool {
	f := r.feed
	f.mu.Lock()
	inDoubt := number < f.written && f.toMend[number-number%f.SegmentBlocks] != 0
	f.mu.Unlock()
	if !inDoubt {
		return false
	}
	_, err := r.block(number)
	return errors.Is(err, ErrCorrupt)
}

// Remaker builds a feed's blocks a second time, and stores those that are damaged. The next Mend then finds them whole.
type Remaker struct {
	reader *Reader
	resets uint64
	open   block
	sealed uint64
	remade []byte // the blocks just before open that have yet to be stored
	err    error
}

// NewRemaker returns one that is at the feed's first record, until Load.
func (f *Feed) NewRemaker() *Remaker {
	return &Remaker{reader: f.NewReader(), resets: f.resets.Load(), open: openBlock(nil, 0)}
}

// Load reads what Image.Save wrote.
func (m *Remaker) Load(r io.Reader) (err error) {
	m.sealed, m.open, err = decodeImage(r)
	return err
}

// Append repeats Feed.Append.
func (m *Remaker) Append(record []byte) {
	if !m.open.fits(record) {
		m.seal()
	}
	m.open = m.open.add(record)
	m.open.setCount(m.open.count() + 1)
}

// EndSegment repeats Feed.EndSegment.
func (m *Remaker) EndSegment() {
	for m.open.count() > 0 || !m.beginsSegment() {
		m.seal()
	}
}

func (m *Remaker) beginsSegment() bool { return m.sealed%m.reader.feed.SegmentBlocks == 0 }

func (m *Remaker) seal() {
	if m.reader.findsDamaged(m.sealed) {
		m.remade = append(m.remade, m.open.seal()...)
	} else {
		m.store()
	}
	m.open, m.sealed = openBlock(m.open, m.open.end()), m.sealed+1
	if m.beginsSegment() {
		m.store()
	}
}

func (m *Remaker) store() {
	if len(m.remade) > 0 && m.err == nil {
		_, m.err = m.reader.feed.replace(m.sealed-uint64(len(m.remade)/blockBytes), m.remade, m.resets)
	}
	m.remade = m.remade[:0]
}

// Finish stores the last blocks, and returns the first error that storing any has met.
func (m *Remaker) Finish() error {
	m.store()
	return m.err
}
