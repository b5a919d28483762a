package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"fernmoor.example/reweave/internal/base/loop"
)

// Spare is a file that holds the room for a second copy of some other file, where no other
// program can take it. While the disk is cramped, those who write such copies borrow it in turn.
type Spare struct {
	fs      FS
	path    string
	process loop.Process
	cramped func() bool

	turn loop.Lock
	// held is the file's size, or while it is lent, what the borrower has written.
	held atomic.Int64
	// changes is odd while room passes between the file system and held.
	changes atomic.Uint64
}

// NewSpare returns one that holds nothing.
func NewSpare(files FS, p loop.Process, path string, cramped func() bool) *Spare {
	return &Spare{fs: files, path: path, process: p, cramped: cramped, turn: loop.NewLock(1)}
}

// RemoveLeftover deletes the file that an earlier process may have left.
func (s *Spare) RemoveLeftover() error { return s.fs.RemoveAll(s.path) }

// ErrChanging reports a measurement that would be wrong by up to a copy, and should be made again later.
var ErrChanging = errors.New("the spare room is changing")

// Space is FS.Space, less what a copy of some size would need beyond the spare.
func (s *Spare) Space(size int64) (available, total uint64, err error) {
	changes, lacks := s.changes.Load(), max(0, size-s.held.Load())
	available, total, err = s.fs.Space(filepath.Dir(s.path))
	if changes%2 == 1 || changes != s.changes.Load() {
		return 0, 0, ErrChanging
	}
	return available - min(available, uint64(lacks)), total, err
}

func (s *Spare) change() (done func()) {
	s.changes.Add(1)
	return func() { s.changes.Add(1) }
}

// Hold brings the file near a size, and takes at most `most` more bytes for that. It does nothing during a loan.
func (s *Spare) Hold(size, most int64) error {
	if !loop.Try(s.turn) {
		return nil
	}
	defer s.turn.Release()
	held, flag := s.held.Load(), os.O_WRONLY|os.O_CREATE
	size = min(size, held+most)
	if held > size+size/8 {
		flag |= os.O_TRUNC
	} else if held >= size {
		return nil
	}
	defer s.change()()
	file, err := s.fs.Open(s.path, flag)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Reserve(size), file.Close()); err != nil {
		s.held.Store(0)
		return errors.Join(err, s.fs.RemoveAll(s.path))
	}
	s.held.Store(size)
	return nil
}

// Borrower is the file system for one writer at a time, whose writes take the spare's room if they need it.
type Borrower struct {
	FS
	spare *Spare
	owes  atomic.Bool
}

// NewBorrower returns one that owes nothing.
func (s *Spare) NewBorrower() *Borrower { return &Borrower{FS: s.fs, spare: s} }

// Open waits for the spare, if the file is for writing and the disk is cramped.
func (b *Borrower) Open(path string, flag int) (File, error) {
	if flag&os.O_WRONLY != 0 && !b.owes.Load() && b.spare.cramped() {
		loop.Await(b.spare.process, b.spare.turn)
		b.owes.Store(true)
		if err := b.RemoveAll(b.spare.path); err != nil {
			return nil, err
		}
	}
	file, err := b.FS.Open(path, flag)
	if err != nil || !b.owes.Load() {
		return file, err
	}
	return borrowedFile{file, b.spare}, nil
}

// RemoveAll gives back what was borrowed, since a borrower deletes only the old copy, or a new one that has failed.
func (b *Borrower) RemoveAll(path string) error {
	if b.owes.Load() {
		defer b.spare.change()()
		b.spare.held.Store(0)
	}
	return b.FS.RemoveAll(path)
}

// Repay ends the loan, if there is one. The copies that were replaced should be gone.
func (b *Borrower) Repay() {
	if b.owes.Swap(false) {
		b.spare.held.Store(0)
		b.spare.turn.Release()
	}
}

type borrowedFile struct {
	File
	spare *Spare
}

func (f borrowedFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	f.spare.held.Add(int64(n))
	return n, err
}
