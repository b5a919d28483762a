package station

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// lengthsFile, in the spool's directory, has the lengths of the meters' readings as a JSON array.
const lengthsFile = "lengths1"

// Learned is what the cluster has told the agent, in this run or an earlier one. The zero value is ready for Cluster.
type Learned struct {
	told   atomic.Pointer[func() frame.Lengths]
	stands atomic.Pointer[func() (api.Forwarding, bool)]
	stored atomic.Pointer[frame.Lengths]
	// Only the holder of the spool uses these.
	dir     string
	retryAt time.Time
}

// lengths is nil while none are known.
func (l *Learned) lengths() (told frame.Lengths) {
	if l == nil {
		return nil
	}
	if ask := l.told.Load(); ask != nil {
		told = (*ask)()
	}
	// A node that is behind gives fewer, and lengths are never withdrawn.
	if stored := l.stored.Load(); stored != nil && !slices.ContainsFunc(told, func(n int) bool { return !slices.Contains(*stored, n) }) {
		return *stored
	}
	return told
}

// forwarding is as client.Station.Forwarding.
func (l *Learned) forwarding() (_ api.Forwarding, fresh bool) {
	if l == nil || l.stands.Load() == nil {
		return api.Forwarding_FORWARDING_NONE, false
	}
	return (*l.stands.Load())()
}

// awaited reports whether the meters' frames may have any length, for all that the agent knows.
func (l *Learned) awaited() bool { return l != nil && l.lengths() == nil }

// load follows the opening of the spool in dir.
func (l *Learned) load(dir string) error {
	if l == nil {
		return nil
	}
	l.dir = dir
	text, err := os.ReadFile(filepath.Join(dir, lengthsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored frame.Lengths
	if json.Unmarshal(text, &stored) != nil || len(stored) == 0 || slices.ContainsFunc(stored, func(n int) bool { return frame.FormatOf(n) == nil }) {
		return fmt.Errorf("%s is damaged, and is ignored", filepath.Join(dir, lengthsFile))
	}
	l.stored.Store(&stored)
	return nil
}

// save follows load, and writes only what is new.
func (l *Learned) save(now time.Time) error {
	lengths := l.lengths()
	if lengths == nil || now.Before(l.retryAt) {
		return nil
	}
	if stored := l.stored.Load(); stored != nil && slices.Equal(*stored, lengths) {
		return nil
	}
	text, _ := json.Marshal(lengths) // which numbers cannot fail
	if err := renameio.WriteFile(filepath.Join(l.dir, lengthsFile), text, 0o600, renameio.WithTempDir(l.dir)); err != nil {
		l.retryAt = now.Add(time.Minute)
		return err
	}
	l.stored.Store(&lengths)
	return nil
}
