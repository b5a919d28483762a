package vfs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

// Insist repeats a step while the system withholds a sound file, and ends the process if that lasts.
// It is for a step that all replicas take at once, and that none could make up for later.
func Insist(p loop.Process, step func() error) error {
	const tries, pause = 500, 20 * time.Millisecond
	for try := 1; ; try++ {
		err := step()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && !errors.Is(err, syscall.ENOMEM) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		if try == tries {
			panic(fmt.Errorf("a file that is needed cannot be opened: %w", err))
		}
		loop.Sleep(context.Background(), p, pause)
	}
}
