package main

import (
	"fmt"
	"regexp"

	"github.com/dustin/go-humanize"
)

// size is a flag's count of bytes.
type size uint64

// A comma is refused, since 1,5TB would be read as 15.
var sizeForm = regexp.MustCompile(`^\d+(\.\d+)? ?[A-Za-z]*$`)

func (s *size) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	if err != nil || !sizeForm.Match(text) {
		return fmt.Errorf("%q is not a size such as 2TB, 1.5GiB or 4000000", text)
	}
	*s = size(bytes)
	return nil
}
