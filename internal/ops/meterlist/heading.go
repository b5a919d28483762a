package meterlist

import (
	"encoding/csv"
	"slices"
	"strings"
)

const maxTitleLines = 100

// heading is a record near the top of a list, of meters, rules or gateways, which may be its header.
type heading struct {
	names     []string
	separator rune
	// line is the number of its last line. A heading may have a line break, as a spreadsheet saves one that was typed so.
	line int
	rest string // the text after it
}

// headerSearch tells a list's header from the title above it, which may have a column's name too.
type headerSearch struct {
	separators string
	// rank gives 0 for a record that is no header. One that gets sure ends the search.
	rank func(heading) int
	sure int
	// optional says that the first line with an EUI is a row, even if no header has come.
	optional bool
}

// in returns the best heading above the first row, and the last of those that rank alike.
func (s headerSearch) in(text string) (best heading, found bool) {
	bestRank := 0
	for line := 0; line < maxTitleLines && text != "" && bestRank < s.sure; {
		own, rest, _ := strings.Cut(text, "\n")
		if hasEUI(own) && (bestRank > 0 || s.optional) && !isComment(own) {
			break
		}
		next := heading{line: line + 1, rest: rest}
		var here heading
		hereRank := 0
		for _, separator := range s.separators {
			h := headingAt(text, line, separator)
			if rank := s.rank(h); rank > hereRank {
				here, hereRank = h, rank
			}
			if h.line > next.line {
				next = h
			}
		}
		if bestRank > 0 && slices.Equal(here.names, best.names) { // that of a second list, so what lies between are rows
			break
		} else if hereRank > 0 && hereRank >= bestRank {
			best, bestRank = here, hereRank
		}
		line, text = next.line, next.rest
	}
	return best, bestRank > 0
}

// headingAt reads the record at the start of some text, which has so many lines above it. It goes
// past the first line only if its quotes are all in order and take in no row, since a title may have a stray one.
func headingAt(text string, above int, separator rune) heading {
	own, rest, _ := strings.Cut(text, "\n")
	if strings.Count(own, `"`)%2 == 1 {
		whole := newCSV(strings.NewReader(text), separator)
		whole.LazyQuotes = false
		if names, err := whole.Read(); err == nil && !slices.ContainsFunc(names, hasEUIOnALaterLine) {
			end := whole.InputOffset()
			return heading{names, separator, above + 1 + strings.Count(strings.TrimSuffix(text[:end], "\n"), "\n"), text[end:]}
		}
	}
	names, _ := newCSV(strings.NewReader(own), separator).Read()
	return heading{names, separator, above + 1, rest}
}

func (h heading) rows() *csv.Reader { return newCSV(strings.NewReader(h.rest), h.separator) }

func hasEUIOnALaterLine(cell string) bool {
	_, later, _ := strings.Cut(cell, "\n")
	return hasEUI(later)
}
