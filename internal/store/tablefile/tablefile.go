// Package tablefile keeps a large state beside its checkpoints: a whole copy, and
// after it what changed from each checkpoint to the next. A checkpoint holds
// only a Extent, which says how much of which file is its own.
//
// A file is named by its generation, in 16 hexadecimal digits. It holds parts,
// each under a seal of its own if there are keys, and padded with zeros to a multiple
// of 4096 bytes. It holds nothing else: the
// version and the checksum are the checkpoint's. Bytes that a extent covers never
// change, so a checkpoint stays whole until a later one is durable.
package tablefile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Extent is the start of a file, up to the end of some part.
type Extent struct {
	Generation uint64
	Bytes      int64
	CRC        uint32 // CRC-32C
}

// ErrCorrupt reports a file that does not match its extent.
var ErrCorrupt = errors.New("the table file fails its checksum")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is the newest of a directory of such files. Only Bytes is safe for concurrent use.
type File struct {
	// Filling, if it is set, reports whether the disk is short of room.
	Filling func() bool
	// Keys may be nil.
	Keys *seal.Keyring

	fs       vfs.FS
	dir      string
	extent   Extent
	sealedBy seal.KeyID // that of all the file's parts, or 0 if they differ
	retired  bool
	bytes    atomic.Int64 // the extent's, or 0 if its file is gone

	published atomic.Pointer[Extent] // for Scrub, or nil if there is no file
	scrubbed  Extent                 // how far Scrub has come
	damaged   atomic.Uint64          // the last generation that it has found so
	damage    error                  // what it found there
}

// New returns an empty table file. Read attaches a file that is there already.
func New(files vfs.FS, dir string) *File { return &File{fs: files, dir: dir} }

func (l *File) path(generation uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016x", generation))
}

// Bytes returns the size of the newest file, or 0 if there is none to append to.
func (l *File) Bytes() int64 { return l.bytes.Load() }

// Limit returns the size at which a file should give way to a whole copy of some size.
// It bounds the disk and the time to load, and is 0 for a file that is retired, damaged, or under an outdated key.
func (l *File) Limit(whole int64) int64 {
	if l.retired || l.extent.Generation != 0 && l.damaged.Load() == l.extent.Generation || l.Keys.Outdated(l.sealedBy) {
		return 0
	}
	if l.Cramped() { // every shard may need a checkpoint before the log frees any room, and the disk's reserve is a sixteenth
		return min(whole*33/32, l.Bytes()+whole/16)
	}
	return whole * 3 / 2
}

// Cramped reports whether room counts for more than the time that a copy takes.
func (l *File) Cramped() bool { return l.Filling != nil && l.Filling() }

// Retire says that the file holds something that must leave the disk, so the next part should begin a new one.
func (l *File) Retire() { l.retired = true }

func (l *File) moveTo(extent Extent) {
	l.extent = extent
	l.bytes.Store(extent.Bytes)
	l.published.Store(&extent)
}

func (l *File) notePart(at int64, sealedBy seal.KeyID) {
	if at > 0 && sealedBy != l.sealedBy {
		sealedBy = 0
	}
	l.sealedBy = sealedBy
}

// Begin writes a whole copy to a new file, durably.
func (l *File) Begin(write func(io.Writer) error) (Extent, error) {
	if err := vfs.MakeDir(l.fs, l.dir); err != nil {
		return Extent{}, err
	}
	fresh := Extent{Generation: l.extent.Generation + 1}
	s := l.Keys.NewSeal()
	extent, err := l.extend(fresh, os.O_CREATE|os.O_TRUNC, s, write)
	if err == nil {
		err = errors.Join(vfs.Sync(l.fs, l.dir), vfs.Sync(l.fs, filepath.Dir(l.dir)))
	}
	if err != nil {
		_ = l.fs.RemoveAll(l.path(fresh.Generation)) // for the room; it may not exist
		return Extent{}, err
	}
	l.retired = false
	l.notePart(0, s.KeyID())
	l.moveTo(extent)
	return extent, nil
}

// Append adds changes, durably. After an error, the table file is as it was.
func (l *File) Append(write func(io.Writer) error) (Extent, error) {
	s := l.Keys.NewSeal()
	l.notePart(l.extent.Bytes, s.KeyID()) // even if it fails, and leaves some bytes behind
	extent, err := l.extend(l.extent, 0, s, write)
	if err == nil {
		l.moveTo(extent)
	} else if errors.Is(err, fs.ErrNotExist) {
		l.bytes.Store(0) // someone deleted it, so the next copy must be whole
	}
	return extent, err
}

func (l *File) extend(extent Extent, flag int, s *seal.Seal, write func(io.Writer) error) (Extent, error) {
	file, err := l.fs.Open(l.path(extent.Generation), vfs.Direct|os.O_WRONLY|flag)
	if err != nil {
		return extent, err
	}
	w := vfs.NewWriter(summed{file, &extent})
	sealed, err := s.Writer(w)
	if err == nil {
		err = write(sealed)
	}
	if err == nil {
		err = w.Flush()
	}
	if err == nil {
		vfs.MustSync(file)
	}
	return extent, errors.Join(err, file.Close())
}

// summed reads or writes a file at a extent, and moves the extent on.
type summed struct {
	file   vfs.File
	extent *Extent
}

func (s summed) Write(p []byte) (int, error) {
	n, err := s.file.WriteAt(p, s.extent.Bytes)
	return s.pass(p[:n]), err
}

func (s summed) Read(p []byte) (int, error) {
	n, err := s.file.ReadAt(p, s.extent.Bytes)
	return s.pass(p[:n]), err
}

func (s summed) pass(p []byte) int {
	s.extent.Bytes += int64(len(p))
	s.extent.CRC = crc32.Update(s.extent.CRC, castagnoli, p)
	return len(p)
}

// Read gives each part under a extent to read, which must take all of it but the
// padding. The checksum is tested last, so read must bear any bytes.
func (l *File) Read(extent Extent, read func(io.Reader) error) error {
	file, err := l.fs.Open(l.path(extent.Generation), vfs.Direct|os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	found := Extent{Generation: extent.Generation}
	r := vfs.NewReader(io.LimitReader(summed{file, &found}, extent.Bytes))
	for at := int64(0); at < extent.Bytes; at = found.Bytes - int64(r.SkipPadding()) {
		part, sealedBy, err := l.Keys.Reader(r)
		if err == nil {
			err = read(part)
		}
		l.notePart(at, sealedBy)
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	if found != extent {
		return fmt.Errorf("%s: %w", file.Name(), ErrCorrupt)
	}
	l.moveTo(extent)
	return nil
}

// Prune deletes all files but the newest, durably, since they may be under an old key. A checkpoint with a extent in that one must be durable.
func (l *File) Prune() error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if path := filepath.Join(l.dir, name); path != l.path(l.extent.Generation) {
			err = errors.Join(err, l.fs.RemoveAll(path), vfs.Sync(l.fs, l.dir))
		}
	}
	return err
}

// Reset empties the table file and deletes its files.
func (l *File) Reset() error {
	l.bytes.Store(0)
	l.published.Store(nil)
	return l.fs.RemoveAll(l.dir)
}
