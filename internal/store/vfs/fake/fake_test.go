package fake

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/store/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func put(files vfs.FS, path string, flag int, data []byte, offset int64) error {
	f, err := files.Open(path, os.O_WRONLY|flag)
	if err != nil {
		return err
	}
	return errors.Join(f.WriteAllAt([][]byte{data[:len(data)/2], data[len(data)/2:]}, offset), f.Close())
}

// step does one random thing, and describes its result.
func step(files vfs.FS, root string, random *rand.Rand) string {
	dir := root + []string{"/a", "/b"}[random.IntN(2)]
	name := func() string { return dir + []string{"/x", "/y", "/z"}[random.IntN(3)] }
	var result any
	var err error
	switch path := name(); random.IntN(9) {
	case 0:
		err = files.Mkdir(dir)
	case 1:
		err = files.RemoveAll([]string{dir, path, path}[random.IntN(3)])
	case 2:
		err = files.Rename(path, name())
	case 3:
		names, failure := files.List(dir)
		result, err = fmt.Sprint(names), failure
	case 4:
		info, failure := files.Stat(path)
		result, err = info.Size, failure
	case 5:
		data, failure := vfs.ReadFile(files, path)
		result, err = crc32.ChecksumIEEE(data), failure
	default:
		flag := []int{0, os.O_CREATE, os.O_CREATE | os.O_EXCL, os.O_CREATE | os.O_TRUNC}[random.IntN(4)]
		err = put(files, path, flag, bytes.Repeat([]byte{byte(random.IntN(4))}, 1+random.IntN(9000)), random.Int64N(9000))
	}
	return fmt.Sprint(result, err == nil, errors.Is(err, os.ErrNotExist), errors.Is(err, os.ErrExist))
}

func TestItAnswersAsTheRealOneDoes(t *testing.T) {
	d, root := New(1), t.TempDir()
	a, b := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
	for i := range 3000 {
		if i%100 == 0 {
			if used := d.Used(); used != d.tree.root.bytes() {
				t.Fatalf("it counts %d bytes as used, and has %d", used, d.tree.root.bytes())
			}
			d.Kill()
		}
		if got, want := step(d.Mount(loop.System), "", a), step(vfs.System, root, b); got != want {
			t.Fatalf("step %d gave %s, want %s", i, got, want)
		}
	}
}

func TestACrashKeepsWhatWasSyncedAndAnyOfTheRest(t *testing.T) {
	old, fresh := bytes.Repeat([]byte{1}, 2*sectorBytes), bytes.Repeat([]byte{2}, 2*sectorBytes)
	seen := map[string]bool{}
	for seed := range uint64(500) {
		d := New(seed)
		files := d.Mount(loop.System)
		must(t, errors.Join(vfs.WriteFile(files, "/synced", old), put(files, "/synced", 0, fresh, 0), put(files, "/new", os.O_CREATE, fresh, 0)))
		d.Kill() // syncs nothing
		d.Crash()
		must(t, files.RemoveAll("/synced")) // reaches only the dead process's copy
		data, err := vfs.ReadFile(d.Mount(loop.System), "/synced")
		must(t, err)
		if len(data) != len(old) || bytes.IndexByte(data, 0) >= 0 {
			t.Fatalf("synced bytes became %x", data)
		}
		seen[fmt.Sprint(data[0], data[sectorBytes], d.Files("/"))] = true
	}
	if len(seen) != 8 {
		t.Errorf("two sectors and a name should be lost in every combination, but there were only %v", seen)
	}
}

func TestReplaceIsAllOrNothingWhereverPowerIsLost(t *testing.T) {
	old, fresh := bytes.Repeat([]byte{1}, 5000), bytes.Repeat([]byte{2}, 9000)
	for seed := range uint64(50) {
		d := New(seed)
		must(t, vfs.WriteFile(d.Mount(loop.System), "/f", old))
		var images []Image
		d.Fault = func(Op, string) error { images = append(images, d.Copy()); return nil }
		must(t, vfs.WriteFile(d.Mount(loop.System), "/f", fresh))
		d.Fault = nil
		for i, image := range append(images, d.Copy()) {
			d.Restore(image)
			got, err := vfs.ReadFile(d.Mount(loop.System), "/f")
			if !bytes.Equal(got, fresh) && (i == len(images) || !bytes.Equal(got, old)) {
				t.Fatalf("seed %d, before operation %d: %d bytes, %v", seed, i, len(got), err)
			}
		}
	}
}

func TestItFillsRotsAndIsSlow(t *testing.T) {
	world, d, data := virtual.NewWorld(1), New(1), bytes.Repeat([]byte{7}, 3*pageBytes)
	p := world.NewProcess()
	files := d.Mount(p)
	d.Capacity, d.Taken = 6*pageBytes, pageBytes
	must(t, vfs.WriteFile(files, "/a", data))
	if err := vfs.WriteFile(files, "/b", data); !errors.Is(err, syscall.ENOSPC) || d.Used() != int64(len(data)) {
		t.Errorf("a file too many gave %v, and left %d bytes used", err, d.Used())
	}
	if err := put(files, "/a", vfs.Direct, data[:100], 0); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a misaligned direct write gave %v", err)
	}
	sound := d.Copy()
	path := d.Rot("/")
	if got, err := vfs.ReadFile(files, path); err != nil || bytes.Count(got, data[:1]) != len(data)-1 {
		t.Errorf("rot did not change one byte: %v", err)
	}
	d.Restore(sound)
	d.Delay = func(op Op, _ int) time.Duration { return map[Op]time.Duration{Sync: time.Second}[op] }
	files = d.Mount(p)
	var got []byte
	p.Go(func() {
		_ = vfs.Sync(files, "/a") // the read meets any error too
		got, _ = vfs.ReadFile(files, "/a")
	})
	if !world.Run(time.Hour, func() bool { return slices.Equal(got, data) }) || world.Now() != time.Second {
		t.Errorf("a sync and a read of the restored file took %v", world.Now())
	}
}
