package meterlist

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonStart tells JSON from a title in brackets.
var jsonStart = regexp.MustCompile(`^\s*(\{\s*["}]|\[\s*[{\]])`)

func isJSON(text *bufio.Reader) bool {
	start, _ := text.Peek(4096)
	return jsonStart.Match(start)
}

// part is where in a device a JSON field stands.
type part int

const (
	ignored part = iota
	whole
	identifiers // whose dev_addr is not a session's
	offered     // the pending session
	labels      // the operator's own, under any names
)

// parts holds the objects in which The Things Stack and ChirpStack nest a device's fields.
var parts = map[string]part{
	"session": whole, "keys": whole, "macsettings": whole, "versionids": whole, "enddevice": whole,
	"device": whole, "deviceactivation": whole, "activation": whole, "deviceprofile": labels,
	"ids": identifiers, "pendingsession": offered, "attributes": labels, "tags": labels,
}

// field is what a name means.
type field struct {
	bare     string
	column   column
	isColumn bool
	part     part
	tag      column // that it also fills, or 0
}

// in returns the column that a field fills in a part.
func (f field) in(p part) (column, bool) {
	if f.isColumn && f.column == externalID {
		return externalID, p != offered
	}
	switch p {
	case identifiers:
		return devEUI, f.isColumn && f.column == devEUI
	case labels:
		return f.column, f.bare == "reweavetype" || f.bare == "macversion"
	case offered:
		c, known := meanings["pending"+f.bare]
		return c, known
	}
	return f.column, f.isColumn
}

// jsonList reads devices that follow each other, or are in arrays, which may be in
// objects as an API returns them.
type jsonList struct {
	*jsontext.Decoder
	limit *rowLimit
	visit func(number int, cells []string, fault error) bool
	names map[string]field // by their spelling, since bare is slow

	idField   string // the bare name of the external id, if it is not the usual one
	tagFields []string

	devices int
	cells   [columns]string
	fault   error // the device's first
}

var errStopped = errors.New("the visitor wants no more")

// scanJSON calls visit for each device, with its cells as fields has them, until it returns false.
func scanJSON(r io.Reader, d *Defaults, visit func(number int, cells []string, fault error) bool) error {
	limit := &rowLimit{Reader: r}
	j := &jsonList{Decoder: jsontext.NewDecoder(limit, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)),
		limit: limit, visit: visit, names: map[string]field{}, idField: bare(d.IDColumn), tagFields: d.TagColumns}
	var err error
	for err == nil {
		err = j.item()
	}
	switch syntax, invalid := errors.AsType[*jsontext.SyntacticError](err); {
	case errors.Is(err, errTooLong):
		return fmt.Errorf("device %d %w", j.devices+1, errTooLong)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("the JSON is cut short in device %d", j.devices+1)
	case invalid: // its own text quotes the file
		return fmt.Errorf("the JSON is not valid at byte %d, in device %d", syntax.ByteOffset+1, j.devices+1)
	case errors.Is(err, io.EOF), errors.Is(err, errStopped):
		return nil
	}
	return err
}

// item reads a device, or a list of them.
func (j *jsonList) item() error {
	j.cells, j.fault = [columns]string{}, nil
	var (
		isList bool
		err    error
	)
	switch j.PeekKind() {
	case '[':
		return j.array()
	case '{':
		isList, err = j.object(whole, true)
	default:
		j.fault, err = errors.New("it is not a JSON object"), j.SkipValue()
	}
	if err := cmp.Or(err, j.limit.endRow(j.InputOffset())); err != nil || isList {
		return err
	}
	if j.fault == nil && blank(j.cells[:]) {
		j.fault = errors.New("it has no dev_eui")
	}
	j.devices++
	if !j.visit(j.devices, j.cells[:], j.fault) {
		return errStopped
	}
	return nil
}

func (j *jsonList) array() error {
	_, err := j.ReadToken()
	for err == nil && j.PeekKind() != ']' {
		err = j.item()
	}
	if err == nil {
		_, err = j.ReadToken()
	}
	return err
}

