package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// Checkpoints and snapshots are streams of frames (little-endian):
//
//	| length 4 | CRC 4 | payload |
//
// Each CRC continues from the one before. The first frame is a consensus.Point,
// which carries the format version, and an empty frame ends the machine's bytes.
// A frame is checked before any of it is passed on, so a machine never reads damage.
const (
	framePrefix = 8
	maxFrame    = 256 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the data fails its checksum")
)

type frameWriter struct {
	w   io.Writer
	crc uint32
}

func (f *frameWriter) frame(payload []byte) error {
	var prefix [framePrefix]byte
	binary.LittleEndian.PutUint32(prefix[:], uint32(len(payload)))
	f.crc = crc32.Update(crc32.Update(f.crc, castagnoli, prefix[:4]), castagnoli, payload)
	binary.LittleEndian.PutUint32(prefix[4:], f.crc)
	if _, err := f.w.Write(prefix[:]); err != nil || len(payload) == 0 {
		return err
	}
	_, err := f.w.Write(payload)
	return err
}

func (f *frameWriter) Write(p []byte) (n int, err error) {
	for n < len(p) {
		end := min(n+maxFrame, len(p))
		if err := f.frame(p[n:end]); err != nil {
			return n, err
		}
		n = end
	}
	return n, nil
}

// state writes the machine's bytes that body produces, as of p.
func (f *frameWriter) state(p consensus.Point, body func(io.Writer) error) error {
	if err := f.frame(p.AppendTo(nil)); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(f, maxFrame)
	if err := body(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return f.frame(nil)
}

type frameReader struct {
	r           io.Reader
	crc         uint32
	buf, unread []byte
	err         error
}

// frame returns the next payload, which is valid until the next call.
func (f *frameReader) frame() ([]byte, error) {
	var prefix [framePrefix]byte
	if err := f.fill(prefix[:]); err != nil {
		return nil, err
	}
	n := binary.LittleEndian.Uint32(prefix[:])
	if n > maxFrame {
		return nil, errDamaged
	}
	if uint32(cap(f.buf)) < n {
		f.buf = make([]byte, n)
	}
	if err := f.fill(f.buf[:n]); err != nil {
		return nil, err
	}
	f.crc = crc32.Update(crc32.Update(f.crc, castagnoli, prefix[:4]), castagnoli, f.buf[:n])
	if f.crc != binary.LittleEndian.Uint32(prefix[4:]) {
		return nil, errDamaged
	}
	return f.buf[:n], nil
}

// fill never returns io.EOF, which only the empty frame may cause.
func (f *frameReader) fill(b []byte) error {
	_, err := io.ReadFull(f.r, b)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (f *frameReader) point() (consensus.Point, error) {
	b, err := f.frame()
	if err != nil {
		return consensus.Point{}, err
	}
	return consensus.ParsePoint(b)
}

// Read gives the machine's bytes.
func (f *frameReader) Read(p []byte) (int, error) {
	if len(f.unread) == 0 && f.err == nil {
		f.unread, f.err = f.frame()
		if f.err == nil && len(f.unread) == 0 {
			f.err = io.EOF
		}
	}
	if f.err != nil {
		return 0, f.err
	}
	n := copy(p, f.unread)
	f.unread = f.unread[n:]
	return n, nil
}
