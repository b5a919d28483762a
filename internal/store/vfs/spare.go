package vfs

import (
	"errors"
	"os"
	"sync/atomic"

	"fernmoor.example/reweave/internal/loop"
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
	// During a change it errs on the high side, since a disk that looks full for a moment stops replicas.
	held atomic.Int64
}

// NewSpare deletes the file, if an earlier process has left it.
func NewSpare(files FS, p loop.Process, path string, cramped func() bool) (*Spare, error) {
	return &Spare{fs: files, path: path, process: p, cramped: cramped, turn: loop.NewLock(1)}, files.RemoveAll(path)
}

// Lacks returns how much of the disk's free room a copy of some size would need as well.
func (s *Spare) Lacks(size int64) int64 { return max(0, size-s.held.Load()) }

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
	file, err := s.fs.Open(s.path, flag)
	if err != nil {
		return err
	}
	s.held.Store(size)
	if err := errors.Join(file.Reserve(size), file.Close()); err != nil {
		return errors.Join(err, s.letGo())
	}
	return nil
}

func (s *Spare) letGo() error {
	defer s.held.Store(0)
	return s.fs.RemoveAll(s.path)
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
		if err := b.spare.letGo(); err != nil {
			return nil, err
		}
	}
	file, err := b.FS.Open(path, flag)
	if err != nil || !b.owes.Load() {
		return file, err
	}
	return borrowedFile{file, b.spare}, nil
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
