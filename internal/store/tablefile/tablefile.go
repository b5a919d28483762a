// Package tablefile keeps a large state beside its checkpoints: a whole copy, and
// after it what changed from each checkpoint to the next. A checkpoint holds
// only a Mark, which says how much of which file is its own.
//
// A file is named by its generation, in 16 hexadecimal digits. It holds parts,
// each under a seal of its own if there are keys, and padded with zeros to a multiple
// of 4096 bytes. It holds nothing else: the
// version and the checksum are the checkpoint's. Bytes that a mark covers never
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

// Mark is the start of a file, up to the end of some part.
type Mark struct {
	Generation uint64
	Bytes      int64
	CRC        uint32 // CRC-32C
}

// ErrCorrupt reports a file that does not match its mark.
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
	mark     Mark
	sealedBy seal.KeyID // that of all the file's parts, or 0 if they differ
	retired  bool
	bytes    atomic.Int64 // the mark's, or 0 if its file is gone

	published atomic.Pointer[Mark] // for Scrub, or nil if there is no file
	scrubbed  Mark                 // how far Scrub has come
	damaged   atomic.Uint64        // the last generation that it has found so
	damage    error                // what it found there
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
	if l.retired || l.mark.Generation != 0 && l.damaged.Load() == l.mark.Generation || l.Keys.Outdated(l.sealedBy) {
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

func (l *File) moveTo(mark Mark) {
	l.mark = mark
	l.bytes.Store(mark.Bytes)
	l.published.Store(&mark)
}

func (l *File) notePart(at int64, sealedBy seal.KeyID) {
	if at > 0 && sealedBy != l.sealedBy {
		sealedBy = 0
	}
	l.sealedBy = sealedBy
}

// Begin writes a whole copy to a new file, durably.
func (l *File) Begin(write func(io.Writer) error) (Mark, error) {
	if err := vfs.MakeDir(l.fs, l.dir); err != nil {
		return Mark{}, err
	}
	fresh := Mark{Generation: l.mark.Generation + 1}
	s := l.Keys.NewSeal()
	mark, err := l.extend(fresh, os.O_CREATE|os.O_TRUNC, s, write)
	if err == nil {
		err = errors.Join(vfs.Sync(l.fs, l.dir), vfs.Sync(l.fs, filepath.Dir(l.dir)))
	}
	if err != nil {
		_ = l.fs.RemoveAll(l.path(fresh.Generation)) // for the room; it may not exist
		return Mark{}, err
	}
	l.retired = false
	l.notePart(0, s.KeyID())
	l.moveTo(mark)
	return mark, nil
}

// Append adds changes, durably. After an error, the table file is as it was.
func (l *File) Append(write func(io.Writer) error) (Mark, error) {
	s := l.Keys.NewSeal()
	l.notePart(l.mark.Bytes, s.KeyID()) // even if it fails, and leaves some bytes behind
	mark, err := l.extend(l.mark, 0, s, write)
	if err == nil {
		l.moveTo(mark)
	} else if errors.Is(err, fs.ErrNotExist) {
		l.bytes.Store(0) // someone deleted it, so the next copy must be whole
	}
	return mark, err
}

func (l *File) extend(mark Mark, flag int, s *seal.Seal, write func(io.Writer) error) (Mark, error) {
	file, err := l.fs.Open(l.path(mark.Generation), vfs.Direct|os.O_WRONLY|flag)
	if err != nil {
		return mark, err
	}
	w := vfs.NewWriter(summed{file, &mark})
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
	return mark, errors.Join(err, file.Close())
}

// summed reads or writes a file at a mark, and moves the mark on.
type summed struct {
	file vfs.File
	mark *Mark
}

func (s summed) Write(p []byte) (int, error) {
	n, err := s.file.WriteAt(p, s.mark.Bytes)
	return s.pass(p[:n]), err
}

func (s summed) Read(p []byte) (int, error) {
	n, err := s.file.ReadAt(p, s.mark.Bytes)
	return s.pass(p[:n]), err
}

func (s summed) pass(p []byte) int {
	s.mark.Bytes += int64(len(p))
	s.mark.CRC = crc32.Update(s.mark.CRC, castagnoli, p)
	return len(p)
}

// Read gives each part under a mark to read, which must take all of it but the
// padding. The checksum is tested last, so read must bear any bytes.
func (l *File) Read(mark Mark, read func(io.Reader) error) error {
	file, err := l.fs.Open(l.path(mark.Generation), vfs.Direct|os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	found := Mark{Generation: mark.Generation}
	r := vfs.NewReader(io.LimitReader(summed{file, &found}, mark.Bytes))
	for at := int64(0); at < mark.Bytes; at = found.Bytes - int64(r.SkipPadding()) {
		part, sealedBy, err := l.Keys.Reader(r)
		if err == nil {
			err = read(part)
		}
		l.notePart(at, sealedBy)
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	if found != mark {
		return fmt.Errorf("%s: %w", file.Name(), ErrCorrupt)
	}
	l.moveTo(mark)
	return nil
}

// Prune deletes all files but the newest, durably, since they may be under an old key. A checkpoint with a mark in that one must be durable.
func (l *File) Prune() error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if path := filepath.Join(l.dir, name); path != l.path(l.mark.Generation) {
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
