package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// A disk that takes no writes soon counts as slow too, since its log waits.
func TestAFailedWriteIsRepeatedThoughTheDiskTurnsSlowAndNoRecordFollows(t *testing.T) {
	simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
		t, d, slow := seeded(1), fake.New(1), false
		f := packedOn(d, p)
		f.Gate = vfs.NewGate(p, func() bool { return slow })
		d.Fault = func(op fake.Op, _ string) error {
			if op == fake.Write {
				return syscall.ENOSPC
			}
			return nil
		}
		for f.sealed < f.writeBlocks() {
			fill(f, 1)
		}
		for _, slow = range []bool{false, true} {
			loop.Sleep(context.Background(), p, time.Second)
			if !errors.Is(f.Err(), syscall.ENOSPC) {
				t.Fatalf("on a full disk, the feed reports %v", f.Err())
			}
		}
		d.Fault, slow = nil, false
		loop.Sleep(context.Background(), p, time.Second)
		if f.Err() != nil || f.written < f.sealed {
			t.Fatalf("the disk has room again, but %d of %d blocks are written, and the feed reports %v", f.written, f.sealed, f.Err())
		}
		expect(t, f, 0, f.End())
	})
}
