package commands_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/tail"
)

func TestTailStopsAtItsLastLineThoughItsPipesReaderHasPaused(t *testing.T) {
	s := newSite(t)
	const readings = 12000
	s.fillFeed(s.register(1)[0], readings)
	options := tail.Options{CursorsFile: filepath.Join(t.TempDir(), "place")}
	reader, writer, err := os.Pipe()
	s.check(err)
	defer reader.Close()
	running, stop := context.WithCancel(s.ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- tail.Run(running, s.admin, writer, options) }()
	await.Until(s, "the pipe to be full", func() bool {
		room, err := unix.Poll([]unix.PollFd{{Fd: int32(writer.Fd()), Events: unix.POLLOUT}}, 0)
		return err == nil && room == 0
	})
	stop()
	await.Until(s, "tail to end", func() bool { return len(ended) > 0 })
	if err := <-ended; fmt.Sprint(err) != "interrupted, so the output may be incomplete" {
		t.Errorf("a run that has printed only a part ended with %v", err)
	}
	s.check(writer.Close())

	printed := bytes.NewBuffer(must(io.ReadAll(reader)))
	s.check(tail.Run(s.ctx, s.admin, printed, options))
	if got, want := printed.String(), s.run("tail --no-follow"); got != want {
		t.Errorf("the two runs printed %d bytes, and one prints %d", len(got), len(want))
	}
}
