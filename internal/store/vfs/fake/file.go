package fake

import (
	"io"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"fernmoor.example/reweave/internal/store/vfs"
)

type file struct {
	mount          *mount
	inode          *inode
	name           string
	mode           int
	direct, closed bool
}

func (f *file) Name() string { return f.name }

func (f *file) Close() error {
	f.mount.disk.mu.Lock()
	defer f.mount.disk.mu.Unlock()
	if f.closed {
		return &os.PathError{Op: "close", Path: f.name, Err: os.ErrClosed}
	}
	f.closed = true
	return nil
}

// check refuses a transfer that the kernel would.
func (f *file) check(wrongMode int, offset int64, buffers ...[]byte) error {
	misaligned := func(b []byte) bool {
		return len(b)%vfs.Align != 0 || uintptr(unsafe.Pointer(unsafe.SliceData(b)))%vfs.Align != 0
	}
	switch {
	case f.closed:
		return os.ErrClosed
	case f.inode.isDir():
		return syscall.EISDIR
	case f.mode == wrongMode:
		return syscall.EBADF
	case offset < 0 || f.direct && (offset%vfs.Align != 0 || slices.ContainsFunc(buffers, misaligned)):
		return syscall.EINVAL
	}
	return nil
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.mount.do(Read, f.name, len(p), func() error {
		err := f.check(os.O_WRONLY, offset, p)
		if err == nil {
			n = f.inode.now.read(p, offset)
		}
		return err
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) { return f.write([][]byte{p}, offset) }

func (f *file) WriteAllAt(buffers [][]byte, offset int64) error {
	_, err := f.write(buffers, offset)
	return err
}

func (f *file) write(buffers [][]byte, offset int64) (n int, err error) {
	total := 0
	for _, b := range buffers {
		total += len(b)
	}
	err = f.mount.attempt(Write, f.name, total, func(fault error) error {
		if err := f.check(os.O_RDONLY, offset, buffers...); err != nil {
			return err
		}
		end := offset + int64(total)
		if fault != nil {
			end = offset + int64(f.mount.disk.random.IntN(total/pageBytes+1))*pageBytes
		}
		if end > offset && !f.grow(end) && fault == nil {
			fault = syscall.ENOSPC
		}
		for _, b := range buffers {
			at := offset + int64(n)
			b = b[:max(0, min(int64(len(b)), min(end, f.inode.now.size)-at))]
			f.inode.write(b, at)
			n += len(b)
		}
		f.inode.modified = f.mount.process.Wall().Round(0) // a disk stores no monotonic reading
		return fault
	})
	return n, err
}

// grow lengthens the file as far towards size as there is room, and reports whether that is all the way.
func (f *file) grow(size int64) bool {
	c := &f.inode.now
	had := int64(len(c.pages))
	c.resize(max(c.size, min(size, (had+f.mount.room()/pageBytes)*pageBytes)))
	if !f.inode.removed {
		f.mount.tree.used += (int64(len(c.pages)) - had) * pageBytes
	}
	return c.size >= size
}

func (f *file) Reserve(size int64) error {
	return f.mount.do(Write, f.name, 0, func() error {
		err := f.check(os.O_RDONLY, 0)
		if err == nil && !f.grow(size) {
			err = syscall.ENOSPC
		}
		return err
	})
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	return f.mount.attempt(Sync, f.name, 0, func(fault error) error {
		if f.closed {
			return os.ErrClosed
		}
		f.inode.sync(fault == nil)
		return fault
	})
}
