package report

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

func count(n uint64) string { return humanize.Comma(int64(n)) }

// percent rounds no share up to the whole, since a single missing reading must show.
func percent(share float64) string {
	if share < 1 {
		share = min(share, 0.9999)
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}

// Printable keeps a name that someone chose from steering the terminal.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, s)
}
