package replica

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// readState returns the body of a checkpoint, or nil if there is none.
func readState(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path, vfs.Direct|os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	r := &frameReader{r: vfs.NewReader(vfs.Contents(file))}
	if _, err := r.point(); err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestACrashOrAFullDiskLeavesTheOldCheckpointOrTheNew(t *testing.T) {
	const path = "/checkpoint"
	point, _ := consensus.Seed([]NodeID{1}, 1, 1)
	outcomes := map[bool]int{} // by whether the new one survived an interruption
	for seed := range uint64(30) {
		disk, random := fake.New(seed), rand.New(rand.NewPCG(seed, 0))
		var durable []byte
		for round := range 20 {
			body := bytes.Repeat([]byte{byte(round), 1, 2}, 1+random.IntN([]int{100, 100, 10_000, 500_000}[random.IntN(4)]))
			left, crashed, full := 1+random.IntN(8), false, random.IntN(4) == 0
			disk.Fault = func(op fake.Op, _ string) error {
				left--
				if left == 0 && !full {
					disk.Crash()
					crashed = true
				}
				if left <= 0 && full && op == fake.Write {
					return syscall.ENOSPC
				}
				return nil
			}
			_, failure := writeState(t.Context(), disk.Mount(loop.System), path, nil, point, func(w io.Writer) error {
				_, err := w.Write(body)
				return err
			})
			if failure != nil && slices.ContainsFunc(disk.Files("/"), func(name string) bool { return name != path }) {
				t.Fatalf("seed %d: a checkpoint that failed has left %v", seed, disk.Files("/"))
			}
			disk.Fault = nil
			disk.Crash()
			got, err := readState(disk.Mount(loop.System), path)
			isNew, isOld := bytes.Equal(got, body), bytes.Equal(got, durable)
			if finished := !crashed && failure == nil; err != nil || !isNew && (finished || !isOld) {
				t.Fatalf("seed %d, round %d: %d bytes came back: %v", seed, round, len(got), err)
			}
			durable = got
			if crashed {
				outcomes[isNew]++
			}
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("the crashes came at too few moments: %v", outcomes)
	}
}
