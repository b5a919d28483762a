package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// hasty is the real process, but for waits of hours, which it cuts short.
type hasty struct{ loop.Process }

func (h hasty) Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool {
	if timeout > time.Hour && timeout != loop.Forever {
		timeout = 300 * time.Millisecond
	}
	return h.Process.Wait(ctx, c, timeout)
}

func TestAQuietLogDoesNotKeepItsEntriesForGood(t *testing.T) { testRenewal(t, hasty{loop.System}) }

// returning is a process that starts hours after the last one, and will not live for another hour.
type returning struct{ loop.Process }

func (r returning) Wall() time.Time { return r.Process.Wall().Add(3 * time.Hour) }

func (r returning) Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool {
	if timeout == time.Minute {
		timeout = 300 * time.Millisecond
	}
	return r.Process.Wait(ctx, c, timeout)
}

func TestRestartsDoNotPutOffTheRenewalOfTheLog(t *testing.T) { testRenewal(t, returning{loop.System}) }

func testRenewal(t *testing.T, restarted loop.Process) {
	t.Parallel()
	c := newCluster(t, 2, 64<<20, 1, 2, 3)
	const marker = 0x7265_7765_6176_6521
	c.next = marker - 1
	c.write(3, 100)
	c.check(1, 2, 3)
	inLog := func() bool {
		paths, _ := filepath.Glob(c.path(1, "log", "*")) // the pattern is sound
		for _, path := range paths {
			// A file may go meanwhile.
			if data, _ := os.ReadFile(path); bytes.Contains(data, binary.LittleEndian.AppendUint64(nil, c.acked[0][0])) {
				return true
			}
		}
		return false
	}
	if !inLog() {
		t.Fatal("the test cannot find an entry in the log")
	}
	c.stop(1)
	c.process = restarted
	c.start(1)
	c.await("the entry has left the log", func() bool { return !inLog() })
	c.write(3, 100)
	c.stop(1)
	c.start(1)
	c.check(1, 2, 3)
}
