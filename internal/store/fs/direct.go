package fs

import (
	"io"
	"unsafe"
)

// Align divides the address, length and file offset of every direct read and write.
//
// Data that is written once and seldom read gains nothing from the page cache, and
// pays for a fresh page, a copy and a later write-back: a quarter of a busy
// node's CPU on virtual machines. A direct write still needs a sync to be durable.
const Align = 4096

// Buffer returns an aligned buffer of the given size.
func Buffer(size int) []byte {
	// Go aligns the sizes that matter here already.
	if buf := make([]byte, size); misalignment(buf) == 0 {
		return buf
	}
	buf := make([]byte, size+Align)
	skip := (Align - misalignment(buf)) % Align
	return buf[skip : skip+size : skip+size]
}

func misalignment(buf []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buf))) % Align)
}

// streamBytes is the size of a stream's reads and writes. Each costs about as
// much CPU whatever its size.
const streamBytes = 1 << 20

// AlignedWriter turns writes of any size into aligned ones.
type AlignedWriter struct {
	to  io.Writer
	buf []byte
}

// NewAlignedWriter returns a writer to a file from OpenDirect.
func NewAlignedWriter(to io.Writer) *AlignedWriter {
	return &AlignedWriter{to, Buffer(streamBytes)[:0]}
}

func (w *AlignedWriter) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		copied := copy(w.buf[len(w.buf):streamBytes], p[n:])
		if w.buf, n = w.buf[:len(w.buf)+copied], n+copied; len(w.buf) == streamBytes {
			err = w.Flush()
		}
	}
	return n, err
}

// Flush writes what is waiting, padded with zeros to a multiple of Align.
func (w *AlignedWriter) Flush() error {
	_, err := w.to.Write(append(w.buf, make([]byte, -len(w.buf)&(Align-1))...))
	w.buf = w.buf[:0]
	return err
}

// AlignedReader turns reads of any size into aligned ones.
type AlignedReader struct {
	from        io.Reader
	buf, unread []byte
}

// NewAlignedReader returns a reader of a file from OpenDirect.
func NewAlignedReader(from io.Reader) *AlignedReader {
	return &AlignedReader{from: from, buf: Buffer(streamBytes)}
}

func (r *AlignedReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		n, err := r.from.Read(r.buf)
		if n == 0 {
			return 0, err
		}
		r.unread = r.buf[:n]
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// SkipPadding passes over what a Flush added, and returns how many bytes after
// that have been read from the file already.
func (r *AlignedReader) SkipPadding() (ahead int) {
	r.unread = r.unread[len(r.unread)%Align:]
	return len(r.unread)
}
