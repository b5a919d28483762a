package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/entry"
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

// variant says what a head has. A release that would misread it then stops.
type variant struct {
	level levels.Level
	forks bool // which only the first level can lack
}

// forkedVersions is added to the first level's versions if its head has forks.
const forkedVersions = 2

func (p *parts) variant() variant {
	return variant{p.level, p.level > levels.First || len(p.readingForks) > 0}
}

func (v variant) versions() (whole, checkpoint byte) {
	f := v.level.Formats()
	if v.level == levels.First && v.forks {
		return f.Snapshot + forkedVersions, f.Checkpoint + forkedVersions
	}
	return f.Snapshot, f.Checkpoint
}

func variantOf(version byte) (v variant, isWhole, known bool) {
	for v.level = levels.First; v.level <= levels.Newest; v.level++ {
		for _, v.forks = range []bool{true, false} {
			if whole, checkpoint := v.versions(); version == whole || version == checkpoint {
				return v, version == whole, true
			}
		}
	}
	return variant{}, false, false
}

func (p *parts) tables() table.Tables {
	first := table.Tables{p.sessions.Table(), p.directory.Table()}
	if p.level == levels.First {
		return first
	}
	if p.level.Has(levels.Intervals) {
		first = append(first, p.accounts.Schedule.Beats())
	}
	if p.level.Has(levels.DormantKeys) {
		first = append(first, p.dormant.Table())
	}
	if p.level.Has(levels.ErasureMarks) {
		first = append(first, p.marks.Table)
	}
	all := slices.Concat(first, p.counters.Tables(), table.Tables{p.tombstones.Table()}, p.accounts.Tables(), p.traces.Tables())
	if p.level.Has(levels.Arrears) {
		all = append(all, p.accounts.Schedule.Arrears().Table)
	}
	if p.level.Has(levels.Resends) {
		all = append(all, p.repeats.Table())
	}
	return all
}

// AddedBytes returns about how much a shard's table file must grow at its next checkpoint.
func AddedBytes(s *State) uint64 { return uint64(s.tables().AddedBytes()) }

// Capture returns the present state, sharing the tables' memory with it until
// Release. There may be one image at a time.
func (s *State) Capture() *Image { return s.capture() }

// CaptureForBackup is Capture without the frames that later entries may refer to, so the image is only for a shard
// that begins a new log. At the earlier levels it also lacks the meters' last readings, as their releases promised.
func (s *State) CaptureForBackup() *Image {
	bare := s.parts
	if bare.log = entry.NewReader(); !s.level.Has(levels.ScheduledBackups) {
		bare.traces = stats.Traces{}
	}
	return bare.capture()
}

func (p *parts) capture() *Image {
	return &Image{head: p.appendHead(nil, p.variant()), tables: p.tables().Capture(), variant: p.variant()}
}

// Release ends the image's use.
func (im *Image) Release() { im.tables.Release() }

func (im *Image) writeHead(w io.Writer, version byte) error {
	_, err := w.Write(codec.AppendLarge([]byte{version}, im.head))
	return err
}

// Write encodes the whole image.
func (im *Image) Write(w io.Writer) error {
	version, _ := im.variant.versions()
	if err := im.writeHead(w, version); err != nil {
		return err
	}
	return im.tables.Write(w)
}

// Save brings a table file up to date, and writes a checkpoint that refers to it.
// All of a State's images go to one table file, the one that it was loaded from if any.
func (im *Image) Save(w io.Writer, to table.File) error {
	_, version := im.variant.versions()
	mark, err := im.tables.Save(to, func(file io.Writer) io.Writer { return beside{file, w} }, im.variant.level > levels.First)
	if err != nil {
		return err
	}
	if err := im.writeHead(w, version); err != nil {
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
	v, whole, known := variantOf(start[0])
	if !known || !whole && from == nil {
		return fmt.Errorf("%w: a shard's state has format version %d", errors.ErrUnsupported, start[0])
	}
	s.raiseTo(v.level)
	var head bytes.Buffer
	if _, err := io.CopyN(&head, r, int64(binary.LittleEndian.Uint32(start[1:]))); err != nil {
		return err
	}
	if err := s.readHead(&codec.Cursor{Data: head.Bytes()}, v); err != nil {
		return orDraft(v.level, err)
	}
	if err := s.readTables(r, from, whole); err != nil {
		return err
	}
	s.sessions.Loaded()
	s.accounts.Loaded()
	if s.level == levels.First {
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
	return p.tables().Load(from, mark, p.level > levels.First)
}
