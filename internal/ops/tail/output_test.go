package tail

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/client"
)

// faultyFile takes half of each write, and fails its first sync.
type faultyFile struct {
	*os.File
	synced bool
}

func (f *faultyFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b[:len(b)/2])
	return n, errors.Join(err, syscall.ENOSPC)
}

func (f *faultyFile) Sync() error {
	if !f.synced {
		f.synced = true
		return syscall.EIO
	}
	return nil
}

func appendTo(t *testing.T, text string) *os.File {
	path := filepath.Join(t.TempDir(), "out")
	written := os.WriteFile(path, []byte(text), 0o600)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if written != nil || err != nil {
		t.Fatal(written, err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func TestCursorsAreSavedOnlyOnceTheLinesAreOnDisk(t *testing.T) {
	output, _ := NewOutput(&faultyFile{File: appendTo(t, "")})
	p := &place{path: filepath.Join(t.TempDir(), "place"), output: output, mark: bookmark{Place: client.Place{}.Clone()}}
	for next := range uint64(2) {
		p.advance(batchEnd{next: next + 1})
		err := p.save()
		if _, missing := os.Stat(p.path); !errors.Is(err, syscall.EIO) || missing == nil {
			t.Errorf("after a failed sync, a save gave %v", err)
		}
	}
}

func TestAFullDiskLeavesNoPartOfABatch(t *testing.T) {
	f := appendTo(t, "one\n")
	output, _ := NewOutput(&faultyFile{File: f})
	_, err := output.Write([]byte("two\nthree\n"))
	if text, _ := os.ReadFile(f.Name()); !errors.Is(err, syscall.ENOSPC) || string(text) != "one\n" {
		t.Errorf("the file has %q: %v", text, err)
	}
}

func TestATornLineDoesNotSpoilTheNext(t *testing.T) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip("the output cannot be read back on this system")
	}
	for was, want := range map[string]string{"": "two\n", "one\n": "one\ntwo\n", "on": "on\ntwo\n"} {
		f := appendTo(t, was)
		output, _ := NewOutput(f)
		_, err := output.Write([]byte("two\n"))
		if text, _ := os.ReadFile(f.Name()); err != nil || string(text) != want {
			t.Errorf("%q became %q: %v", was, text, err)
		}
	}
}

// The second run has no cluster, so it must not get as far as reading.
func TestASecondRunWaitsForTheCursorsFile(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := Options{CursorsFile: filepath.Join(t.TempDir(), "place"), Follow: true, OnWait: cancel}
	defer lockCursors(ctx, o)()
	if ctx.Err() != nil {
		t.Fatal("the first run waited")
	}
	if err := Run(ctx, nil, io.Discard, o); err != nil || ctx.Err() == nil {
		t.Errorf("the second did not wait: %v", err)
	}
	for _, bounded := range []Options{{}, {Follow: true, Replay: true}} {
		bounded.CursorsFile, bounded.OnWait = o.CursorsFile, cancel
		if Run(ctx, nil, io.Discard, bounded) == nil {
			t.Errorf("a run that has printed nothing claims success: %+v", bounded)
		}
	}
}

type watchedFile struct {
	*os.File
	onSync func()
}

func (f watchedFile) Sync() error {
	f.onSync()
	return nil
}

func TestASyncCoversJustTheWritesBeforeIt(t *testing.T) {
	var output *Output
	syncs := 0
	output, _ = NewOutput(watchedFile{appendTo(t, ""), func() {
		if syncs++; syncs == 1 {
			_, _ = output.Write([]byte("one\n"))
		}
	}})
	for _, want := range []int{1, 2, 2} {
		if err := output.Sync(); err != nil || syncs != want {
			t.Errorf("%d syncs, want %d: %v", syncs, want, err)
		}
	}
}

func TestALineThatAnotherShareHasTornSpoilsNoOther(t *testing.T) {
	f := appendTo(t, "")
	output, err := NewOutput(f)
	if output.readable == nil {
		t.Skip("the output cannot be read back on this system")
	}
	_, torn := f.WriteString("half a li")
	_, written := output.Write([]byte("whole\n"))
	if text, read := os.ReadFile(f.Name()); errors.Join(err, torn, written, read) != nil || string(text) != "half a li\nwhole\n" {
		t.Errorf("the file has %q", text)
	}
}

func TestALockThatAnotherProgramKeepsDelaysOnlyTheFirstWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := appendTo(t, "")
		if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX); err != nil {
			t.Fatal(err)
		}
		output, err := NewOutput(f)
		opened := time.Now()
		_, written := output.Write([]byte("whole\n"))
		if text, read := os.ReadFile(f.Name()); errors.Join(err, written, read) != nil || string(text) != "whole\n" || time.Since(opened) > 0 {
			t.Errorf("after %v the file has %q", time.Since(opened), text)
		}
	})
}
