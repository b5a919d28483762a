package meterlist

import (
	"errors"
	"io"
)

// maxRowBytes is the size of a CSV row or a JSON device. The Things Stack's devices
// take some tens of kilobytes with their MAC state.
const maxRowBytes = 1 << 20

var errTooLong = errors.New("is longer than 1 MiB")

// rowLimit stops a parser that has read too far without reaching the end of a row.
type rowLimit struct {
	io.Reader
	read, rowStart int64
}

func (l *rowLimit) Read(p []byte) (int, error) {
	const ahead = 1 << 16 // the most that a parser is given beyond what it needs
	if l.read-l.rowStart > maxRowBytes+ahead {
		return 0, errTooLong
	}
	n, err := l.Reader.Read(p[:min(len(p), ahead)])
	l.read += int64(n)
	return n, err
}

// endRow is told how many bytes the parser has used.
func (l *rowLimit) endRow(offset int64) error {
	if offset-l.rowStart > maxRowBytes {
		return errTooLong
	}
	l.rowStart = offset
	return nil
}
