package feed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// eighths packs what record returns, into an eighth of its size.
type eighths struct{ refuses bool }

func (e eighths) Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool) {
	for r := range records {
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(len(r)/8)), r[:min(len(r), 8)]...)
		dst = append(dst, r[:len(r)/8]...)
	}
	return dst, !e.refuses
}

func (eighths) Unpack(data []byte, count int, yield func([]byte)) error {
	for range count {
		repeats := int(binary.LittleEndian.Uint16(data))
		word := data[2:][:min(8*repeats, 8)]
		yield(bytes.Repeat(word, repeats))
		data = data[2+len(word)+repeats:]
	}
	return nil
}

const smallSegment = 8 // blocks, of about 7 records each

func packedOn(d *fake.Disk, p loop.Process) *Feed {
	return New("/feeds/0", Options{FS: d.Mount(p), Process: p, SegmentBlocks: smallSegment, Packing: eighths{}})
}

// simulate runs a test on one thread, so that a seed repeats.
func simulate(t *testing.T, seed uint64, test func(loop.Process, *rand.Rand)) {
	world := virtual.NewWorld(seed)
	p := world.NewProcess()
	p.Go(func() { test(p, world.Rand) })
	if !world.Run(1000*time.Hour, func() bool { return world.Tasks() == 0 }) {
		t.Fatalf("seed %d hangs", seed)
	}
}

// seeded fails from inside a task, where a test's own Fatalf may not be called.
type seeded uint64

func (s seeded) Fatalf(format string, args ...any) {
	panic(fmt.Sprintf("seed %d: ", s) + fmt.Sprintf(format, args...))
}

// restart trims again, since a crash may bring back any of the files that were deleted.
func restart(t fataler, f *Feed, saved []byte, needed uint64) {
	must(t, f.Load(bytes.NewReader(saved)))
	must(t, f.RemoveLeftovers())
	must(t, f.Trim(Retention{Needed: needed}))
	must(t, f.Mend(func(first uint64, _ int) ([]byte, error) { return nil, fmt.Errorf("block %d is damaged", first) }))
}

func TestACheckpointSurvivesALossOfPowerAtEveryOperation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, d := seeded(seed), fake.New(seed)
			f := packedOn(d, p)
			hurried := func() bool { return seed%2 == 1 && random.IntN(2) == 0 }
			f.Hurried = hurried
			saved, needed := checkpoint(t, f), uint64(0)
			d.Delay = func(fake.Op, int) time.Duration { return time.Duration(random.IntN(3)) }
			d.Fault = func(op fake.Op, _ string) error {
				if op == fake.Look || op == fake.Read {
					return nil
				}
				left := fake.New(0)
				left.Restore(d.Copy())
				after := packedOn(left, p)
				restart(t, after, saved, needed)
				expect(t, after, needed, after.End())
				if op == fake.Write && random.IntN(10) == 0 {
					return syscall.ENOSPC
				}
				return nil
			}
			for range 30 {
				fill(f, random.IntN(30))
				p.Wait(context.Background(), nil, time.Duration(random.IntN(20)))
				switch random.IntN(6) {
				case 0, 1:
					var buf bytes.Buffer
					if image := f.Capture(); image.Save(&buf) == nil {
						saved = buf.Bytes()
						must(t, image.Saved())
						needed = max(needed, f.End()-min(f.End(), 120))
						must(t, f.Trim(Retention{Needed: needed}))
					}
				case 2:
					[]func(){d.Kill, d.Crash}[random.IntN(2)]()
					f.Close()
					f = packedOn(d, p)
					packs := random.IntN(5) > 0
					f.Packs, f.Hurried = func() bool { return packs }, hurried
					restart(t, f, saved, needed)
				}
			}
			expect(t, f, needed, f.End())
			f.Close()
		})
	}
}

