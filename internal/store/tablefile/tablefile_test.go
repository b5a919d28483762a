package tablefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const dir, checkpointPath = "/tables/0", "/checkpoint"

var le = binary.LittleEndian

// store saves a state of bytes that only grows, as a shard saves its tables.
type store struct {
	*File
	files vfs.FS
	state []byte
	saved int // how much of it the table file has
}

func open(disk *fake.Disk) (*store, error) {
	files := disk.Mount(loop.System)
	s := &store{File: New(files, dir), files: files}
	checkpoint, err := vfs.ReadFile(files, checkpointPath)
	if errors.Is(err, fs.ErrNotExist) {
		return s, s.Reset()
	}
	var extent Extent
	if _, err := binary.Decode(checkpoint, le, &extent); err != nil {
		return nil, err
	}
	err = s.Read(extent, func(r io.Reader) error {
		var size uint32
		if err := binary.Read(r, le, &size); err != nil {
			return err
		}
		part, err := io.ReadAll(io.LimitReader(r, int64(size)))
		s.state = append(s.state, part...)
		return err
	})
	s.saved = len(s.state)
	return s, errors.Join(err, vfs.Sync(files, "/"))
}

func (s *store) checkpoint(whole bool) error {
	write, part := s.Append, s.state[s.saved:]
	if whole || s.Bytes() == 0 {
		write, part = s.Begin, s.state
	}
	extent, err := write(func(w io.Writer) error {
		_, err := w.Write(append(le.AppendUint32(nil, uint32(len(part))), part...))
		return err
	})
	if err != nil {
		return err
	}
	s.saved = len(s.state)
	if err := vfs.Replace(s.files, checkpointPath, 0, func(w io.Writer) error { return binary.Write(w, le, extent) }); err != nil {
		return err
	}
	return s.Prune()
}

func TestACrashOrAFullDiskLeavesTheLastCheckpointOrALaterOne(t *testing.T) {
	crashes := 0
	for seed := range uint64(100) {
		disk, random := fake.New(seed), rand.New(rand.NewPCG(seed, 0))
		s, err := open(disk)
		possible := [][]byte{nil} // the last that was durable, and those tried since
		for range 20 {
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for range 1 + random.IntN(1000) {
				s.state = le.AppendUint64(s.state, random.Uint64())
			}
			left, ended := random.IntN(40), false
			end := []func(){disk.Crash, disk.Crash, disk.Kill, nil}[random.IntN(4)]
			disk.Fault = func(op fake.Op, _ string) error {
				left--
				if left == 0 && end != nil {
					end()
					ended = true
				}
				if left <= 0 && end == nil && op == fake.Write {
					return syscall.ENOSPC
				}
				return nil
			}
			if s.checkpoint(random.IntN(3) == 0) == nil && !ended {
				possible = nil
			}
			possible, disk.Fault = append(possible, slices.Clone(s.state)), nil
			if !ended && random.IntN(4) > 0 {
				continue
			}
			if !ended || random.IntN(2) == 0 {
				disk.Crash()
			}
			crashes++
			s, err = open(disk)
			if err == nil && !slices.ContainsFunc(possible, func(state []byte) bool { return bytes.Equal(state, s.state) }) {
				t.Fatalf("seed %d: %d bytes came back, which are no state since the last checkpoint", seed, len(s.state))
			} else if err == nil {
				possible = [][]byte{slices.Clone(s.state)}
			}
		}
	}
	if crashes < 500 {
		t.Errorf("only %d crashes", crashes)
	}
}

// FuzzRead gives a file the extent of all its bytes, or one that is a little off.
func FuzzRead(f *testing.F) {
	f.Add([]byte("a part"), uint8(2), int16(0), uint32(0))
	f.Add([]byte("a part"), uint8(1), int16(-1), uint32(1))
	f.Fuzz(func(t *testing.T, start []byte, pages uint8, longer int16, otherBits uint32) {
		files, content := fake.New(1).Mount(loop.System), make([]byte, int(pages%4)*vfs.Align)
		copy(content, start)
		l := New(files, dir)
		if err := errors.Join(vfs.MakeDir(files, dir), vfs.WriteFile(files, l.path(1), content)); err != nil {
			t.Fatal(err)
		}
		extent := Extent{1, int64(len(content)) + int64(longer), crc32.Checksum(content, castagnoli) ^ otherBits}
		err := l.Read(extent, func(r io.Reader) error {
			var size uint16
			if err := binary.Read(r, le, &size); err != nil {
				return err
			}
			_, err := io.CopyN(io.Discard, r, int64(size))
			return err
		})
		if err == nil && (extent.Bytes < 0 || extent.Bytes > int64(len(content)) || extent.CRC != crc32.Checksum(content[:extent.Bytes], castagnoli)) {
			t.Fatalf("a file of %d bytes passed for %+v", len(content), extent)
		}
	})
}

func TestScrubFindsRotAnywhereAndNothingElse(t *testing.T) {
	for seed := range uint64(20) {
		disk, random := fake.New(seed), rand.New(rand.NewPCG(seed, 0))
		s, err := open(disk)
		for range 12 { // the file grows, and is replaced, in the middle of a pass
			s.state = append(s.state, bytes.Repeat([]byte{byte(seed), 1}, random.IntN(scrubBytes/4))...)
			err = errors.Join(err, s.checkpoint(random.IntN(4) == 0), s.Scrub())
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		disk.Rot(dir)
		for range 2 * (s.Bytes()/scrubBytes + 1) {
			err = s.Scrub()
		}
		if !errors.Is(err, ErrCorrupt) || s.Limit(s.Bytes()) != 0 {
			t.Fatalf("seed %d: two passes over a rotten file gave %v", seed, err)
		}
		if err := errors.Join(s.checkpoint(true), s.Scrub()); err != nil || s.Limit(s.Bytes()) == 0 {
			t.Fatalf("seed %d: a whole copy gave %v", seed, err)
		}
	}
}

func TestScrubBlamesNoChecksumForAMissingFile(t *testing.T) {
	s, err := open(fake.New(1))
	if err := errors.Join(err, s.checkpoint(true), s.files.RemoveAll(dir)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := s.Scrub(); !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) || s.Limit(s.Bytes()) != 0 {
			t.Fatalf("it gave %v, and a limit of %d", err, s.Limit(s.Bytes()))
		}
	}
}
