package feed

import (
	"bytes"
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAStartNoticesEitherFileOfASegmentMissing(t *testing.T) {
	t.Parallel()
	grow := func(f *Feed, blocks uint64) {
		for end := f.Have() + blocks; f.Have() < end; {
			fill(f, 1)
		}
	}
	kept := func(d *fake.Disk, p loop.Process) *Feed {
		return New("/0/kept", Options{FS: d.Mount(p), SegmentBlocks: 8, Packing: Unpadded{}})
	}
	for name, c := range map[string]struct {
		open  func(*fake.Disk, loop.Process) *Feed
		write func(*Feed)
	}{
		"packs follow plain blocks, in old segments too": {kept, func(f *Feed) {
			for range 20 {
				grow(f, f.files.packBlocks())
				f.EndSegment()
			}
		}},
		"plain blocks follow packs": {packedOn, func(f *Feed) { grow(f, f.SegmentBlocks+2*f.files.packBlocks()+1) }},
	} {
		t.Run(name, func(t *testing.T) {
			disk := fake.New(1)
			f := c.open(disk, loop.System)
			c.write(f)
			saved := checkpoint(t, f)
			f.Close()
			startsDamaged := func() bool {
				restarted := c.open(disk, loop.System)
				defer restarted.Close()
				must(t, restarted.Load(bytes.NewReader(saved)))
				return restarted.Damaged() || restarted.start == startUnasked // a lost first segment looks trimmed, so the others are asked
			}
			names, err := f.FS.List(f.files.dir)
			must(t, err)
			if starts, _ := f.files.starts(); len(starts) == len(names) {
				t.Fatalf("no segment has two files: %v", names)
			}
			for _, name := range names {
				path := filepath.Join(f.files.dir, name)
				must(t, f.FS.Rename(path, path+".away"))
				if !startsDamaged() {
					t.Errorf("%s is not missed", name)
				}
				must(t, f.FS.Rename(path+".away", path))
			}
			if startsDamaged() {
				t.Error("it is damaged with all its files")
			}
		})
	}
}

func TestAFailedReadOfAPlainBlockIsNotBlamedOnThePacks(t *testing.T) {
	t.Parallel()
	disk := fake.New(1)
	f := packedOn(disk, loop.System)
	defer f.Close()
	var blocks []block
	for range f.files.packBlocks() + 1 {
		blocks = append(blocks, openBlock(vfs.Buffer(blockBytes)[:0], 0).seal())
	}
	last := f.files.packBlocks()
	must(t, f.files.writeBlocks(0, blocks))
	must(t, f.files.writePacks(0, blocks[:last]))
	disk.Fault = func(op fake.Op, path string) error {
		if op == fake.Read && path == f.files.path(0) {
			return syscall.EIO
		}
		return nil
	}
	must(t, f.files.read(0, new(window))) // which the pack has too
	if err := f.files.read(last, new(window)); !errors.Is(err, syscall.EIO) || !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v, and not the disk's error as damage", err)
	}
}