// filled returns a feed that has had frequent checkpoints, as after a restart.
func filled(t fataler, d *fake.Disk, p loop.Process) (*Feed, []byte) {
	f := packedOn(d, p)
	var saved []byte
	for range 50 {
		fill(f, 10)
		saved = checkpoint(t, f)
	}
	f.Close()
	f = packedOn(d, p)
	must(t, f.Load(bytes.NewReader(saved)))
	return f, saved
}

func TestFullSegmentsAreLeftPackedAndCountedSo(t *testing.T) {
	d, other := fake.New(1), fake.New(2)
	f, _ := filled(t, d, loop.System)
	var wire bytes.Buffer
	must(t, f.Capture().Send(&wire, 0))
	follower := packedOn(other, loop.System)
	install, err := follower.Receive(&wire)
	must(t, err)
	install()
	for f, d := range map[*Feed]*fake.Disk{f: d, follower: other} {
		expect(t, f, 0, 500)
		for _, path := range d.Files("/") {
			if !strings.HasSuffix(path, packSuffix) && path != f.files.path(f.written/smallSegment) {
				t.Errorf("%s is still there", path)
			}
		}
		if f.Bytes() != uint64(d.Used()) || f.Bytes() > f.written*blockBytes/3 {
			t.Errorf("it counts %d bytes and takes %d, for %d blocks", f.Bytes(), d.Used(), f.written)
		}
		checkpoint(t, f)
		most := f.Bytes() * 3 / 4
		must(t, f.Trim(Retention{Needed: math.MaxUint64, MaxBytes: most}))
		if used := uint64(d.Used()); used > most || used < most-smallSegment*blockBytes/4 {
			t.Errorf("a trim to %d bytes left %d", most, used)
		}
	}
}

func TestSegmentsWrittenInAHurryArePackedLater(t *testing.T) {
	simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
		t, d, hurried, slow := seeded(1), fake.New(1), true, false
		f := packedOn(d, p)
		f.Hurried, f.Gate = func() bool { return hurried }, vfs.NewGate(p, func() bool { return slow })
		// plainAfter appends so many segments, and counts the full ones that have a plain file.
		plainAfter := func(segments uint64) (plain int) {
			for end := f.sealed + segments*smallSegment; f.sealed < end; {
				fill(f, 1)
				p.Wait(context.Background(), nil, time.Millisecond)
			}
			expect(t, f, 0, f.End())
			for segment := range f.written / smallSegment {
				if _, err := f.FS.Stat(f.files.path(segment)); err == nil {
					plain++
				}
			}
			return plain
		}
		check := func(when string, got, want int) {
			if got != want {
				t.Fatalf("%s, %d segments are plain, not %d", when, got, want)
			}
		}
		check("in a hurry", plainAfter(5), 5)
		slow = true
		check("on a slow disk", plainAfter(2), 5)
		hurried, slow = false, false
		check("soon after", plainAfter(2), 3)
		check("later", plainAfter(3), 0)
		hurried = true
		plainAfter(2)
		hurried = false
		p.Wait(context.Background(), nil, 2*packWithin)
		check("too late", plainAfter(2), 2)
		f.Close()
	})
}

// After an accepted loss, a restart does not replay the records that followed its checkpoint.
func TestBlocksFromBeforeACrashNeverShowThroughOthers(t *testing.T) {
	for seed := range uint64(200) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, d, want := seeded(seed), fake.New(seed), [][]byte{}
			saved := checkpoint(t, packedOn(d, p))
			for life := range uint64(6) {
				f, hurried := packedOn(d, p), random.IntN(2) == 0
				f.Hurried = func() bool { return hurried }
				restart(t, f, saved, 0)
				want = want[:f.End()]
				for range random.IntN(150) {
					want = append(want, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, life<<32|f.End()), 500))
					f.Append(want[len(want)-1])
					f.Publish()
					p.Wait(context.Background(), nil, time.Millisecond)
					if random.IntN(40) == 0 {
						saved = checkpoint(t, f)
					}
				}
				for reader, offset := f.NewReader(), uint64(0); offset < f.End(); {
					run, err := reader.Read(offset)
					must(t, err)
					for at, got := range run.All() {
						if !bytes.Equal(got, want[at]) {
							t.Fatalf("record %d is %x, not %x", at, got[:8], want[at][:8])
						}
					}
					offset = run.End
				}
				f.Close()
			}
		})
	}
}

