package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"fernmoor.example/reweave/internal/store/ledger"
)

// Image is a State at one moment. It may be written from any goroutine.
//
//	whole:      | version 1 (1) | head, after its length (4) | tables |
//	checkpoint: | version 2 (1) | head, after its length (4) | ledger.Mark (8, 8, 4) |
//
// Each part of a checkpoint's ledger is one for each table, in the order of State.tables.
//
// The head holds, in this order: the clock, the needed offset,
// the count of holders, the totals, and counted lists of the expiries, consumers and held copies.
// Versions 3 and 4 are 1 and 2 with forks: see forkedImage. Versions 5 and 6 are those of the
// second level, and 7 and 8 those of the third: see appendModernHead.
type Image struct {
	head    []byte
	tables  []*tableImage
	variant byte // added to the version
}

const wholeVersion, checkpointVersion = 1, 2

// Ledger is where checkpoints keep the tables, which are nearly all of a state
// and change little from one to the next. Package ledger describes the methods.
type Ledger interface {
	Bytes() int64
	Limit(whole int64) int64
	Begin(write func(io.Writer) error) (ledger.Mark, error)
	Append(write func(io.Writer) error) (ledger.Mark, error)
	Read(mark ledger.Mark, read func(io.Reader) error) error
}

func (s *State) totalFields() []*uint64 {
	t, reasons := &s.totals, firstReasons
	if s.modern() {
		reasons = reasonCount
	}
	fields := []*uint64{&t.sessions, &t.held, &t.clean, &t.recovered, &t.verdicts, &t.airtime, &t.airtimeRecovered, &t.airtimePlain}
	for i := range reasons {
		fields = append(fields, &t.unrecoverable[i])
	}
	if s.final() {
		fields = append(fields, &t.appKeyChanges)
	}
	return fields
}

func appendWords(dst []byte, words ...uint64) []byte {
	for _, word := range words {
		dst = le.AppendUint64(dst, word)
	}
	return dst
}

// Capture returns the present state, sharing the tables' memory with it until
// Release. There may be one image at a time.
func (s *State) Capture() *Image {
	head := appendWords(nil, uint64(s.clock), s.needed, s.holders)
	for _, field := range s.totalFields() {
		head = appendWords(head, *field)
	}
	head = appendWords(head, uint64(len(s.expiries)))
	for _, e := range s.expiries {
		head = appendWords(head, uint64(e.session), uint64(e.at))
	}
	head = appendWords(head, uint64(len(s.consumers)))
	for _, c := range s.consumers {
		head = appendWords(appendSmall(head, []byte(c.name)), c.confirmed, c.sent, c.holder, c.stream, c.began, uint64(len(c.inDoubt)))
		for _, doubt := range c.inDoubt {
			head = appendWords(head, doubt.from, doubt.to)
		}
	}
	head = appendWords(head, s.firstHeld, uint64(len(s.held)))
	for _, h := range s.held {
		if h == nil {
			head = append(head, 0)
		} else {
			head = append(appendWords(append(head, byte(h.reason)), uint64(h.Since)), h.Report...)
		}
	}
	head, variant := s.appendForks(head)
	if s.modern() {
		head = s.appendModernHead(head)
	}
	im := &Image{head: head, variant: variant}
	for _, t := range s.tables() {
		im.tables = append(im.tables, t.capture())
	}
	return im
}

// Release ends the image's use.
func (im *Image) Release() {
	for _, t := range im.tables {
		t.release()
	}
}

// Write encodes the whole image.
func (im *Image) Write(w io.Writer) error {
	if _, err := w.Write(appendLarge([]byte{wholeVersion + im.variant}, im.head)); err != nil {
		return err
	}
	for _, t := range im.tables {
		if err := t.writeRows(w, 0); err != nil {
			return err
		}
	}
	return nil
}

