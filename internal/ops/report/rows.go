package report

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// Rows writes a list of any length, as CSV or as JSON Lines with the columns for keys.
type Rows struct {
	columns []string
	out     *bufio.Writer
	csv     *csv.Writer       // nil for JSON
	json    *jsontext.Encoder // nil for CSV
	texts   []string
}

// Text is a cell that a user has written, and that a spreadsheet must not run as a formula.
type Text string

// NewRows begins a list.
func NewRows(w io.Writer, asJSON bool, columns []string) *Rows {
	r := headless(w, asJSON, columns)
	if !asJSON {
		_ = r.csv.Write(columns) // Flush gives any error
	}
	return r
}

func headless(w io.Writer, asJSON bool, columns []string) *Rows {
	r := &Rows{columns: columns, out: bufio.NewWriterSize(w, 64<<10)}
	if asJSON {
		r.json = jsontext.NewEncoder(r.out, jsontext.AllowInvalidUTF8(true))
	} else {
		r.csv = csv.NewWriter(r.out)
	}
	return r
}

// Add takes a cell for each column: a string, a Text, a bool, a uint32, a uint64 or tags. An empty string, or nil, is null in JSON.
func (r *Rows) Add(cells ...any) {
	if r.csv != nil {
		r.texts = r.texts[:0]
		for _, cell := range cells {
			r.texts = append(r.texts, textOf(cell))
		}
		_ = r.csv.Write(r.texts) // Flush gives any error
		return
	}
	write := func(t jsontext.Token) { _ = r.json.WriteToken(t) } // likewise
	write(jsontext.BeginObject)
	for i, cell := range cells {
		write(jsontext.String(r.columns[i]))
		if tags, _ := cell.([]*api.Tag); len(tags) > 0 {
			_ = r.json.WriteValue(api.TagsAsJSON(tags))
		} else {
			write(tokenOf(cell))
		}
	}
	write(jsontext.EndObject)
}

// Format returns the text of the rows that add makes, for AddFormatted. It alone may be called from many goroutines.
func (r *Rows) Format(add func(*Rows)) []byte {
	var text bytes.Buffer
	rows := headless(&text, r.json != nil, r.columns)
	add(rows)
	_ = rows.Flush() // a buffer takes all
	return text.Bytes()
}

// AddFormatted writes out the rows so far, and then those.
func (r *Rows) AddFormatted(text []byte) error {
	before := r.Flush()
	_, err := r.out.Write(text)
	return cmp.Or(before, err, r.out.Flush())
}

func textOf(cell any) string {
	switch cell := cell.(type) {
	case nil:
		return ""
	case string:
		return cell
	case Text:
		return meterlist.Inert(string(cell))
	case []*api.Tag:
		return string(api.TagsAsJSON(cell))
	case bool:
		return strconv.FormatBool(cell)
	case uint32:
		return strconv.FormatUint(uint64(cell), 10)
	}
	return fmt.Sprint(cell)
}

func tokenOf(cell any) jsontext.Token {
	switch cell := cell.(type) {
	case bool:
		return jsontext.Bool(cell)
	case uint32:
		return jsontext.Uint(uint64(cell))
	case uint64:
		return jsontext.Uint(cell)
	case Text:
		return tokenOf(string(cell))
	}
	if text := textOf(cell); text != "" {
		return jsontext.String(text)
	}
	return jsontext.Null
}

// Flush writes out the rows so far.
func (r *Rows) Flush() error {
	if r.csv != nil {
		r.csv.Flush() // into out, which remembers a failure
	}
	return r.out.Flush()
}
