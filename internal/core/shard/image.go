package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/stats"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/store/tablefile"
)

// Image is a State at one moment. It may be written from any goroutine.
//
//	whole:      | version (1) | head, after its length (4) | tables |
//	checkpoint: | version (1) | head, after its length (4) | tablefile.Mark (8, 8, 4) |
//
// parts.appendHead gives the order of the head, and parts.tables that of the tables.
type Image struct {
	head    []byte
	tables  table.Images
	variant variant
}

// A version is one of these plus a variant.
const wholeVersion, checkpointVersion = 1, 2

// variant says what a head has. A release that would misread it then stops.
type variant byte

const (
	firstLevel variant = 2 * iota
	firstLevelForked
	secondLevel
	thirdLevel
	fourthLevel
)

func (p *parts) variant() variant {
	switch {
	case p.level == entry.Fourth:
		return fourthLevel
	case p.level == entry.Third:
		return thirdLevel
	case p.level == entry.Second:
		return secondLevel
	case len(p.readingForks) > 0:
		return firstLevelForked
	}
	return firstLevel
}

func (p *parts) tables() table.Tables {
	first := table.Tables{p.sessions.Table(), p.directory.Table()}
	if p.level == entry.First {
		return first
	}
	if p.third() {
		first = append(first, p.accounts.Schedule.Beats())
	}
	if p.fourth() {
		first = append(first, p.dormant.Table())
	}
	return slices.Concat(first, p.counters.Tables(), table.Tables{p.tombstones.Table()}, p.accounts.Tables(), p.traces.Tables())
}

// fields are the words that follow the clock. The counts of live sessions and held copies follow from the rest.
func (p *parts) fields(v variant) []*uint64 {
	reasons := stats.Reasons
	if v < secondLevel {
		reasons = stats.FirstReasons
	}
	return slices.Concat(p.consumers.Fields(), []*uint64{new(p.sessions.Live()), new(uint64(p.held.Count()))}, p.totals.Fields(reasons))
}

func (p *parts) thirdLevelFields() []*uint64 {
	return slices.Concat([]*uint64{&p.tombstones.Batches, &p.totals.AppKeyChanges}, p.kept.ThirdLevelFields(), p.counters.ThirdLevelFields())
}

// appendHead appends all but the tables. Each variant begins as the one before it.
func (p *parts) appendHead(head []byte, v variant) []byte {
	head = codec.AppendFields(codec.AppendWords(head, uint64(p.clock)), p.fields(v)...)
	head = p.held.AppendHead(p.consumers.AppendHead(p.sessions.AppendExpiries(head)))
	if v == firstLevel {
		return head
	}
	head = codec.AppendWords(head, uint64(len(p.readingForks)))
	for i, fork := range p.readingForks {
		head = codec.AppendWords(head, fork.Base, fork.At, p.verdictForks[i].At)
	}
	if v == firstLevelForked {
		return head
	}
	for _, part := range p.headParts() {
		head = part.append(head)
	}
	if v >= thirdLevel {
		head = p.accounts.Schedule.AppendHead(p.sessions.AppendIntervals(head))
		head = p.erased.AppendHead(p.appendRange(codec.AppendFields(head, p.thirdLevelFields()...)))
		for _, part := range p.fourthLevelParts(v) {
			head = part.append(head)
		}
		return p.appendSplit(head)
	}
	if p.tombstones.Batches > 0 {
		head = codec.AppendWords(head, p.tombstones.Batches)
	}
	return head
}

type headPart struct {
	append func([]byte) []byte
	read   func(*codec.Cursor)
}

// headParts are those that the second level added.
func (p *parts) headParts() []headPart {
	return []headPart{
		{p.sessions.AppendKinds, p.sessions.ReadKinds},
		{p.kept.AppendHead, p.kept.ReadHead},
		{p.counters.AppendOpenToKept, p.counters.ReadOpenToKept},
		{p.kept.AppendUnconfirmed, p.kept.ReadUnconfirmed},
		{p.counters.AppendHead, p.counters.ReadHead},
		{p.accounts.AppendHead, p.accounts.ReadHead},
		{p.traces.AppendHead, p.traces.ReadHead},
		{p.log.AppendHead, p.log.ReadHead},
	}
}

// fourthLevelParts come before the split's part, which is known only by there being bytes left.
func (p *parts) fourthLevelParts(v variant) []headPart {
	if v < fourthLevel {
		return nil
	}
	return []headPart{
		{p.sessions.Doubts().AppendHead, p.sessions.Doubts().ReadHead},
		{p.consumers.AppendMarks, p.consumers.ReadMarks},
		{p.kept.Rebuilt().AppendHead, p.kept.Rebuilt().ReadHead},
		{p.accounts.AppendTimes, p.accounts.ReadTimes},
		{p.erased.AppendTimes, p.erased.ReadTimes},
		{func(head []byte) []byte { return codec.AppendWords(head, p.regainedFor) }, func(c *codec.Cursor) { c.Words(&p.regainedFor) }},
	}
}

