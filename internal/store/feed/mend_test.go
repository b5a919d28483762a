package feed

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

const someSegments = 2500 // records

// replicaIn returns a feed of someSegments as after a restart, with no block in memory.
func replicaIn(t fataler, dir string, damage func(files)) *Feed {
	f := New(dir, Options{})
	fill(f, someSegments)
	saved := checkpoint(t, f)
	f.Close()
	damage(f.files)
	f = New(dir, Options{})
	must(t, f.Load(bytes.NewReader(saved)))
	return f
}

func spoilBlock(t fataler, d files, number uint64) {
	file, err := os.OpenFile(d.path(number/segmentBlocks), os.O_WRONLY|os.O_CREATE, 0o600)
	must(t, err)
	_, err = file.WriteAt([]byte("damaged"), int64(number%segmentBlocks)*blockBytes)
	must(t, errors.Join(err, file.Close()))
}

// readAll goes on past damage, and reports whether it met none.
func readAll(f *Feed) (whole bool) {
	whole = true
	for number := f.first; number < f.written; number++ {
		if _, err := f.NewReader().block(number); err != nil {
			whole = false
		}
	}
	return whole
}

func TestAnyDamageIsMendedFromAWholeReplica(t *testing.T) {
	t.Parallel()
	whole := replicaIn(t, t.TempDir(), func(files) {})
	rapid.Check(t, func(rt *rapid.T) {
		dir, err := os.MkdirTemp(t.TempDir(), "")
		must(rt, err)
		defer os.RemoveAll(dir)
		must(rt, os.CopyFS(dir, os.DirFS(whole.files.dir)))
		f := New(dir, Options{})
		for range rapid.IntRange(1, 4).Draw(rt, "faults") {
			number := rapid.Uint64Range(0, whole.written-1).Draw(rt, "block")
			spoilBlock(rt, f.files, number)
			switch path := f.files.path(number / segmentBlocks); rapid.IntRange(0, 2).Draw(rt, "kind") {
			case 1:
				must(rt, os.Remove(path))
			case 2:
				must(rt, os.Truncate(path, int64(number%segmentBlocks)*blockBytes+7))
			}
		}
		must(rt, f.Load(bytes.NewReader(checkpoint(rt, whole))))
		if !readAll(f) && !f.Damaged() {
			rt.Fatal("a read failed, and the damage was not noted")
		}
		must(rt, f.Mend(whole.Blocks))
		for f.first > 0 {
			must(rt, f.Extend(whole.Blocks))
		}
		expect(rt, f, 0, someSegments)
		if f.Damaged() {
			rt.Fatal("it still counts as damaged")
		}
	})
}

func TestTwoDamagedReplicasMendEachOtherAndLoseNothingElse(t *testing.T) {
	const shared = 200
	a := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, 3); spoilBlock(t, d, shared); spoilBlock(t, d, shared+1) })
	b := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, 4); spoilBlock(t, d, shared) })
	readAll(a)
	readAll(b)
	for _, pair := range [][2]*Feed{{a, b}, {b, a}} {
		f := pair[0]
		if err := f.Mend(pair[1].Blocks); !errors.Is(err, ErrCorrupt) || !f.Damaged() {
			t.Errorf("a block that both lack gave %v", err)
		}
		for number := range f.written {
			if _, err := f.NewReader().block(number); (err != nil) != (number == shared) {
				t.Errorf("block %d: %v", number, err)
			}
		}
	}
}

func TestDamagedHistoryThatTheOthersHaveTrimmedIsTrimmed(t *testing.T) {
	other := replicaIn(t, t.TempDir(), func(files) {})
	must(t, other.Trim(Retention{Needed: math.MaxUint64}))
	f := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, 2*segmentBlocks-1) })
	readAll(f)
	if err := f.Mend(other.Blocks); !errors.Is(err, ErrExpired) {
		t.Fatal(err)
	}
	must(t, f.Trim(Retention{MaxBytes: math.MaxUint64}))
	if f.first != 0 {
		t.Fatal("needed records were trimmed")
	}
	must(t, f.Trim(Retention{Needed: math.MaxUint64, MaxBytes: math.MaxUint64}))
	if f.Damaged() || !readAll(f) {
		t.Errorf("the damage is still there, from block %d on", f.first)
	}
}

func TestABlockFromBeforeAResetIsNotStored(t *testing.T) {
	whole := replicaIn(t, t.TempDir(), func(files) {})
	f := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, 0) })
	readAll(f)
	err := f.Mend(func(first uint64, most int) ([]byte, error) {
		must(t, f.Reset())
		return whole.Blocks(first, most)
	})
	if starts, _ := f.files.starts(); err == nil || len(starts) > 0 {
		t.Errorf("got %v, and segments %v", err, starts)
	}
}