// Save brings a ledger up to date, and writes a checkpoint that refers to it.
// All of a State's images go to one ledger, the one that it was loaded from if any.
func (im *Image) Save(w io.Writer, to Ledger) error {
	parts := make([]part, len(im.tables))
	var whole int64
	grown := to.Bytes()
	extends := grown > 0
	for i, t := range im.tables {
		var bytes int64
		parts[i], bytes = t.unsavedPart()
		grown, whole = grown+bytes, whole+int64(t.rows)*int64(t.stored.width)
		extends = extends && t.unsaved.width == t.stored.width
	}
	store := to.Append
	if !extends || grown > to.Limit(whole) {
		store = to.Begin
		for i := range parts {
			parts[i] = part{compressed: extends} // a growing fleet's copies are soon replaced
		}
	}
	mark, err := store(func(file io.Writer) error {
		for i, t := range im.tables {
			if err := t.writePart(beside{file, w}, parts[i], im.variant >= modernImage); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, t := range im.tables {
		t.saved() // even if this checkpoint fails, the next can build on them
	}
	if _, err := w.Write(appendLarge([]byte{checkpointVersion + im.variant}, im.head)); err != nil {
		return err
	}
	return binary.Write(w, le, mark)
}

// beside writes to a ledger for as long as the checkpoint's writer, which fails
// once the checkpoint is no longer wanted, takes an empty write.
type beside struct{ ledger, checkpoint io.Writer }

func (b beside) Write(p []byte) (int, error) {
	if _, err := b.checkpoint.Write(nil); err != nil {
		return 0, err
	}
	return b.ledger.Write(p)
}

// Read fills a new State from what Image.Write wrote. Its feeds must be as
// they were when the image was captured.
func (s *State) Read(r io.Reader) error { return s.Load(r, nil) }

// Load is Read, and given a ledger also reads what Image.Save wrote.
func (s *State) Load(r io.Reader, from Ledger) error {
	var start [5]byte
	if _, err := io.ReadFull(r, start[:]); err != nil {
		return err
	}
	version, forked := start[0], start[0] > forkedImage
	if version > finalImage {
		s.finalize()
		version -= finalImage
	} else if version > modernImage {
		s.raise()
		version -= modernImage
	} else if forked {
		version -= forkedImage
	}
	if version != wholeVersion && (version != checkpointVersion || from == nil) {
		return fmt.Errorf("%w: a shard's state has format version %d", errors.ErrUnsupported, start[0])
	}
	var head bytes.Buffer
	if _, err := io.CopyN(&head, r, int64(le.Uint32(start[1:]))); err != nil {
		return err
	}
	c := &cursor{data: head.Bytes()}
	err := s.readHead(c)
	if err == nil && forked {
		err = s.readForks(c)
	}
	if err == nil && s.modern() {
		err = s.readModernHead(c)
	}
	if err == nil && version == checkpointVersion {
		err = s.readLedger(r, from)
	} else if err == nil {
		err = s.eachTable(func(t *table) error { return t.readRows(r) })
	}
	if err != nil {
		return err
	}
	for _, t := range s.tables() {
		if t.key != nil {
			t.reindex()
		}
	}
	if s.modern() && s.digests.rows != s.sessions.rows {
		return ErrMalformed
	}
	s.survey()
	return nil
}

func (s *State) eachTable(do func(*table) error) error {
	for _, t := range s.tables() {
		if err := do(t); err != nil {
			return err
		}
	}
	return nil
}

func (s *State) readLedger(r io.Reader, from Ledger) error {
	var mark ledger.Mark
	if err := binary.Read(r, le, &mark); err != nil {
		return err
	}
	if err := from.Read(mark, func(file io.Reader) error {
		return s.eachTable(func(t *table) error { return t.readPart(file, s.modern()) })
	}); err != nil {
		return err
	}
	for _, t := range s.tables() {
		t.loaded()
	}
	return nil
}

func (s *State) readHead(c *cursor) error {
	s.clock = time.Duration(c.u64())
	s.needed, s.holders = c.u64(), c.u64()
	for _, field := range s.totalFields() {
		*field = c.u64()
	}
	c.counted(func() { s.expiries = append(s.expiries, expiry{row(c.u64()), time.Duration(c.u64())}) })
	c.counted(func() {
		one := &consumer{name: string(c.small()), confirmed: c.u64(), sent: c.u64(), holder: c.u64(), stream: c.u64(), began: c.u64()}
		c.counted(func() { one.inDoubt = append(one.inDoubt, span{c.u64(), c.u64()}) })
		s.consumers = append(s.consumers, one)
	})
	s.firstHeld = c.u64()
	c.counted(func() {
		var h *Held
		if reason := c.reason(); reason != 0 {
			h = &Held{Number: s.firstHeld + uint64(len(s.held)), reason: reason, Since: time.Duration(c.u64()), Report: c.report()}
		}
		s.held = append(s.held, h)
	})
	return c.err()
}