// members calls each with the name of every member of an object, and each must read its value.
func (j *jsonList) members(each func(field) error) error {
	_, err := j.ReadToken()
	for err == nil && j.PeekKind() != '}' {
		var name jsontext.Value
		name, err = j.ReadValue()
		if err == nil {
			err = each(j.fieldOf(name))
		}
	}
	if err == nil {
		_, err = j.ReadToken()
	}
	return err
}

func (j *jsonList) fieldOf(quoted []byte) field {
	f, seen := j.names[string(quoted)]
	if !seen {
		name, _ := jsontext.AppendUnquote(nil, quoted)
		f.bare = bare(string(name))
		f.column, f.isColumn = meanings[f.bare]
		if j.idField != "" && (f.bare == j.idField || f.column == externalID) {
			f.column, f.isColumn = externalID, f.bare == j.idField
		}
		if at := slices.IndexFunc(j.tagFields, func(name string) bool { return bare(name) == f.bare }); at >= 0 {
			f.tag = firstTag + column(at)
		}
		f.part = parts[f.bare]
		if len(j.names) < 4096 && len(quoted) < 64 {
			j.names[string(quoted)] = f
		}
	}
	return f
}

// object reads a part of a device. An outermost one may turn out to hold a list.
func (j *jsonList) object(p part, outermost bool) (isList bool, err error) {
	err = j.members(func(f field) error {
		c, fills := f.in(p)
		switch kind := j.PeekKind(); {
		case f.tag != 0 && p != offered:
			err := j.value(f.tag)
			if fills {
				j.cells[c] = cmp.Or(j.cells[f.tag], j.cells[c])
			}
			return err
		case fills:
			return j.value(c)
		case kind == '[' && outermost && j.cells[devEUI] == "" && (f.bare == "enddevices" || f.bare == "devices" || f.bare == "result"):
			isList = true
			return j.array()
		case kind == '{' && f.part != ignored && (p == whole || p == offered):
			_, err := j.object(max(p, f.part), false)
			return err
		case kind == 'n' && f.bare == "deviceactivation": // ChirpStack's whole answer, which names no device
			j.fault = ErrNoSession
		case f.bare == "fcnt" && p == whole:
			j.fault = fmt.Errorf("fcnt %w", errWhichCounter)
		}
		return j.SkipValue()
	})
	return isList, err
}

// value fills a cell. The Things Stack puts a key in an envelope, and once did so with true and false.
func (j *jsonList) value(c column) error {
	if j.PeekKind() == '{' {
		encrypted := false
		err := j.members(func(f field) error {
			if f.bare == "key" || f.bare == "value" {
				return j.value(c)
			}
			encrypted = encrypted || f.bare == "encryptedkey"
			return j.SkipValue()
		})
		if encrypted && j.cells[c] == "" {
			j.cells[c] = Wrapped
		} else if c == longCounter && j.cells[c] == "" {
			j.cells[c] = "false"
		}
		return err
	}
	text, err := j.ReadValue()
	if err != nil {
		return err
	}
	switch kind := text.Kind(); {
	case kind == 'n':
		return nil
	case kind == '[':
		j.fault = cmp.Or(j.fault, fields.blame(c, errors.New("is an array")))
	case kind == '0' && (c < lastFCnt || c >= pendingAddr && c <= macVersion):
		j.fault = cmp.Or(j.fault, fields.blame(c, errors.New("is a number, and must be text in quotes")))
	case kind == '"' && bytes.IndexByte(text, '\\') < 0:
		text = text[1 : len(text)-1]
	case kind == '"':
		text, _ = jsontext.AppendUnquote(nil, text)
	}
	if was := j.cells[c]; was != "" && len(text) > 0 && !bytes.EqualFold([]byte(was), text) {
		j.fault = cmp.Or(j.fault, fields.blame(c, errors.New("is given twice, with different values")))
	}
	j.cells[c] = cmp.Or(string(text), j.cells[c])
	return nil
}