func TestAnImageLeavesOutHistoryThatItsReceiverWouldTrim(t *testing.T) {
	const needed = someSegments / 2
	f, small := replicaIn(t, t.TempDir(), func(files) {}), New(t.TempDir(), Options{})
	image := f.Capture()
	var wire bytes.Buffer
	must(t, image.Send(&wire, image.Start(Retention{Needed: needed})))
	sent := wire.Bytes()

	if _, err := small.Receive(bytes.NewReader(sent[:len(sent)-1])); err == nil {
		t.Fatal("a stream that was cut short was taken")
	}
	must(t, small.RemoveLeftovers())
	if starts, _ := small.files.starts(); len(starts) > 0 {
		t.Errorf("a failed transfer left segments %v", starts)
	}

	install, err := small.Receive(&wire)
	must(t, err)
	install()
	expect(t, small, needed, someSegments)
	if small.Bytes() >= f.Bytes() {
		t.Errorf("all %d bytes were sent", small.Bytes())
	}
}

// Opening a pipe that nobody writes to never returns, like a read of a disk that hangs.
func TestAConsumerIsNotHeldByADiskThatHangs(t *testing.T) {
	t.Parallel()
	f := replicaIn(t, t.TempDir(), func(files) {})
	path := f.files.path(0)
	must(t, errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)))
	if _, err := f.Numbered().NewReader().Read(0); !errors.Is(err, ErrStuck) {
		t.Errorf("got %v", err)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, errors.Join(err, pipe.Close()))
}

// trimmedPastItsCheckpoint returns a feed that has since restarted, and had its records again.
func trimmedPastItsCheckpoint(t *testing.T) *Feed {
	dir := t.TempDir()
	f := New(dir, Options{})
	fill(f, 100)
	saved := checkpoint(t, f)
	fill(f, someSegments-100)
	must(t, f.awaitWritten(f.Have()))
	must(t, f.Trim(Retention{Needed: 2000, PastCheckpoint: true}))
	if oldest, err := f.Oldest(); err != nil || oldest < 100 || oldest > 2000 {
		t.Fatalf("the oldest is %d, %v", oldest, err)
	}
	f.Close()

	f = New(dir, Options{})
	t.Cleanup(func() { f.Close() })
	must(t, f.Load(bytes.NewReader(saved)))
	must(t, f.RemoveLeftovers())
	fill(f, someSegments-100)
	must(t, f.awaitWritten(f.Have()))
	return f
}

func TestAFeedThatWasTrimmedPastItsCheckpointRestarts(t *testing.T) {
	f := trimmedPastItsCheckpoint(t)
	checkpoint(t, f)
	must(t, f.Trim(Retention{Needed: 2000}))
	expect(t, f, 2000, someSegments)
	if f.Damaged() {
		t.Error("it is still damaged")
	}
}

func TestHistoryThatEveryReplicaHasTrimmedWaitsForNoCheckpoint(t *testing.T) {
	f := trimmedPastItsCheckpoint(t)
	if err := f.Mend(func(uint64, int) ([]byte, error) { return nil, ErrExpired }); !errors.Is(err, ErrExpired) {
		t.Fatalf("mending gave %v", err)
	}
	must(t, f.Trim(Retention{Needed: 100}))
	if !f.Damaged() {
		t.Error("it gave up a segment with records that are needed")
	}
	must(t, f.Trim(Retention{Needed: 2000}))
	expect(t, f, 2000, someSegments)
	if f.Damaged() {
		t.Error("it is still damaged")
	}
}

func TestABlockThatNobodyHasCostsAnImageOnlyItsRecords(t *testing.T) {
	whole := replicaIn(t, t.TempDir(), func(files) {})
	lost := whole.written / 2 // where a search begins
	f, empty := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, lost) }), New(t.TempDir(), Options{})
	var wire bytes.Buffer
	if err := f.Capture().Send(&wire, 0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("before any attempt to mend it: %v", err)
	}
	if f.Mend(empty.Blocks) == nil {
		t.Fatal("it was mended from nothing")
	}
	wire.Reset()
	must(t, f.Capture().Send(&wire, 0))
	install, err := empty.Receive(&wire)
	must(t, err)
	install()

	b, err := whole.NewReader().block(lost)
	must(t, err)
	if _, err := empty.NewReader().Read(b.first()); !errors.Is(err, ErrCorrupt) || !empty.Damaged() {
		t.Errorf("a lost record gave %v", err)
	}
	expect(t, empty, 0, b.first())
	expect(t, empty, b.end(), someSegments)
	must(t, empty.Mend(whole.Blocks))
	expect(t, empty, 0, someSegments)
}

// A backup is such an image, and nothing could mend a hole in it.
func TestAnImageHasNoHoleWhereMendingHasNotBeenTried(t *testing.T) {
	whole := replicaIn(t, t.TempDir(), func(files) {})
	f, empty := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, 1) }), New(t.TempDir(), Options{})
	if readAll(f) || f.Mend(empty.Blocks) == nil {
		t.Fatal("the old damage was not found, or was mended from nothing")
	}
	spoilBlock(t, f.files, segmentBlocks+1)
	if err := f.Capture().Send(io.Discard, segmentBlocks); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("new damage, in another segment: %v", err)
	}
	must(t, f.Mend(whole.Blocks))
	must(t, f.Capture().Send(io.Discard, 0))
}
