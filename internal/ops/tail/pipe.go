package tail

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Linux takes a write of pipeChunk whole and at once, if the pipe has any room.
	pipeChunk = 4096
	// A run that has been told to stop gives up on a reader that takes nothing for so long.
	pausedAfter = 2 * time.Second
)

// pipe never blocks in a write, which no signal would end.
type pipe struct {
	file    *os.File
	stopped <-chan struct{}
}

// interruptible returns out itself, unless that is a pipe or a socket.
func interruptible(ctx context.Context, out io.Writer) io.Writer {
	if f, is := out.(*os.File); is {
		if info, err := f.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			return pipe{f, ctx.Done()}
		}
	}
	return out
}

// pausedError ends a batch before the record at an offset.
type pausedError struct{ Offset uint64 }

func (*pausedError) Error() string { return "the output's reader has paused" }

// Write takes lines of records, and stops only between two, unless one is longer than pipeChunk.
func (p pipe) Write(lines []byte) (written int, _ error) {
	for written < len(lines) {
		if !p.awaitRoom() {
			var paused pausedError
			if err := json.NewDecoder(bytes.NewReader(lines[bytes.LastIndexByte(lines[:written], '\n')+1:])).Decode(&paused); err != nil {
				return written, err
			}
			return written, &paused
		}
		chunk := lines[written:min(len(lines), written+pipeChunk)]
		if end := bytes.LastIndexByte(chunk, '\n'); end >= 0 {
			chunk = chunk[:end+1]
		}
		n, err := p.file.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// awaitRoom leaves any fault to the write.
func (p pipe) awaitRoom() bool {
	const lookEveryMs = 100
	for began := time.Now(); ; {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(p.file.Fd()), Events: unix.POLLOUT}}, lookEveryMs); ready > 0 || err != nil && err != unix.EINTR { //nolint:errorlint // it is a bare errno
			return true
		}
		select {
		case <-p.stopped:
			if time.Since(began) >= pausedAfter {
				return false
			}
		default:
			began = time.Now()
		}
	}
}
