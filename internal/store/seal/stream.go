package seal

import (
	"bytes"
	"crypto/cipher"
	"errors"
	"io"
)

// Writer writes the seal's header to w, and returns a writer that encrypts what follows. It holds nothing back.
func (s *Seal) Writer(w io.Writer) (io.Writer, error) {
	if s == nil {
		return w, nil
	}
	_, err := w.Write(s.Header())
	return &writer{to: w, stream: s.streamAt(0)}, err
}

// writer is cipher.StreamWriter without an allocation for each write.
type writer struct {
	to      io.Writer
	stream  cipher.Stream
	scratch [32 << 10]byte
}

func (w *writer) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		part := w.scratch[:min(len(w.scratch), len(p)-n)]
		w.stream.XORKeyStream(part, p[n:][:len(part)])
		var written int
		written, err = w.to.Write(part)
		n += written
	}
	return n, err
}

// Reader returns the bytes that were given to a Writer, whether or not its seal was nil, and the id
// of the key. Beyond its first eight bytes, it takes no more from r than is asked of it.
func (k *Keyring) Reader(r io.Reader) (io.Reader, KeyID, error) {
	var header [HeaderSize]byte
	n, err := io.ReadFull(r, header[:idAt])
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, 0, err
	}
	if n < idAt || string(header[:len(magic)]) != magic {
		return io.MultiReader(bytes.NewReader(header[:n]), r), 0, nil
	}
	if _, err := io.ReadFull(r, header[idAt:]); err != nil {
		return nil, 0, errors.Join(ErrDamaged, err)
	}
	s, err := k.Open(header)
	if err != nil {
		return nil, 0, err
	}
	return cipher.StreamReader{S: s.streamAt(0), R: r}, s.KeyID(), nil
}

// ReaderAt decrypts what XORAt encrypted at the same offsets of a file.
func (s *Seal) ReaderAt(file io.ReaderAt) io.ReaderAt {
	if s == nil {
		return file
	}
	return readerAt{file, s}
}

type readerAt struct {
	file io.ReaderAt
	seal *Seal
}

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	r.seal.XORAt(p[:n], offset)
	return n, err
}
