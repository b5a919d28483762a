package meterlist

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// column is a meaning that a column can have.
type column int

const (
	devEUI column = iota
	devAddr
	nwkSKey
	appSKey
	// LoRaWAN 1.0 has one network key, which servers also list under these two
	// names. They differ only in 1.1, whose MIC is another function.
	nwkSEncKey
	sNwkSIntKey
	lastFCnt
	nextFCnt
	profile
	fPort
	confirmed
	adr
	deviceType
	readingBytes
	otherFormats // last, since it builds on the usual format
	columns
)

// meanings holds column names without their case and punctuation.
var meanings = map[string]column{
	"deveui": devEUI, "deviceeui": devEUI,
	"devaddr": devAddr, "deviceaddress": devAddr,
	"nwkskey": nwkSKey, "fnwksintkey": nwkSKey, "networksessionkey": nwkSKey,
	"appskey": appSKey, "applicationsessionkey": appSKey,
	"nwksenckey": nwkSEncKey, "snwksintkey": sNwkSIntKey,
	"lastfcntup": lastFCnt, "lastfcnt": lastFCnt,
	"fcntup": nextFCnt, "nextfcnt": nextFCnt, "nextfcntup": nextFCnt,
	"profile": profile, "fport": fPort, "confirmed": confirmed, "adr": adr,
	"type": deviceType, "readingbytes": readingBytes, "otherformats": otherFormats,
}

func bare(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// header says how to read the rows after it.
type header struct {
	line      int
	separator rune
	names     []string
	at        [columns]int // -1 where there is no such column
	needed    int          // a row must have this many cells
}

const maxTitleLines = 100

// findHeader reads up to the first line that has a dev_eui cell among others.
// Whatever is above it is a title. That line also shows the separator.
func findHeader(r *bufio.Reader) (*header, error) {
	if start, _ := r.Peek(4); bytes.Equal(start, []byte("PK\x03\x04")) || bytes.Equal(start, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("this is a workbook or an archive: save the sheet as CSV")
	}
	for line := 1; line <= maxTitleLines; line++ {
		text, err := r.ReadSlice('\n')
		if bytes.ContainsRune(bytes.TrimRight(text, "\r\n"), '\r') {
			return nil, errors.New("lines end with a bare carriage return: save the file as CSV UTF-8, not as Macintosh CSV")
		}
		for _, separator := range ";,\t|" {
			names, _ := newCSV(bytes.NewReader(text), separator).Read()
			for _, name := range names {
				if meaning, known := meanings[bare(name)]; known && meaning == devEUI && len(names) > 1 {
					h := &header{line: line, separator: separator, names: names}
					if err := h.locate(); err != nil {
						return nil, fmt.Errorf("line %d: %w", line, err)
					}
					return h, nil
				}
			}
		}
		if err != nil {
			break
		}
	}
	return nil, errors.New("no header found: a line near the top must name the columns dev_eui, dev_addr, nwk_s_key and app_s_key, between commas, semicolons or tabs")
}

func (h *header) locate() error {
	for c := range h.at {
		h.at[c] = -1
	}
	for i, name := range h.names {
		h.names[i] = strings.TrimSpace(name)
		meaning, known := meanings[bare(name)]
		switch {
		case bare(name) == "fcnt":
			return fmt.Errorf("column %q could be the last counter used or the next: name it last_fcnt or next_fcnt", h.names[i])
		case !known:
			continue
		case h.at[meaning] >= 0:
			return fmt.Errorf("columns %q and %q mean the same: keep one", h.names[h.at[meaning]], h.names[i])
		}
		h.at[meaning], h.needed = i, i+1
	}
	if h.at[nwkSKey] < 0 {
		h.at[nwkSKey] = h.at[nwkSEncKey]
	}
	if h.at[lastFCnt] >= 0 && h.at[nextFCnt] >= 0 {
		return fmt.Errorf("columns %q and %q both give the counter: keep one", h.names[h.at[lastFCnt]], h.names[h.at[nextFCnt]])
	}
	for c, name := range []string{devAddr: "dev_addr", nwkSKey: "nwk_s_key (or f_nwk_s_int_key)", appSKey: "app_s_key"} {
		if h.at[c] < 0 {
			return fmt.Errorf("the header has no column %s; Reweave needs each meter's session, not its root keys", name)
		}
	}
	return nil
}

// cell returns a row's text in a column, or "".
func (h *header) cell(row []string, c column) string {
	if i := h.at[c]; i >= 0 && i < len(row) {
		return strings.TrimSpace(row[i])
	}
	return ""
}

// blame names the column of a problem.
func (h *header) blame(c column, err error) error {
	return fmt.Errorf("%s %w", h.names[h.at[c]], err)
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	rows.TrimLeadingSpace = separator != '\t' // or it would swallow empty cells
	rows.LazyQuotes = true                    // for ="0012" and 5" pipe; swallowsRows guards the risk
	return rows
}
