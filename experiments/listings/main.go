// Listings measures what a command would wait for if meters' listings were on disk: in an archive, as
// tombstones are, or in a mapped file. The shard is one of 72 of 270M meters. journal/twenty-four-nodes.md has the results.
//
//	go run ./experiments/listings DIRECTORY
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	meters = 270_000_000 / 72
	// inCall meters are in one command of an import, and inBatch listings would leave memory together.
	inCall, inBatch = 2500, 32768
	listingBytes    = 16
)

// A store answers for some meters. Its evict leaves the answers on disk alone.
type store struct {
	ask   func(meters []int)
	evict func()
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("name a directory for scratch files")
	}
	dir := must(os.MkdirTemp(os.Args[1], "listings"))
	fmt.Println("store\tmemory, bytes each\tms a call: cached\tevicted")
	for i, open := range []func(string) store{inMemory, inArchive, inMappedFile} {
		before := heap()
		s := open(dir)
		memory := float64(heap()-before) / meters
		fmt.Printf("%s\t%.1f\t%.1f\t%.1f\n", []string{"memory", "archive", "mapped file"}[i], memory, calls(s, func() {}), calls(s, s.evict))
	}
	check(os.RemoveAll(dir))
}

// calls returns the least and the most of five, in milliseconds.
func calls(s store, prepare func()) [2]float64 {
	var took []float64
	for range 5 {
		prepare()
		some := rand.Perm(meters)[:inCall]
		began := time.Now()
		s.ask(some)
		took = append(took, time.Since(began).Seconds()*1000)
	}
	return [2]float64{slices.Min(took), slices.Max(took)}
}

func euiOf(meter int) uint64 { return codec.Mix(uint64(meter)) | 1 }

func inMemory(string) store {
	directory := sessions.NewDirectory()
	for meter := range meters {
		directory.Enrol([]*commandpb.SessionRef{{DevEui: euiOf(meter), DevAddr: 1, ShortId: 2}})
	}
	return store{evict: func() {}, ask: func(some []int) {
		refs := make([]*commandpb.SessionRef, len(some))
		for i, meter := range some {
			refs[i] = &commandpb.SessionRef{DevEui: euiOf(meter), DevAddr: 1, ShortId: 2}
		}
		directory.Enrol(refs)
	}}
}

func inArchive(dir string) store {
	a := archive.New(vfs.System, filepath.Join(dir, "archive"))
	for first := 0; first < meters; first += inBatch {
		batch := make([]archive.Record, min(inBatch, meters-first))
		for i := range batch {
			batch[i] = make(archive.Record, archive.RecordBytes)
			binary.LittleEndian.PutUint64(batch[i][:], euiOf(first+i))
		}
		a.Add(batch)
		image := a.Capture()
		check(image.Save(io.Discard))
		check(image.Saved())
	}
	return store{evict: func() { evict(must(filepath.Glob(filepath.Join(dir, "archive", "*")))...) }, ask: func(some []int) {
		keys := make([]uint32, len(some))
		for i, meter := range some {
			keys[i] = uint32(euiOf(meter))
		}
		slices.Sort(keys)
		check(a.Find(a.Batches(), keys, func(archive.Record) {}))
	}}
}

// inMappedFile leaves out the table's index, which would stay in memory at 5 bytes a meter.
func inMappedFile(dir string) store {
	path := filepath.Join(dir, "rows")
	check(os.WriteFile(path, slices.Repeat([]byte{1}, meters*listingBytes), 0o600))
	rows := must(unix.Mmap(int(must(os.Open(path)).Fd()), 0, meters*listingBytes, unix.PROT_READ, unix.MAP_SHARED))
	check(unix.Madvise(rows, unix.MADV_RANDOM))
	return store{evict: func() { check(unix.Madvise(rows, unix.MADV_DONTNEED)); evict(path) }, ask: func(some []int) {
		if slices.ContainsFunc(some, func(meter int) bool { return rows[meter*listingBytes] != 1 }) {
			log.Fatal("a row is wrong")
		}
	}}
}

func evict(paths ...string) {
	for _, path := range paths {
		f := must(os.Open(path))
		check(f.Sync())
		check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(f.Close())
	}
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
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