func (p *parts) readHead(c *codec.Cursor, v variant) error {
	p.clock = time.Duration(c.U64())
	c.Words(p.fields(v)...)
	p.sessions.ReadExpiries(c)
	p.consumers.ReadHead(c)
	p.held.ReadHead(c)
	if v >= firstLevelForked {
		c.Counted(func() { p.addFork(c.U64(), c.U64(), c.U64()) })
	}
	if v < secondLevel {
		return c.Err()
	}
	for _, part := range p.headParts() {
		part.read(c)
	}
	if v >= thirdLevel {
		p.sessions.ReadIntervals(c)
		p.accounts.Schedule.ReadHead(c)
		c.Words(p.thirdLevelFields()...)
		p.readRange(c)
		p.erased = erased.ReadHead(c)
		for _, part := range p.fourthLevelParts(v) {
			part.read(c)
		}
		p.readSplit(c)
	} else if len(c.Data) > 0 {
		p.tombstones.Batches = c.U64()
	}
	return c.Err()
}

// Capture returns the present state, sharing the tables' memory with it until
// Release. There may be one image at a time.
func (s *State) Capture() *Image { return s.capture() }

// CaptureForBackup is Capture without the meters' last readings, and the frames that later entries may refer to.
// So the image is only for a shard that begins a new log.
func (s *State) CaptureForBackup() *Image {
	bare := s.parts
	bare.traces, bare.log = stats.Traces{}, entry.NewReader()
	return bare.capture()
}

func (p *parts) capture() *Image {
	return &Image{head: p.appendHead(nil, p.variant()), tables: p.tables().Capture(), variant: p.variant()}
}

// Release ends the image's use.
func (im *Image) Release() { im.tables.Release() }

func (im *Image) writeHead(w io.Writer, version byte) error {
	_, err := w.Write(codec.AppendLarge([]byte{version + byte(im.variant)}, im.head))
	return err
}

// Write encodes the whole image.
func (im *Image) Write(w io.Writer) error {
	if err := im.writeHead(w, wholeVersion); err != nil {
		return err
	}
	return im.tables.Write(w)
}

// Save brings a table file up to date, and writes a checkpoint that refers to it.
// All of a State's images go to one table file, the one that it was loaded from if any.
func (im *Image) Save(w io.Writer, to table.File) error {
	mark, err := im.tables.Save(to, func(file io.Writer) io.Writer { return beside{file, w} }, im.variant >= secondLevel)
	if err != nil {
		return err
	}
	if err := im.writeHead(w, checkpointVersion); err != nil {
		return err
	}
	return binary.Write(w, binary.LittleEndian, mark)
}

// beside writes to a table file for as long as the checkpoint's writer, which fails
// once the checkpoint is no longer wanted, takes an empty write.
type beside struct{ tables, checkpoint io.Writer }

func (b beside) Write(p []byte) (int, error) {
	if _, err := b.checkpoint.Write(nil); err != nil {
		return 0, err
	}
	return b.tables.Write(p)
}

// Read fills a new State from what Image.Write wrote. Its feeds must be as
// they were when the image was captured.
func (s *State) Read(r io.Reader) error { return s.Load(r, nil) }

// Load is Read, and given a table file also reads what Image.Save wrote.
func (s *State) Load(r io.Reader, from table.File) error {
	var start [5]byte
	if _, err := io.ReadFull(r, start[:]); err != nil {
		return err
	}
	v, whole := variant(start[0]-1)&^1, start[0]%2 == wholeVersion
	if v > fourthLevel || !whole && from == nil {
		return fmt.Errorf("%w: a shard's state has format version %d", errors.ErrUnsupported, start[0])
	}
	s.raiseTo(map[variant]entry.Level{secondLevel: entry.Second, thirdLevel: entry.Third, fourthLevel: entry.Fourth}[v])
	var head bytes.Buffer
	if _, err := io.CopyN(&head, r, int64(binary.LittleEndian.Uint32(start[1:]))); err != nil {
		return err
	}
	if err := s.readHead(&codec.Cursor{Data: head.Bytes()}, v); err != nil {
		return err
	}
	if err := s.readTables(r, from, whole); err != nil {
		return err
	}
	s.sessions.Loaded()
	s.accounts.Loaded()
	if s.level == entry.First {
		legacy{&s.parts}.loaded()
	} else if !s.counters.HasRowForEach() {
		return codec.ErrMalformed
	}
	return nil
}

func (p *parts) readTables(r io.Reader, from table.File, whole bool) error {
	if whole {
		return p.tables().Read(r)
	}
	var mark tablefile.Mark
	if err := binary.Read(r, binary.LittleEndian, &mark); err != nil {
		return err
	}
	return p.tables().Load(from, mark, p.level > entry.First)
}
