package registry

import (
	"encoding/binary"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/vfs"
)

var (
	fleetSize = flag.Int("meters", 27_000_000/48, "the fleet of BenchmarkRejoins")
	rejoins   = flag.Int("rejoins", 30, "how often it rejoins")
)

// disk counts what is read and written. While it is cold, every read misses the page cache.
type disk struct {
	vfs.FS
	cold           bool
	reads, written int64
}

type diskFile struct {
	vfs.File
	disk *disk
}

func (d *disk) Open(path string, flag int) (vfs.File, error) {
	if info, err := os.Stat(path); d.cold && err == nil && !info.IsDir() {
		flag |= vfs.Direct
	}
	file, err := d.FS.Open(path, flag)
	return diskFile{file, d}, err
}

func (f diskFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.reads++
	return f.File.ReadAt(p, offset)
}

func (f diskFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.written += int64(len(p))
	return f.File.WriteAt(p, offset)
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkRejoins gives one shard's meters new addresses and keys, two weeks apart, on one goroutine.
// It reports the memory at the end, and the speed of the last import, and of one more that always waits for the disk.
func BenchmarkRejoins(b *testing.B) {
	for name, archiveAt := range map[string]uint32{"archive": 0, "memory": math.MaxUint32} {
		b.Run(name, func(b *testing.B) {
			c, g := newCluster(1)
			files, random, before := &disk{FS: vfs.System}, rand.New(rand.NewPCG(1, 2)), liveHeap()
			c.archives[0], c.leaders[0].Sweeping.ArchiveAt = archive.New(files, b.TempDir()), archiveAt
			c.states[0].ArchiveInto(c.archives[0])
			rejoin := func(fleet int) (perSecond float64) {
				began := time.Now()
				for first := 0; first < fleet; first += 4096 {
					request := &api.PutMetersRequest{}
					for eui := first; eui < min(first+4096, fleet); eui++ {
						key := binary.LittleEndian.AppendUint64(make([]byte, 8, 16), random.Uint64())
						// A shard has a 48th of a prefix's 2^25 addresses.
						request.Meters = append(request.Meters, &api.Meter{DevEui: uint64(eui + 1), DevAddr: 48 * random.Uint32N(1<<25/48), NwkSKey: key, AppSKey: key, Profile: api.Profile_PROFILE_LEAN, Fport: 1})
					}
					if _, err := g.PutMeters(b.Context(), request); err != nil {
						b.Fatal(err)
					}
					c.clock += uint64(time.Minute)
					c.orders[0].Forget(c.clock)
				}
				return float64(fleet) / time.Since(began).Seconds()
			}
			for round := range *rejoins + 1 {
				reads := files.reads
				perSecond := rejoin(*fleetSize)
				b.ReportMetric(perSecond, "meters/s")
				b.ReportMetric(float64(files.reads-reads)/float64(*fleetSize), "reads/meter")
				c.pass(b, 14*24*time.Hour)
				for range 240 { // eight sweeps, with a checkpoint every 20 s
					c.pass(b, 20*time.Second)
					c.states[0].ShrinkToFit()
					image := c.archives[0].Capture()
					if err := image.Save(io.Discard); err != nil || image.Saved() != nil {
						b.Fatal(err)
					}
				}
				heap := (liveHeap() - before) / float64(*fleetSize)
				b.ReportMetric(heap, "heap-B/meter")
				if round%10 == 0 || round == 2 {
					b.Logf("rejoin %d: %.0f meters/s, and %.1f bytes of heap a meter", round, perSecond, heap)
				}
			}
			b.ReportMetric(float64(c.archives[0].Bytes())/float64(*fleetSize), "disk-B/meter")
			b.ReportMetric(float64(files.written)/float64(*fleetSize**rejoins), "written-B/rejoin")
			files.cold = true
			b.ReportMetric(rejoin(*fleetSize/20), "cold-meters/s")
		})
	}
}
