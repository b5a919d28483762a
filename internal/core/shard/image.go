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
//	whole:      | version 1 (1) | head, after its length (4) | session table | directory table |
//	checkpoint: | version 2 (1) | head, after its length (4) | ledger.Mark (8, 8, 4) |
//
// Each part of a checkpoint's ledger is one for the session table, then one for the directory.
//
// The head holds, in this order: the clock, the needed offset,
// the tickets, the totals, and counted lists of the expiries, consumers and held copies.
// Versions 3 and 4 are 1 and 2 with forks: see forkedImage. Versions 5 and 6 are those of the second level.
type Image struct {
	head                []byte
	sessions, directory *tableImage
	variant             byte // added to the version
}

const wholeVersion, checkpointVersion = 1, 2

// Ledger is where checkpoints keep the tables, which are nearly all of a state
// and change little from one to the next. Package ledger describes the methods.
type Ledger interface {
	Bytes() int64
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
	head := appendWords(nil, uint64(s.clock), s.needed, s.tickets)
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
	return &Image{head, s.sessions.capture(), s.directory.capture(), variant}
}

// Release ends the image's use.
func (im *Image) Release() {
	im.sessions.release()
	im.directory.release()
}

// Write encodes the whole image.
func (im *Image) Write(w io.Writer) error {
	if _, err := w.Write(appendLarge([]byte{wholeVersion + im.variant}, im.head)); err != nil {
		return err
	}
	if err := im.sessions.writeRows(w, 0); err != nil {
		return err
	}
	return im.directory.writeRows(w, 0)
}

// Save brings a ledger up to date, and writes a checkpoint that refers to it.
// All of a State's images go to one ledger, the one that it was loaded from if any.
func (im *Image) Save(w io.Writer, to Ledger) error {
	sessions, ofSessions := im.sessions.unsavedPart()
	directory, ofDirectory := im.directory.unsavedPart()
	// A ledger may be half as large again as the tables, which bounds the disk and the time to load.
	store, most := to.Append, (int64(im.sessions.rows)*sessionBytes+int64(im.directory.rows)*listingBytes)*3/2
	if has := to.Bytes(); has == 0 || !im.sessions.unsaved.inLedger || has+ofSessions+ofDirectory > most {
		store, sessions, directory = to.Begin, part{}, part{}
	}
	mark, err := store(func(file io.Writer) error {
		file = beside{file, w}
		if err := im.sessions.writePart(file, sessions); err != nil {
			return err
		}
		return im.directory.writePart(file, directory)
	})
	if err != nil {
		return err
	}
	im.sessions.saved() // even if this checkpoint fails, the next can build on them
	im.directory.saved()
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
	s.raised = version > modernImage
	if s.raised {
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
	if err == nil && version == checkpointVersion {
		err = s.readLedger(r, from)
	} else if err == nil {
		err = s.eachTable(func(t *table) error { return t.readRows(r) })
	}
	if err != nil {
		return err
	}
	s.sessions.reindex()
	s.directory.reindex()
	s.countPrefixes()
	return nil
}

func (s *State) eachTable(do func(*table) error) error {
	if err := do(&s.sessions); err != nil {
		return err
	}
	return do(&s.directory)
}

func (s *State) readLedger(r io.Reader, from Ledger) error {
	var mark ledger.Mark
	if err := binary.Read(r, le, &mark); err != nil {
		return err
	}
	if err := from.Read(mark, func(file io.Reader) error {
		return s.eachTable(func(t *table) error { return t.readPart(file) })
	}); err != nil {
		return err
	}
	s.sessions.loaded()
	s.directory.loaded()
	return nil
}

func (s *State) readHead(c *cursor) error {
	counted := func(read func()) {
		for n := c.u64(); n > 0 && !c.short; n-- {
			read()
		}
	}
	s.clock = time.Duration(c.u64())
	s.needed, s.tickets = c.u64(), c.u64()
	for _, field := range s.totalFields() {
		*field = c.u64()
	}
	counted(func() { s.expiries = append(s.expiries, expiry{row(c.u64()), time.Duration(c.u64())}) })
	counted(func() {
		one := &consumer{name: string(c.small()), confirmed: c.u64(), sent: c.u64(), holder: c.u64(), stream: c.u64(), began: c.u64()}
		counted(func() { one.inDoubt = append(one.inDoubt, span{c.u64(), c.u64()}) })
		s.consumers = append(s.consumers, one)
	})
	s.firstHeld = c.u64()
	counted(func() {
		var h *Held
		if reason := c.reason(); reason != 0 {
			h = &Held{Number: s.firstHeld + uint64(len(s.held)), reason: reason, Since: time.Duration(c.u64()), Report: c.report()}
		}
		s.held = append(s.held, h)
	})
	return c.err()
}
