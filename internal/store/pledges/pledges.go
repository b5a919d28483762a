// Package pledges keeps a few bytes for each group in the machine's memory, where they
// outlive the process. No backup of the data directory holds them, so they can show
// that it was not put back to an earlier state.
//
// They are in a file of shared memory, in slots of 256 bytes:
//
//	slot 0      | version (1) | the kernel's id of this boot | from byte 128, the machine's uptime at the last renewal, in ns (8) |
//	slot 1 + N  | length (1) | group N's pledge |
//
// A slot lies within one page, so a killed process has written all of it or none.
package pledges

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

const (
	// Dir is where Linux has shared memory.
	Dir = "/dev/shm"
	// MaxPledge is the size of the largest pledge.
	MaxPledge = slotBytes - 1
	// Lasts is how long pledges hold without a process. It bounds the files that removed nodes
	// leave, and how long a release that knows nothing of pledges may have run meanwhile.
	Lasts = timing.PledgesLast

	version   = 1
	slotBytes = 256
	uptimeAt  = 128
	pattern   = "reweave-%s.marks"
)

// File is one node's pledges. It is safe for concurrent use.
type File struct {
	file   *os.File
	closed chan struct{}

	mu     sync.RWMutex
	failed bool
}

// Path returns the name of a node's file.
func Path(dir string, cluster []byte, node uint32) string {
	return filepath.Join(dir, fmt.Sprintf(pattern, fmt.Sprintf("%x-%d", cluster, node)))
}

// Open takes the pledges at path, or begins with none if they are of another boot or too old.
func Open(path string) (*File, error) {
	sweep(filepath.Dir(path))
	file, boot, err := openInMemory(path)
	if err != nil {
		return nil, err
	}
	head := append([]byte{version}, boot...)
	found := make([]byte, len(head))
	_, err = file.ReadAt(found, 0)
	if err != nil || !bytes.Equal(found, head) {
		err = file.Truncate(0)
		if err == nil {
			_, err = file.WriteAt(head, 0)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{file: file, closed: make(chan struct{})}
	f.stamp()
	go f.renew()
	return f, nil
}

// sweep deletes the pledges that have lapsed, of any node. Those of other users are out of its reach.
func sweep(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, fmt.Sprintf(pattern, "*"))) // the pattern is valid
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()).Abs() > Lasts && (!info.Mode().IsRegular() || !renewedLately(path)) {
			_ = os.Remove(path)
		}
	}
}

// renewedLately goes by the machine's uptime, which a step of the time of day leaves alone. A pledge of release 0.4 lacks it.
func renewedLately(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	var renewed time.Duration
	err = binary.Read(io.NewSectionReader(file, uptimeAt, 8), binary.LittleEndian, &renewed)
	return err == nil && renewed != 0 && (uptime()-renewed).Abs() <= Lasts
}

// uptime is 0 where it is not known.
func uptime() time.Duration {
	var seconds float64
	text, _ := os.ReadFile("/proc/uptime")
	_, _ = fmt.Sscan(string(text), &seconds)
	return time.Duration(seconds * float64(time.Second))
}

// renew keeps an idle node's pledges from lapsing.
func (f *File) renew() {
	for {
		select {
		case <-f.closed:
			return
		case <-time.After(Lasts / 20):
			f.stamp()
		}
	}
}

func (f *File) stamp() { f.write(binary.LittleEndian.AppendUint64(nil, uint64(uptime())), uptimeAt) }

// Load returns a group's pledge, or nil.
func (f *File) Load(group uint32) []byte {
	slot := make([]byte, slotBytes)
	n, err := f.file.ReadAt(slot, offset(group))
	if err != nil && !errors.Is(err, io.EOF) || n <= int(slot[0]) || slot[0] == 0 {
		return nil
	}
	return slot[1:][:slot[0]]
}

// Store replaces a group's pledge, of at most MaxPledge bytes. If it cannot, all pledges are lost.
func (f *File) Store(group uint32, pledge []byte) {
	slot := [slotBytes]byte{byte(len(pledge))}
	f.write(slot[:1+copy(slot[1:], pledge)], offset(group))
}

func offset(group uint32) int64 { return (1 + int64(group)) * slotBytes }

func (f *File) write(b []byte, at int64) {
	var err error
	f.mu.RLock()
	if !f.failed {
		_, err = f.file.WriteAt(b, at)
	}
	f.mu.RUnlock()
	if err == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failed = true
	if err := f.file.Truncate(0); err != nil {
		// An outdated pledge would vouch for an outdated disk. Up to now it is true.
		panic(fmt.Errorf("cannot renew or destroy the marks in %s: %w", f.file.Name(), err))
	}
}

// Close leaves the pledges for the next process. Store must not be called afterwards.
func (f *File) Close() error {
	close(f.closed)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failed = true
	return f.file.Close()
}
