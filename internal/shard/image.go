package shard

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/tablefile"
)

// Image is a State at one moment. It may be written from any goroutine.
//
//	whole:      | version (1) | head, after its length (4) | tables |
//	checkpoint: | version (1) | head, after its length (4) | tablefile.Extent (8, 8, 4) |
//
// parts.appendHead gives the order of the head, and parts.tables that of the tables.
type Image struct {
	head   []byte
	tables table.Images
	level  levels.Level
}

func (p *parts) tables() table.Tables {
	return slices.Concat(
		table.Tables{p.sessions.Table(), p.directory.Table(), p.accounts.Schedule.Beats(), p.dormant.Table(), p.cutoffs.Table},
		p.counters.Tables(), table.Tables{p.tombstones.Table()}, p.accounts.Tables(), p.traces.Tables(),
		table.Tables{p.accounts.Schedule.Arrears().Table, p.repeats.Table()})
}

// AddedBytes returns about how much a shard's table file must grow at its next checkpoint.
func AddedBytes(s *State) uint64 { return uint64(s.tables().AddedBytes()) }

// Capture returns the present state, sharing the tables' memory with it until
// Release. There may be one image at a time.
func (s *State) Capture() *Image { return s.capture() }

// CaptureForBackup is Capture without the frames that later entries may refer to, so the image is only for a shard
// that begins a new log.
func (s *State) CaptureForBackup() *Image {
	bare := s.parts
	bare.log = entry.NewReader()
	return bare.capture()
}

func (p *parts) capture() *Image {
	return &Image{head: p.appendHead(nil), tables: p.tables().Capture(), level: p.level}
}

// Release ends the image's use.
func (im *Image) Release() { im.tables.Release() }

func (im *Image) writeHead(w io.Writer, version byte) error {
	_, err := w.Write(codec.AppendLarge([]byte{version}, im.head))
	return err
}

// Write encodes the whole image.
func (im *Image) Write(w io.Writer) error {
	if err := im.writeHead(w, im.level.Formats().Snapshot); err != nil {
		return err
	}
	return im.tables.Write(w)
}

// Save brings a table file up to date, and writes a checkpoint that refers to it.
// All of a State's images go to one table file, the one that it was loaded from if any.
func (im *Image) Save(w io.Writer, to table.File) error {
	if im.level.Has(levels.ShortImports) {
		im.tables.Compress()
	}
	mark, err := im.tables.Save(to, func(file io.Writer) io.Writer { return beside{file, w} })
	if err != nil {
		return err
	}
	if err := im.writeHead(w, im.level.Formats().Checkpoint); err != nil {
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
	version := start[0]
	level, known := levels.Find(func(f levels.Formats) bool { return version == f.Snapshot || version == f.Checkpoint && from != nil })
	if !known {
		return levels.Unreadable("a shard's state", version, func(f levels.Formats) byte { return f.Snapshot })
	}
	s.raiseTo(level)
	s.begun = true
	var head bytes.Buffer
	if _, err := io.CopyN(&head, r, int64(binary.LittleEndian.Uint32(start[1:]))); err != nil {
		return err
	}
	if err := s.readHead(&codec.Cursor{Data: head.Bytes()}); err != nil {
		return err
	}
	if err := s.readTables(r, from, version == level.Formats().Snapshot); err != nil {
		return err
	}
	s.sessions.Loaded()
	s.accounts.Loaded()
	if !s.counters.HasRowForEach() {
		return codec.ErrMalformed
	}
	return nil
}

func (p *parts) readTables(r io.Reader, from table.File, whole bool) error {
	if whole {
		return p.tables().Read(r)
	}
	var mark tablefile.Extent
	if err := binary.Read(r, binary.LittleEndian, &mark); err != nil {
		return err
	}
	return p.tables().Load(from, mark)
}
