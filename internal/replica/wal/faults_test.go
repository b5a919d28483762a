package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// rig is a sealed log of several segments on a disk that can fail.
type rig struct {
	*fake.Disk
	opts    Options
	logged  strings.Builder
	records []record
}

func newRig(t *testing.T) *rig {
	r := &rig{Disk: fake.New(1)}
	r.opts = Options{
		FS: r.Mount(loop.System), SegmentSize: 4096, Logger: slog.New(slog.NewTextHandler(&r.logged, nil)),
		Keys: seal.NewKeyring([]seal.Key{{1}}, rand.Uint64),
	}
	check(t, vfs.MakeDir(r.opts.FS, "/log"))
	l := r.mustOpen(t)
	for i := range 16 {
		r.records = append(r.records, add(l, bytes.Repeat([]byte{byte(i)}, 900)))
		check(t, l.Wait(t.Context()))
	}
	check(t, l.Close())
	return r
}

func (r *rig) open() (l *Log, replayed []record, err error) {
	l, err = Open("/log", r.opts, func(at uint64, payload []byte) error {
		replayed = append(replayed, record{at, slices.Clone(payload)})
		return nil
	})
	return l, replayed, err
}

func (r *rig) mustOpen(t *testing.T) *Log {
	l, _, err := r.open()
	check(t, err)
	return l
}

// flip changes a bit of a file, or changes it back.
func (r *rig) flip(t *testing.T, path string, offset int64) {
	f, err := r.opts.FS.Open(path, os.O_RDWR)
	check(t, err)
	b := make([]byte, 1)
	_, err = f.ReadAt(b, offset)
	check(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1}, offset)
	check(t, errors.Join(err, f.Close()))
}

func (r *rig) segmentPaths(t *testing.T) (paths []string) {
	l := r.mustOpen(t)
	for _, s := range l.segments {
		paths = append(paths, s.file.Name())
	}
	check(t, l.Close())
	return paths
}

func TestAReadThatFailsIsNotTakenForTheEndOfTheLog(t *testing.T) {
	r := newRig(t)
	for failing := 1; ; failing++ {
		reads := 0
		r.Fault = func(op fake.Op, _ string) error {
			if op == fake.Read {
				if reads++; reads == failing {
					return syscall.EIO
				}
			}
			return nil
		}
		l, replayed, err := r.open()
		if reads >= failing {
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("read %d failed, and Open gave %d of %d records, and %v", failing, len(replayed), len(r.records), err)
			}
			continue
		}
		check(t, err)
		check(t, l.Close())
		if failing < 10 || !slices.EqualFunc(replayed, r.records, record.equal) {
			t.Fatalf("after %d failed starts, %d of %d records are left", failing-1, len(replayed), len(r.records))
		}
		return
	}
}

func TestAFileThatWasTakenForASpareIsNeverReplayedAgain(t *testing.T) {
	r := newRig(t)
	paths := r.segmentPaths(t)
	newest := paths[len(paths)-1]
	r.flip(t, newest, 20)
	l, without, err := r.open()
	check(t, err)
	check(t, l.Close())
	r.flip(t, newest, 20)
	l, later, err := r.open()
	check(t, err)
	check(t, l.Close())
	if len(without) == len(r.records) || len(later) != len(without) {
		t.Errorf("of %d records, one start had %d, and the next %d", len(r.records), len(without), len(later))
	}
}

// A power cut leaves the oldest so, if it comes as that file begins its next life.
func TestOnlyASegmentThatCannotHaveBeenReusedIsCalledDamaged(t *testing.T) {
	for segment, want := range []bool{false, true} {
		r := newRig(t)
		r.flip(t, r.segmentPaths(t)[segment], 200)
		check(t, r.mustOpen(t).Close())
		if got := strings.Contains(r.logged.String(), "damaged"); got != want {
			t.Errorf("segment %d: logged %q", segment, r.logged.String())
		}
	}
}

func TestASegmentIsOutdatedUntilItsFileIsDurablyGone(t *testing.T) {
	r := newRig(t)
	l := r.mustOpen(t)
	defer l.Close()
	r.opts.Keys.Use([]seal.Key{{2}, {1}})
	add(l, []byte("under the new key"))
	check(t, l.Wait(t.Context()))
	failure, synced := error(syscall.EIO), false
	r.Fault = func(op fake.Op, _ string) error {
		if !l.HasOutdated() {
			t.Errorf("nothing is outdated, before a %s", op)
		}
		if synced = op == fake.Sync; op == fake.Delete {
			return failure
		}
		return nil
	}
	if err := l.Release(l.OutdatedBefore()); err == nil || !l.HasOutdated() {
		t.Fatalf("after deletes that failed with %v, nothing is outdated", err)
	}
	failure = nil
	check(t, l.Release(0))
	if left := r.Files("/log"); l.HasOutdated() || len(left) != 1 || !synced {
		t.Errorf("the second attempt left %v, and synced: %t", left, synced)
	}
}

func TestAQuietLogIsSlowForJustAsLongAsItsDisk(t *testing.T) {
	r, world, sync := newRig(t), virtual.NewWorld(1), 8*24*time.Hour
	process, never := world.NewProcess(), func() bool { return false }
	r.opts.Process, r.opts.FS = process, r.Mount(process)
	var l *Log
	process.Go(func() {
		l = r.mustOpen(t)
		r.Delay = func(op fake.Op, _ int) time.Duration { return map[fake.Op]time.Duration{fake.Sync: sync}[op] }
		r.records = append(r.records, add(l, []byte("stalled")))
	})
	world.Run(time.Second, never)
	sync = time.Second
	if world.Run(8*24*time.Hour+time.Minute, never); !l.Slow() {
		t.Error("a disk that is still slow is not called so")
	}
	sync = time.Millisecond
	if world.Run(time.Minute, never); l.Slow() {
		t.Errorf("after a quiet minute, a sync is said to take %v", l.Stats().FsyncLatency)
	}
	r.Delay = nil
	r.Crash()
	r.opts.Process, r.opts.FS = loop.System, r.Mount(loop.System)
	l, replayed, err := r.open()
	check(t, err)
	if check(t, l.Close()); !slices.EqualFunc(replayed, r.records, record.equal) {
		t.Errorf("after the probes, %d records are replayed, of %d", len(replayed), len(r.records))
	}
}

func TestAnIOErrorInReadingBackEndsTheProcess(t *testing.T) {
	r := newRig(t)
	l := r.mustOpen(t)
	defer l.Close()
	r.Fault = func(op fake.Op, _ string) error { return map[fake.Op]error{fake.Read: syscall.EIO}[op] }
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, syscall.EIO) {
			t.Errorf("it ended with %v", err)
		}
	}()
	_, _ = l.Read(r.records[0].at)
}
