package vfs

import (
	"io"
	"math/bits"
)

// streamBytes is the size of a stream's reads and writes. Each costs about as
// much CPU whatever its size.
const streamBytes = 1 << 20

// Writer turns writes of any size into aligned ones.
type Writer struct {
	to  io.Writer
	buf []byte
}

// NewWriter returns a writer to a Direct file.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

func (w *Writer) Write(p []byte) (n int, err error) {
	if need := len(w.buf) + len(p); need > cap(w.buf) && cap(w.buf) < streamBytes { // most files are small
		w.buf = append(Buffer(min(max(Align, 2<<bits.Len(uint(need))), streamBytes))[:0], w.buf...)
	}
	for n < len(p) && err == nil {
		copied := copy(w.buf[len(w.buf):cap(w.buf)], p[n:])
		w.buf, n = w.buf[:len(w.buf)+copied], n+copied
		if len(w.buf) == streamBytes {
			err = w.Flush()
		}
	}
	return n, err
}

// Flush writes what is waiting, padded with zeros to a multiple of Align.
func (w *Writer) Flush() error {
	_, err := w.to.Write(append(w.buf, make([]byte, -len(w.buf)&(Align-1))...))
	w.buf = w.buf[:0]
	return err
}

// Reader turns reads of any size into aligned ones.
type Reader struct {
	from        io.Reader
	buf, unread []byte
}

// NewReader returns a reader of a Direct file.
func NewReader(from io.Reader) *Reader { return &Reader{from: from, buf: Buffer(streamBytes)} }

func (r *Reader) Read(p []byte) (int, error) {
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
func (r *Reader) SkipPadding() (ahead int) {
	r.unread = r.unread[len(r.unread)%Align:]
	return len(r.unread)
}
