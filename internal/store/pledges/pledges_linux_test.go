package pledges

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// left returns the path of the pledges that a process has left, in groups 0 and 40.
func left(t *testing.T) string {
	dir, err := os.MkdirTemp(Dir, "marks-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	path := Path(dir, []byte{0xab}, 2)
	f, err := Open(path)
	must(t, err)
	f.Store(0, bytes.Repeat([]byte{1}, MaxPledge))
	f.Store(40, []byte("the first, and longer"))
	f.Store(40, []byte("second"))
	if _, err := Open(path); err == nil {
		t.Error("two processes have the same marks")
	}
	must(t, f.Close())
	return path
}

func TestPledgesOutliveTheProcess(t *testing.T) {
	f, err := Open(left(t))
	must(t, err)
	defer f.Close()
	if len(f.Load(0)) != MaxPledge || string(f.Load(40)) != "second" || f.Load(1) != nil || f.Load(41) != nil {
		t.Errorf("got %q, %q, %q and %q", f.Load(0), f.Load(40), f.Load(1), f.Load(41))
	}
}

func TestPledgesThatMayBeOldAreNotUsed(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"lapsed":              stamp(Lasts+time.Minute, uptime()-Lasts-time.Minute),
		"lapsed, no uptime":   stamp(Lasts+time.Minute, 0),
		"ahead, no uptime":    stamp(-Lasts-time.Minute, 0),
		"writable for others": func(path string) error { return os.Chmod(path, 0o666) },
		"a link": func(path string) error {
			must(t, os.Rename(path, path+".copy"))
			return os.Symlink(path+".copy", path)
		},
		"of another boot": func(path string) error {
			content, err := os.ReadFile(path)
			must(t, err)
			content[1]++
			return os.WriteFile(path, content, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := left(t)
			must(t, spoil(path))
			if f, err := Open(path); err == nil {
				defer f.Close()
				if f.Load(40) != nil {
					t.Error("the mark is still there")
				}
			}
		})
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte("\x06second"))
	f.Add([]byte("\x07cut"))
	f.Fuzz(func(t *testing.T, slot []byte) {
		file, err := os.CreateTemp(t.TempDir(), "")
		must(t, err)
		defer file.Close()
		_, err = file.WriteAt(slot, offset(3))
		must(t, err)
		if pledge := (&File{file: file}).Load(3); pledge != nil && !bytes.HasPrefix(slot, append([]byte{byte(len(pledge))}, pledge...)) {
			t.Fatalf("%q gave %q", slot, pledge)
		}
	})
}

// stamp sets a file's age by the time of day, and the uptime of its last renewal.
func stamp(age, renewed time.Duration) func(path string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		binary.LittleEndian.PutUint64(content[uptimeAt:], uint64(renewed))
		return errors.Join(os.WriteFile(path, content, 0), os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
}

func TestPledgesOutlastAStepOfTheTimeOfDay(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		path := left(t)
		must(t, os.Chtimes(path, time.Time{}, time.Now().Add(step)))
		f, err := Open(path)
		must(t, err)
		if f.Load(40) == nil {
			t.Errorf("a step of %v voided the mark", step)
		}
		must(t, f.Close())
	}
}
