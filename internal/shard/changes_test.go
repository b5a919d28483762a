package shard

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// failing takes some writes, and then fails.
type failing struct{ left int }

func (f *failing) Write(p []byte) (int, error) {
	f.left--
	if f.left < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(p), nil
}

// register adds the meters numbered from `from` up to `to`, to both tables.
func (r *rig) register(from, to uint64) {
	put, enrol := &commandpb.Put{}, &commandpb.SessionRefs{}
	for eui := from; eui < to; eui++ {
		m := newMeter(eui, frame.Lean, 0)
		put.Meters, enrol.Refs = append(put.Meters, m.Meter), append(enrol.Refs, m.refs().Refs...)
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
	r.execute(&commandpb.Command{Op: &commandpb.Command_Enrol{Enrol: enrol}})
}

func (r *rig) save(to *tablefile.File) []byte {
	var checkpoint bytes.Buffer
	image := r.state.Capture()
	defer image.Release()
	r.must(image.Save(&checkpoint, to))
	r.must(to.Prune())
	return checkpoint.Bytes()
}

func TestTheLastCheckpointLoadsWhateverCameAfterIt(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		dir, err := os.MkdirTemp(t.TempDir(), "")
		r, meters := newRig(rt), uint64(600)
		r.must(err)
		defer os.RemoveAll(dir)
		tables := tablefile.New(vfs.System, dir)
		r.register(0, meters)
		change := func() {
			for range rapid.IntRange(0, 6).Draw(rt, "changes") {
				m := newMeter(rapid.Uint64Range(0, meters-1).Draw(rt, "meter"), frame.Lean, 0)
				switch rapid.IntRange(0, 6).Draw(rt, "change") {
				case 0:
					more := rapid.Uint64Range(1, 70).Draw(rt, "more")
					r.register(meters, meters+more)
					meters += more
				case 1:
					r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
				case 2:
					r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
				case 3:
					r.execute(&commandpb.Command{Op: &commandpb.Command_Strike{Strike: &commandpb.Meters{DevEuis: []uint64{m.DevEui}}}})
				case 4:
					m.Profile = api.Profile_PROFILE_STRONG
					r.put(m)
				default:
					for range 2 { // the second may look like a reset
						r.offer(r.heard(m, rapid.Uint32Range(0, 100).Draw(rt, "counter"), rapid.Byte().Draw(rt, "salt")))
					}
				}
			}
		}
		durable, want := r.save(tables), imageBytes(rt, r.state)
		for range 8 {
			change()
			switch rapid.IntRange(0, 5).Draw(rt, "step") {
			case 0: // a checkpoint that fails, in the table file or after it
				image := r.state.Capture()
				_ = image.Save(&failing{rapid.IntRange(0, 8).Draw(rt, "writes")}, tables)
				image.Release()
			case 1: // a snapshot is installed
				r.elect()
			case 2: // a restart
				tables, r.state = tablefile.New(vfs.System, dir), New(frame.Default(), &r.readings, &r.verdicts)
				r.must(r.state.Load(bytes.NewReader(durable), tables))
				r.kept = r.kept[:r.state.Kept().End]
				r.state.KeepIn(&r.kept)
				r.lead()
			default:
				var checkpoint, whole bytes.Buffer
				image := r.state.Capture()
				r.must(image.Write(&whole))
				change()
				r.must(image.Save(&checkpoint, tables))
				image.Release()
				r.must(tables.Prune())
				durable, want = checkpoint.Bytes(), whole.Bytes()
			}
			loaded := New(frame.Default(), nil, nil)
			r.must(loaded.Load(bytes.NewReader(durable), tablefile.New(vfs.System, dir)))
			if !bytes.Equal(imageBytes(rt, loaded), want) {
				rt.Fatal("the checkpoint does not give the state that was saved")
			}
		}
	})
}