func TestWhatCannotBePackedIsWrittenPlain(t *testing.T) {
	d := fake.New(1)
	f := New("/feed", Options{FS: d.Mount(loop.System), SegmentBlocks: smallSegment, Packing: eighths{refuses: true}})
	fill(f, 200)
	saved := checkpoint(t, f)
	f = New("/feed", Options{FS: d.Mount(loop.System), SegmentBlocks: smallSegment})
	must(t, f.Load(bytes.NewReader(saved)))
	expect(t, f, 0, 200)
}

func TestDamagedPacksAreMendedFromAReplicaThatDoesNotPack(t *testing.T) {
	whole := New("/feed", Options{FS: fake.New(0).Mount(loop.System), SegmentBlocks: smallSegment})
	defer whole.Close()
	fill(whole, 500)
	d := fake.New(1)
	_, saved := filled(t, d, loop.System)
	sound, paths, random := d.Copy(), d.Files("/"), rand.New(rand.NewPCG(1, 2))
	for range 60 {
		d.Restore(sound)
		for range 3 {
			[]func(string){d.Halve, d.Delete, func(path string) { d.Rot(path) }}[random.IntN(3)](paths[random.IntN(len(paths))])
		}
		f := packedOn(d, loop.System)
		must(t, f.Load(bytes.NewReader(saved)))
		if !readAll(f) && !f.Damaged() {
			t.Fatal("a read failed, and the damage was not noted")
		}
		must(t, f.Mend(whole.Blocks))
		for f.first > 0 {
			must(t, f.Extend(whole.Blocks))
		}
		fill(f, 100)
		again := checkpoint(t, f)
		f.Close()
		d.Crash()
		f = packedOn(d, loop.System)
		must(t, f.Load(bytes.NewReader(again)))
		expect(t, f, 0, 600)
		if f.Damaged() {
			t.Fatal("it still counts as damaged")
		}
	}
}

func TestAPackFileThatIsCutShortIsNoticedAtStart(t *testing.T) {
	d := fake.New(1)
	f, saved := filled(t, d, loop.System)
	d.Halve(f.files.packsPath(2))
	f = packedOn(d, loop.System)
	must(t, f.Load(bytes.NewReader(saved)))
	if !f.Damaged() {
		t.Error("it does not count as damaged")
	}
}

func TestAnEndedSegmentReadsAndGoesLikeAFullOne(t *testing.T) {
	for _, packing := range []Packing{nil, eighths{}} {
		dir := t.TempDir()
		f := New(dir, Options{Packing: packing})
		for _, more := range []int{3, 0, 700, 1} {
			fill(f, more)
			f.EndSegment()
		}
		saved, end := checkpoint(t, f), f.End()
		f.Close()
		if f.Have() != 3*segmentBlocks {
			t.Fatalf("there are %d blocks, want three segments", f.Have())
		}
		f = New(dir, Options{Packing: packing})
		must(t, f.Load(bytes.NewReader(saved)))
		expect(t, f, 0, end)
		must(t, f.Trim(Retention{Needed: math.MaxUint64, Aged: 4, MaxBytes: math.MaxUint64}))
		expect(t, f, 3, end)
		must(t, f.Trim(Retention{Needed: math.MaxUint64, Aged: end, MaxBytes: math.MaxUint64}))
		checkpoint(t, f)
		if names, err := os.ReadDir(dir); len(names) > 0 || err != nil || f.Damaged() {
			t.Errorf("%v are left, with %v, and damaged is %v", names, err, f.Damaged())
		}
		fill(f, 300)
		expect(t, f, end, end+300)
		f.Close()
	}
}
