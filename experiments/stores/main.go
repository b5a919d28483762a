// Stores measures Pebble against a shard's own stores for kept frames, tombstones, the directory
// and the index by meter, at the size of one of 48 shards of 27M meters. It is a module of its
// own, so that the program does not depend on Pebble. journal/pebble-for-shards.md has the results.
//
//	go run . DIRECTORY
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	meters = 27_000_000 / 48
	// inCall meters are in one command of an import.
	inCall = 2500
)

// A store is filled, and then asked. Each step returns how many items it has handled.
type store interface {
	fill() int
	ask() int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("name a directory for scratch files")
	}
	fmt.Println("store\tfill, CPU ns each\task, CPU ns each\tfound\tdisk, bytes each\tmemory, bytes each")
	for _, c := range []struct {
		name string
		open func(dir string) store
	}{
		{"kept frames: own", newOwnKept},
		{"kept frames: Pebble", func(dir string) store { return pebbleKept{open(dir)} }},
		{"tombstones: own", newOwnTombstones},
		{"tombstones: Pebble", func(dir string) store { return pebbleTombstones{open(dir)} }},
		{"directory: own", newOwnDirectory},
		{"directory: Pebble", func(dir string) store { return pebbleDirectory{open(dir)} }},
		{"index by meter: Pebble", func(dir string) store { return pebbleIndex{open(dir)} }},
	} {
		dir := must(os.MkdirTemp(os.Args[1], "stores"))
		before := heap()
		s := c.open(dir)
		filled, fillTime := timed(s.fill)
		disk, memory := size(dir), heap()-before
		found = 0
		_, askTime := timed(s.ask)
		if db, ok := s.(interface{ outsideHeap() int64 }); ok {
			memory += db.outsideHeap()
		}
		fmt.Printf("%s\t%.0f\t%.0f\t%d\t%.1f\t%.2f\n", c.name, fillTime, askTime, found, float64(disk)/float64(filled), float64(memory)/float64(filled))
		if db, ok := s.(interface{ Close() error }); ok {
			check(db.Close())
		}
		check(os.RemoveAll(dir))
	}
}

// found counts the answers, which must be the same for both stores of a pair.
var found int

// timed returns the CPU time of the whole process, with its compactions, for each item.
func timed(step func() int) (items int, ns float64) {
	cpu := func() time.Duration {
		var u syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	began := cpu()
	items = step()
	return items, float64(cpu()-began) / float64(items)
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func size(dir string) (bytes int64) {
	check(filepath.WalkDir(dir, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			if info, gone := d.Info(); gone == nil {
				bytes += info.Size()
			}
		}
		return err
	}))
	return bytes
}

type db struct{ *pebble.DB }

// open leaves out Pebble's log, since the shard's would replay what a crash loses.
func open(dir string) db {
	o := &pebble.Options{DisableWAL: true, Logger: quiet{pebble.DefaultLogger}}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return db{must(pebble.Open(dir, o))}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (d db) outsideHeap() int64 {
	m := d.Metrics()
	return m.BlockCache.Size + int64(m.MemTable.Size)
}

// visit calls back with each key that begins with a prefix.
func visit(it *pebble.Iterator, prefix []byte, each func(key []byte)) {
	for it.SeekGE(prefix); it.Valid() && string(it.Key()[:len(prefix)]) == string(prefix); it.Next() {
		each(it.Key())
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
