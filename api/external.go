package api

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxExternalIDBytes is the length of the longest external id.
const MaxExternalIDBytes = 64

// CheckExternalID says why no meter can have an id. The empty one stands for none.
func CheckExternalID(id string) error {
	switch {
	case !utf8.ValidString(id):
		return errors.New("is not UTF-8")
	case len(id) > MaxExternalIDBytes:
		return fmt.Errorf("is longer than %d bytes", MaxExternalIDBytes)
	case strings.ContainsFunc(id, unicode.IsControl):
		return errors.New("has a line break, a tab or another control character")
	case id != strings.TrimSpace(id):
		return errors.New("begins or ends with a space")
	}
	return nil
}

// TidyExternalID takes out what copying a text brings along, and a person neither sees nor would type.
func TidyExternalID(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		switch {
		case r < utf8.RuneSelf:
		case r == '\u00a0':
			return ' '
		case r == '\u200b', r == '\u2060', r == '\ufeff', unicode.Is(unicode.Bidi_Control, r):
			return -1
		}
		return r
	}, text))
}

// FoldExternalID returns the form in which ids are compared. Stored hashes depend on
// it, so it changes only ASCII letters, whose case no version of Unicode will alter.
func FoldExternalID(id string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, id)
}
