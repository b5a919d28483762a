// Package daybook keeps the accounts of past days, summed over all shards.
//
// Every shard hears every station, so a day of 1,800 stations takes 5.5 MB in the 48 shards' memory,
// and 80 kB once it is summed. Shards therefore keep only their last days apart, and each node
// copies the sums into a file for each day. No reading depends on these files.
package daybook

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/store/protofile"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	// KeptDays are 13 months, and the month before them in full.
	KeptDays = 430
	version  = 1
)

// Book is a directory of sealed files, each of which has a peerpb.Day and is named by its
// number of days from 1970. It is safe for concurrent use, if only one goroutine writes.
type Book struct {
	fs  vfs.FS
	dir string

	mu sync.Mutex
	// asOf has the time of each day's sum. It is nil until the files have been read.
	asOf map[uint32]int64
}

// In returns the book of a data directory, and reads nothing yet.
func In(files vfs.FS, dataDir string) *Book {
	return &Book{fs: files, dir: filepath.Join(dataDir, "days")}
}

func (b *Book) path(day uint32) string { return filepath.Join(b.dir, strconv.Itoa(int(day))) }

// Get returns nil for a day that it lacks. A corrupt file counts as lacking, and so is fetched again.
func (b *Book) Get(day uint32) (*peerpb.Day, error) {
	d := new(peerpb.Day)
	err := protofile.Read(b.fs, b.path(day), version, d)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, protofile.ErrCorrupt) {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.asOf, day)
		return nil, nil
	}
	return d, err
}

// List says which days it has, and when each was summed.
func (b *Book) List() (*peerpb.DayList, error) {
	b.mu.Lock()
	known := b.asOf != nil
	b.mu.Unlock()
	if !known {
		if err := b.survey(); err != nil {
			return nil, err
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return &peerpb.DayList{AsOfUnixMs: maps.Clone(b.asOf)}, nil
}

func (b *Book) survey() error {
	names, err := b.fs.List(b.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	asOf := map[uint32]int64{}
	for _, name := range names {
		if day, err := strconv.ParseUint(name, 10, 32); err == nil { // or else it was being written
			if d, err := b.Get(uint32(day)); err != nil {
				return err
			} else if d != nil {
				asOf[d.Day] = d.AsOfUnixMs
			}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asOf == nil {
		b.asOf = asOf
	}
	return nil
}

// Put stores a day.
func (b *Book) Put(d *peerpb.Day) error {
	if err := errors.Join(vfs.MakeDir(b.fs, b.dir), protofile.Write(b.fs, b.path(d.Day), version, d)); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asOf != nil {
		b.asOf[d.Day] = d.AsOfUnixMs
	}
	return nil
}

// Trim deletes the oldest days beyond KeptDays. It goes by their count, so a clock that has leapt deletes none.
func (b *Book) Trim() error {
	list, err := b.List()
	days := slices.Sorted(maps.Keys(list.GetAsOfUnixMs()))
	for _, day := range days[:max(len(days)-KeptDays, 0)] {
		err = errors.Join(err, b.fs.RemoveAll(b.path(day)))
		b.mu.Lock()
		delete(b.asOf, day)
		b.mu.Unlock()
	}
	return err
}
