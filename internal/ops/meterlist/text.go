package meterlist

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var (
	errWorkbook = errors.New("this is a workbook or an archive: save the sheet as CSV")
	errNotText  = errors.New("this is not text: unpack it if it is compressed or an archive, or else save it as CSV UTF-8")
)

// Text returns a list's text, in a buffer that holds a whole row.
func Text(r io.Reader) (*bufio.Reader, error) {
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxRowBytes)
	start, err := text.Peek(4096)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case bytes.HasPrefix(start, []byte("PK\x03\x04")), bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")):
		return nil, errWorkbook
	case bytes.HasPrefix(start, []byte("%PDF-")), isBinary(start), isBinary(start[:min(len(start), 64)]): // a container may hold plain text
		return nil, errNotText
	}
	return text, nil
}

// isBinary lets a stray control character pass, as databases' exports have them. One compressed byte in nine is such a character.
func isBinary(data []byte) bool {
	controls := 0
	for _, b := range data {
		if b < ' ' && !strings.ContainsRune("\t\n\v\f\r", rune(b)) {
			controls++
		}
	}
	return controls > max(2, len(data)/32)
}
