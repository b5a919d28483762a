package meterlist

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// table is a CSV file whose header has been read.
type table struct {
	*header
	text      *bufio.Reader
	line      int // the header's
	separator rune
	key       column // by which it was found
}

var errNoHeader = errors.New("no header found")

// findHeader reads up to the header, which has the key column among others, and also shows the separator.
func findHeader(r *bufio.Reader, key column) (*table, error) {
	start, err := r.Peek(r.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	text, goesOn := string(start), err == nil
	if goesOn {
		text = text[:strings.LastIndexByte(text, '\n')+1]
	}
	const namesKey, namesMore = 1, 2
	isOther := func(name string) bool {
		meaning, known := meanings[bare(name)]
		return known && meaning != key
	}
	top, found := headerSearch{separators: ";,\t|", sure: namesMore, rank: func(h heading) int {
		switch {
		case len(h.names) < 2 || !slices.ContainsFunc(h.names, key.isNamed):
			return 0
		case slices.ContainsFunc(h.names, isOther):
			return namesMore
		}
		return namesKey
	}}.in(text)
	size := len(text) - len(top.rest)
	switch lines := strings.Count(text, "\n"); {
	case found && !slices.ContainsFunc(top.names, bareReturn.MatchString):
	case found, bareReturn.Match(start):
		return nil, errors.New("lines end with a bare carriage return: save the file as CSV UTF-8, not as Macintosh CSV")
	case goesOn && lines < maxTitleLines:
		return nil, fmt.Errorf("line %d %w", lines+1, errTooLong)
	default:
		return nil, errNoHeader
	}
	h, err := newHeader(top.names)
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", top.line, err)
	}
	for at, line := range strings.Split(text[:size], "\n") {
		if cells, _ := newCSV(strings.NewReader(line), top.separator).Read(); h.isRow(cells, key) {
			return nil, fmt.Errorf("line %d is a row, and the header comes only on line %d: put that first", at+1, top.line)
		}
	}
	_, err = r.Discard(size)
	return &table{h, r, top.line, top.separator, key}, err
}

// isRow tells a row of meters or of rules from a title.
func (h *header) isRow(cells []string, key column) bool {
	if key == devEUI {
		return len(cells) > 1 && decodeHex(make([]byte, 8), h.cell(cells, devEUI)) == nil && (!h.has(devAddr) || h.describesMeter(cells))
	}
	_, err := ParseProfile(h.cell(cells, profile))
	return err == nil && h.cell(cells, profile) != "" && h.cell(cells, key) != ""
}

// describesMeter reports whether a line has an address, a key or a setting. A maker's title may have just an EUI, such as the JoinEUI.
func (h *header) describesMeter(cells []string) bool {
	for c := devAddr; c <= pendingNwkSKey; c++ {
		if text := h.cell(cells, c); decodeHex(make([]byte, 4), text) == nil || decodeHex(make([]byte, 16), text) == nil {
			return true
		}
	}
	return h.anyOf(cells, profile, otherFormats)
}

var bareReturn = regexp.MustCompile(`\r[^\r\n]`)

// rows calls visit for each row after the header, until it returns false.
func (t *table) rows(visit func(line int, cells []string) bool) error {
	var unparsed bytes.Buffer
	limit := &rowLimit{Reader: io.TeeReader(t.text, &unparsed)}
	rows, line := newCSV(limit, t.separator), t.line
	for {
		cells, err := rows.Read()
		raw := unparsed.Next(int(rows.InputOffset() - limit.rowStart))
		if err == nil {
			err = limit.endRow(rows.InputOffset())
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errTooLong):
			return fmt.Errorf("the row after line %d %w, or has a quote that is not closed", line, errTooLong)
		case err != nil:
			return err
		}
		line, _ = rows.FieldPos(0)
		line += t.line
		if slices.ContainsFunc(cells, func(cell string) bool { return swallowsRows(cell, raw) }) {
			return fmt.Errorf("line %d: a quote is not closed, and takes in the rows after it", line)
		}
		if t.isHeader(cells) {
			if t.repeatedBy(cells) {
				continue
			}
			return fmt.Errorf("line %d is a second header, and differs from the one on line %d: give each list a file of its own", line, t.line)
		}
		if !visit(line, cells) {
			return nil
		}
	}
}

// isHeader reports whether a row names the key column and one that goes with it, in any places.
func (t *table) isHeader(cells []string) bool {
	var eui [8]byte
	if decodeHex(eui[:], t.cell(cells, devEUI)) == nil { // nearly every row, for which looking names up would be dear
		return false
	}
	return slices.ContainsFunc(cells, t.key.isNamed) && (slices.ContainsFunc(cells, devAddr.isNamed) || slices.ContainsFunc(cells, profile.isNamed) || !t.has(devAddr) && t.has(devEUI))
}

// repeatedBy reports whether a later header gives every column the meaning that it has.
func (t *table) repeatedBy(names []string) bool {
	later, err := newHeader(slices.Clone(names))
	return err == nil && later.readIDsFrom(t.idColumn) == nil && later.readTagsFrom(t.tagColumns) == nil && later.at == t.at && later.kerlink == t.kerlink
}

var keyOnALaterLine = regexp.MustCompile(`(?s)\n.*([[:xdigit:]]{2}[:\- ]?){16}`)

// swallowsRows tells a cell that ran on from one that has several lines of text. That stands in its row with its quotes in order, and has no later row's key.
func swallowsRows(cell string, row []byte) bool {
	if strings.IndexByte(strings.TrimRight(cell, "\n"), '\n') < 0 {
		return false
	}
	quoted := `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
	return !strings.Contains(strings.ReplaceAll(string(row), "\r\n", "\n"), quoted) || keyOnALaterLine.MatchString(cell)
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	rows.TrimLeadingSpace = separator != '\t' // or it would swallow empty cells
	rows.LazyQuotes = true                    // for ="0012" and 5" pipe; swallowsRows guards the risk
	return rows
}
