package tail

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A write waits so many naps for the file's lock.
const lockNap, lockNaps = time.Millisecond, 2000

// Output takes lines that will not be printed again. If they go to a regular
// file, it sees that they are whole, and can make them outlast a power cut.
type Output struct {
	out  io.Writer
	file file   // nil unless out is a regular one
	path string // the file's, if the system tells it
	// readable is the file opened anew, since a shell opens it only for writing. It is nil, and so fails each read, where the system refuses that.
	readable *os.File

	writes     atomic.Uint64 // that have ended
	lockIsKept atomic.Bool   // by another program

	syncing  sync.Mutex
	unsynced uint64 // the least count of writes that no sync has covered
	failed   error  // a later sync would succeed without the lines that this one lost
}

// file is an *os.File.
type file interface {
	io.WriteSeeker
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
	Fd() uintptr
}

// NewOutput ends a line that a crash has torn.
func NewOutput(out io.Writer) (*Output, error) {
	o := &Output{out: out}
	if f, is := out.(file); is {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			o.path, _ = os.Readlink(fmt.Sprint("/dev/fd/", f.Fd()))
			o.readable, _ = os.Open(fmt.Sprint("/dev/fd/", f.Fd()))
			o.file = f
			_ = dropCached(o.readable, max(0, info.Size()-1)) // a last line that a failed sync has lost counts as torn
			_, err := o.Write(nil)
			return o, err
		}
	}
	return o, nil
}

func (o *Output) endsMidLine(size int64) bool {
	var last [1]byte
	// A last byte that the disk has lost may be anything later.
	if _, err := o.readable.ReadAt(last[:], size-1); err != nil && !errors.Is(err, syscall.EIO) || last[0] == '\n' {
		return false
	}
	time.Sleep(100 * time.Millisecond) // in case another program is in the middle of a write
	info, err := o.file.Stat()
	return err == nil && info.Size() == size
}

// Write begins on a line of its own, since a share that appends to the same file may be killed in the middle of one.
func (o *Output) Write(lines []byte) (int, error) {
	if o.file == nil {
		return o.out.Write(lines)
	}
	if o.lock() {
		defer syscall.Flock(int(o.readable.Fd()), syscall.LOCK_UN) //nolint:errcheck // it was locked
	}
	info, err := o.file.Stat()
	if err == nil && o.endsMidLine(info.Size()) {
		_, err = o.append([]byte{'\n'})
	}
	if err != nil || len(lines) == 0 {
		return 0, err
	}
	return o.append(lines)
}

// lock has shares take turns, where the system has a lock for the file. One that is held for long may never be
// released, as by the flock command that has started this one. So it is not waited for again until it has been free.
func (o *Output) lock() bool {
	for naps := lockNaps; ; naps-- {
		if err := syscall.Flock(int(o.readable.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			o.lockIsKept.Store(false)
			return err == nil
		}
		if naps == 0 || o.lockIsKept.Load() {
			o.lockIsKept.Store(true)
			return false
		}
		time.Sleep(lockNap)
	}
}

// append takes back a batch that only partly fits, since it will be printed again. It leaves a file that another process has written to meanwhile.
func (o *Output) append(lines []byte) (int, error) {
	before, err := o.file.Stat()
	if err != nil {
		return 0, err
	}
	n, err := o.file.Write(lines)
	o.writes.Add(1)
	if err == nil || n == 0 {
		return n, err
	}
	if after, unknown := o.file.Stat(); unknown != nil || after.Size() != before.Size()+int64(n) || o.file.Truncate(before.Size()) != nil {
		return n, err
	}
	_, seekErr := o.file.Seek(before.Size(), io.SeekStart)
	return 0, errors.Join(err, seekErr)
}

// Sync must succeed before lines are counted as printed, in a cursors file or in the cluster.
// Callers that wait side by side share one sync, and writing goes on meanwhile.
func (o *Output) Sync() error {
	writes := o.writes.Load()
	o.syncing.Lock()
	defer o.syncing.Unlock()
	if o.file != nil && o.failed == nil && writes >= o.unsynced {
		o.unsynced = o.writes.Load() + 1
		o.failed = syncFile(o.file)
	}
	return o.failed
}

// syncFile lets a file system go without syncs.
func syncFile(f file) error {
	if err := f.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// trail returns where the next line will go.
func (o *Output) trail() trail {
	if o.path != "" {
		if info, err := o.file.Stat(); err == nil {
			return trail{o.path, inodeOf(info), info.Size(), headOf(o.readable)}
		}
	}
	return trail{}
}
