package tail

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

const otherShare = 9

// resumeIn begins a run that appends to a folder's file of lines.
func resumeIn(t *testing.T, dir string) (*place, error) {
	out, err := os.OpenFile(filepath.Join(dir, "lines"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { out.Close() })
	output, err := NewOutput(out)
	if output.path == "" {
		t.Skip("the output cannot be read back on this system")
	}
	p := &place{path: filepath.Join(dir, "place"), output: output, mark: bookmark{Place: client.Place{}.Clone()}}
	return p, errors.Join(err, p.load(), p.resume(func(shard uint32) bool { return shard != otherShare }, false))
}

// printNext prints a shard's next reading, as Run does.
func (p *place) printNext(t *testing.T, shard uint32) {
	offset := p.mark.Cursors[shard]
	fresh := unprinted(p.unsaved[shard], []*api.Reading{{Offset: offset, TimeUnixMs: 1000}})
	if err := (&Printer{Out: p}).Readings(&api.ReadingBatch{Shard: shard, Readings: fresh}); err != nil {
		t.Fatal(err)
	}
	p.advance(batchEnd{shard: shard, next: offset + 1})
	p.moveTrail()
}

// A run that makes no last save stands for one that is killed, and for one whose disk is too full for any save.
func TestEachLineIsPrintedOnceWhicheverSavesAreMade(t *testing.T) {
	const shards, readings = 3, 20
	for seed := range uint64(10) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		for run := range 8 {
			p, err := resumeIn(t, dir)
			for range random.IntN(16) {
				if shard := random.Uint32N(shards); p.mark.Cursors[shard] < readings {
					p.printNext(t, shard)
				}
				if random.IntN(8) == 0 {
					err = errors.Join(err, p.save())
				}
			}
			switch random.IntN(5) {
			case 0:
				err = errors.Join(err, p.saveLast())
			case 1:
				err = errors.Join(err, os.Rename(p.output.path, p.output.path+strconv.Itoa(run)))
			case 2:
				_, _ = p.output.Write([]byte(`{"shard":9,"offset":5,"time":"1970-01-01T00:00:01Z"}` + "\n" + `{"shard":0,"off`))
			}
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		p, err := resumeIn(t, dir)
		for shard := range uint32(shards) {
			for p.mark.Cursors[shard] < readings {
				p.printNext(t, shard)
			}
		}
		if err := errors.Join(err, p.saveLast()); err != nil || len(p.mark.Unsaved) > 0 {
			t.Fatalf("seed %d: the trails %v are left: %v", seed, p.mark.Unsaved, err)
		}
		times := timesPrinted(dir)
		for n := range uint64(shards * readings) {
			if at := [2]uint64{n % shards, n / shards}; times[at] != 1 {
				t.Fatalf("seed %d: %v was printed %d times", seed, at, times[at])
			}
		}
	}
}

func timesPrinted(dir string) map[[2]uint64]int {
	times := map[[2]uint64]int{}
	paths, _ := filepath.Glob(filepath.Join(dir, "lines*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			if r := new(reading); json.Unmarshal([]byte(line), r) == nil {
				times[[2]uint64{uint64(r.Shard), r.Offset}]++
			}
		}
	}
	return times
}

func TestOtherProgramsLinesHideNoReading(t *testing.T) {
	for _, line := range []string{
		`{"shard":0,"offset":0,"time":"1970-01-01T00:00:02Z"}`,
		`{"shard":0,"offset":1,"time":"1970-01-01T00:00:01Z"}`,
		`{"shard":0,"offset":0,"time":"1970-01-01T00:00:01Z","replay":true}`,
		`{"shard":0,"offset":0,"time":"1970-01-01T00:00:01Z","station":"00800000a0001234"}`,
	} {
		dir := t.TempDir()
		killed, _ := resumeIn(t, dir)
		_, _ = killed.output.Write([]byte(line + "\n"))
		if p, err := resumeIn(t, dir); err != nil || len(unprinted(p.unsaved[0], []*api.Reading{{TimeUnixMs: 1000}})) != 1 {
			t.Errorf("%s hides the reading: %v", line, err)
		}
	}
}

func TestLinesThatCannotBeReadBackAreNotRepeatedUnasked(t *testing.T) {
	for name, lose := range map[string]func(string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"regrown": func(path string) error { return os.WriteFile(path, []byte(strings.Repeat("{}\n", 1000)), 0o600) },
	} {
		for _, saves := range []bool{true, false} {
			dir := t.TempDir()
			killed, err := resumeIn(t, dir)
			if killed.printNext(t, 0); saves {
				err = errors.Join(err, killed.save())
			}
			if err := errors.Join(err, lose(killed.output.path)); err != nil {
				t.Fatal(err)
			}
			if _, err := resumeIn(t, dir); err == nil || !strings.Contains(err.Error(), "removed or cut short") {
				t.Errorf("%s, with a save %t: the next run gave %v", name, saves, err)
			}
		}
	}
}

// uncutFile is full after a write's first half, and cannot take that back.
type uncutFile struct{ *faultyFile }

func (uncutFile) Truncate(int64) error { return os.ErrPermission }

func TestTheLinesThatAFailedWriteLeftAreNotRepeated(t *testing.T) {
	dir := t.TempDir()
	full, _ := resumeIn(t, dir)
	full.output.file = uncutFile{&faultyFile{File: full.output.file.(*os.File), synced: true}}
	batch := &api.ReadingBatch{Readings: []*api.Reading{{TimeUnixMs: 1000}, {Offset: 1, TimeUnixMs: 1000}, {Offset: 2, TimeUnixMs: 1000}}}
	if (&Printer{Out: full}).Readings(batch) == nil {
		t.Fatal("the batch fitted")
	}
	saved := full.saveLast()
	if p, err := resumeIn(t, dir); saved != nil || err != nil || len(unprinted(p.unsaved[0], batch.Readings)) != 2 {
		t.Error("the next run prints the first line again:", saved, err)
	}
}

func TestLinesThatAFailedSyncHasLostArePrintedAgain(t *testing.T) {
	dir := t.TempDir()
	p, err := resumeIn(t, dir)
	p.printNext(t, 0)
	err = errors.Join(err, p.save())
	stored := p.output.trail().From
	p.printNext(t, 0)
	p.printNext(t, 0)
	path, cached := filepath.Join(dir, "lines"), p.output.trail().From

	defer func(was func(*os.File, int64) error) { dropCached = was }(dropCached)
	dropCached = func(_ *os.File, from int64) error {
		if from > stored {
			return nil
		}
		return errors.Join(os.Truncate(path, stored), os.Truncate(path, cached)) // the disk has zeros there
	}
	p, again := resumeIn(t, dir)
	p.printNext(t, 0)
	p.printNext(t, 0)
	text, read := os.ReadFile(path)
	if err := errors.Join(err, again, read); err != nil {
		t.Fatal(err)
	}
	whole := 0
	for line := range strings.Lines(string(text)) {
		if json.Valid([]byte(line)) {
			whole++
		}
	}
	if whole != 3 || !strings.Contains(string(text), "\x00") {
		t.Errorf("the disk has %q", text)
	}
}
