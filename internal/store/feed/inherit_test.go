package feed

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// withoutLinks is a file system that has none.
type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(string, string) error { return syscall.EPERM }

func TestAnHeirHasItsParentsRecordsWhateverBecomesOfTheParent(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		disk := fake.New(rapid.Uint64().Draw(rt, "disk"))
		on := Options{FS: disk.Mount(loop.System), SegmentBlocks: 4}
		if rapid.Bool().Draw(rt, "copies") {
			on.FS = withoutLinks{on.FS}
		}
		parent, heir := New("/0/kept", on), New("/1/kept", on)
		fill(parent, rapid.IntRange(0, 100).Draw(rt, "saved"))
		checkpoint(rt, parent)
		needed := rapid.Uint64Range(0, parent.End()).Draw(rt, "needed")
		must(rt, parent.Trim(Retention{Needed: needed}))
		fill(parent, rapid.IntRange(0, 100).Draw(rt, "unsaved"))
		earlier := parent.Capture()

		must(rt, heir.Inherit(parent))
		expect(rt, heir, needed, parent.End())
		must(rt, errors.Join(earlier.Save(new(bytes.Buffer)), earlier.Saved(), parent.Trim(Retention{Needed: math.MaxUint64, PastCheckpoint: true})))
		expect(rt, parent, needed, parent.End()) // a crash now would have the heir begin again

		fill(heir, rapid.IntRange(0, 100).Draw(rt, "own"))
		saved, end := checkpoint(rt, heir), heir.End()
		checkpoint(rt, parent)
		must(rt, parent.Trim(Retention{Needed: math.MaxUint64}))
		if parent.Bytes() >= 4*blockBytes {
			rt.Fatalf("the parent still takes %d bytes", parent.Bytes())
		}
		parent.Close()
		heir.Close()
		disk.Crash()
		on.FS = disk.Mount(loop.System)
		heir = New("/1/kept", on)
		defer heir.Close()
		must(rt, heir.Load(bytes.NewReader(saved)))
		expect(rt, heir, needed, end)
	})
}

func TestHeirsShareFullSegmentsAndMendWhatTheyCouldNotInherit(t *testing.T) {
	t.Parallel()
	dir, on := t.TempDir(), Options{SegmentBlocks: 4}
	parent, whole, damaged := New(dir+"/0", on), New(dir+"/1", on), New(dir+"/2", on)
	defer func() { parent.Close(); whole.Close(); damaged.Close() }()
	for parent.Have() < 11 {
		fill(parent, 1)
	}
	checkpoint(t, parent)
	must(t, whole.Inherit(parent))
	checkpoint(t, whole)
	for segment, shared := range []bool{true, true, false} {
		a, _ := os.Stat(parent.files.path(uint64(segment)))
		b, _ := os.Stat(whole.files.path(uint64(segment)))
		if os.SameFile(a, b) != shared {
			t.Errorf("segment %d is shared: %t", segment, !shared)
		}
	}

	must(t, errors.Join(os.Remove(parent.files.path(1)), os.Truncate(parent.files.path(2), 2*blockBytes)))
	if damaged.Inherit(parent) == nil || !damaged.Damaged() {
		t.Fatal("the damage went unnoticed")
	}
	fill(damaged, 30)
	must(t, damaged.Mend(whole.Blocks))
	expect(t, damaged, 0, damaged.End())
}

func TestInheritingWaitsForNoSync(t *testing.T) {
	t.Parallel()
	files := &fake.SyncCounter{FS: fake.New(1).Mount(loop.System)}
	parent, heir := New("/0/kept", Options{FS: files.FS, SegmentBlocks: 4}), New("/1/kept", Options{FS: files, SegmentBlocks: 4})
	defer func() { parent.Close(); heir.Close() }()
	for parent.Have() < 8 { // so the heir's writer has nothing to do
		fill(parent, 1)
	}
	checkpoint(t, parent)
	if must(t, heir.Inherit(parent)); files.Syncs.Load() > 0 {
		t.Errorf("it made %d syncs", files.Syncs.Load())
	}
}

// sleepless adds up its pauses, and makes none.
type sleepless struct {
	loop.Process
	slept time.Duration
}

func (p *sleepless) Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool {
	if c != nil {
		return p.Process.Wait(ctx, c, timeout)
	}
	p.slept += timeout
	return false
}

func TestALastingRefusalEndsTheProcessAndTheNextInheritsEverything(t *testing.T) {
	t.Parallel()
	parent, process := newSmall(t, 600), &sleepless{Process: loop.System}
	parent.disk.Fault = func(op fake.Op, path string) error {
		if op == fake.Look && strings.HasPrefix(path, "/heir/") { // once a file has been linked
			return syscall.EMFILE
		}
		return nil
	}
	func() {
		defer func() {
			if err, _ := recover().(error); !errors.Is(err, syscall.EMFILE) || process.slept.Round(time.Second) != 10*time.Second {
				t.Fatalf("after %v, the panic was %v", process.slept, err)
			}
		}()
		must(t, New("/heir", Options{FS: parent.FS, Process: process, SegmentBlocks: tinySegment}).Inherit(parent.Feed))
	}()
	parent.disk.Fault = nil
	heir := New("/heir", parent.Options)
	defer func() { parent.Close(); heir.Close() }()
	must(t, heir.Inherit(parent.Feed))
	expect(t, heir, 0, 600)
}