// twoParts returns a checkpoint whose table file has a whole copy and then changes.
func twoParts(t *testing.T) (checkpoint []byte, dir, file string) {
	r, dir := newRig(t), t.TempDir()
	tables := tablefile.New(vfs.System, dir)
	r.register(0, 1000)
	r.save(tables)
	whole := tables.Bytes()
	for eui := range uint64(100) {
		r.offer(r.heard(newMeter(eui, frame.Lean, 0), 5, 0))
	}
	checkpoint, file = r.save(tables), filepath.Join(dir, "0000000000000001")
	if info, err := os.Stat(file); err != nil || info.Size() != whole+4096 {
		t.Fatalf("100 readings should add one block to %d bytes: %v, %v", whole, info, err)
	}
	return checkpoint, dir, file
}

func TestADamagedTableFileIsCorruptAndNotAnotherVersion(t *testing.T) {
	checkpoint, dir, file := twoParts(t)
	sound, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		data, at := bytes.Clone(sound), rapid.IntRange(0, len(sound)-1).Draw(t, "at")
		if rapid.Bool().Draw(t, "from the end") {
			at = len(sound) - 1 - at
		}
		data[at] ^= rapid.ByteRange(1, 255).Draw(t, "flips")
		if rapid.Bool().Draw(t, "cut") {
			data = data[:at]
		}
		if err := os.WriteFile(file, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := New(frame.Default(), nil, nil).Load(bytes.NewReader(checkpoint), tablefile.New(vfs.System, dir)); err == nil || errors.Is(err, errors.ErrUnsupported) {
			t.Fatalf("got %v", err)
		}
	})
}

var freezeInto = flag.String("freeze", "", "write a checkpoint with changes in its table file to a new `directory`")

// goldenChanges are named for their checkpoints' versions.
var goldenChanges = []string{"testdata/v14"}

// A small cluster's table files are always whole, so test/formats has no changes in any.
func TestTheGoldenChangesLoad(t *testing.T) {
	r := newRig(t)
	if dir := *freezeInto; dir != "" {
		r.must(os.Mkdir(dir, 0o755))
		tables := tablefile.New(vfs.System, filepath.Join(dir, "tables"))
		r.register(0, 300)
		r.save(tables)
		r.register(300, 303)
		for eui := range uint64(10) {
			r.offer(r.heard(newMeter(eui, frame.Lean, 0), 1, 0))
			r.offer(r.heard(newMeter(eui, frame.Lean, 0), uint32(10*eui+2), 0))
		}
		r.save(tables)
		r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: newMeter(3, frame.Lean, 0).refs()}})
		r.execute(&commandpb.Command{Op: &commandpb.Command_Strike{Strike: &commandpb.Meters{DevEuis: []uint64{3}}}})
		r.must(os.WriteFile(filepath.Join(dir, "checkpoint"), r.save(tables), 0o644))
		r.must(os.WriteFile(filepath.Join(dir, "whole"), imageBytes(t, r.state), 0o644))
	}
	for _, dir := range goldenChanges {
		read := func(name string) []byte {
			data, err := os.ReadFile(filepath.Join(dir, name))
			r.must(err)
			return data
		}
		got, want := New(frame.Default(), nil, nil), New(frame.Default(), nil, nil)
		r.must(got.Load(bytes.NewReader(read("checkpoint")), tablefile.New(vfs.System, filepath.Join(dir, "tables"))))
		r.must(want.Read(bytes.NewReader(read("whole"))))
		if got.sessions.Live() != 302 || !bytes.Equal(imageBytes(t, got), imageBytes(t, want)) {
			t.Errorf("the checkpoint in %s does not give the state that was saved", dir)
		}
	}
}

func TestTheCheckpointsOfAnImportWriteLittleMoreThanItsKeys(t *testing.T) {
	const calls = 100 // past the last change in the width of a table, which takes a whole copy
	r, tables := newRig(t), tablefile.New(vfs.System, t.TempDir())
	var before int64
	for i, command := range importCommands(calls + 10) {
		r.leader.Execute(leader.Nobody, command)
		if r.commit(); i >= 2*calls-1 {
			r.save(tables)
			before = cmp.Or(before, tables.Bytes())
		}
	}
	if each := (tables.Bytes() - before) / (10 * importedInCall); each < 32 || each > 72 {
		t.Errorf("the table file has grown by %d bytes for each meter", each)
	}
}
