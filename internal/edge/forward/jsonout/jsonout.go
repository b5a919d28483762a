// Package jsonout appends JSON with no reflection. A forwarder writes some for each
// reading, and with a library's marshaller that was the largest part of its work.
package jsonout

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"fernmoor.example/reweave/api"
)

// Text is JSON so far. Each method appends a member, whose name must need no escapes. With an empty name it appends an array's element.
type Text []byte

func (t Text) name(name string) Text {
	if n := len(t); n > 0 && t[n-1] != '{' && t[n-1] != '[' {
		t = append(t, ',')
	}
	if name == "" {
		return t
	}
	return append(append(append(t, '"'), name...), '"', ':')
}

// Object begins one.
func (t Text) Object(name string) Text { return append(t.name(name), '{') }

// End ends an object.
func (t Text) End() Text { return append(t, '}') }

// Array begins one.
func (t Text) Array(name string) Text { return append(t.name(name), '[') }

// EndArray ends one.
func (t Text) EndArray() Text { return append(t, ']') }

// Raw takes a value that is JSON already, or nil for null.
func (t Text) Raw(name string, value []byte) Text {
	if value == nil {
		return append(t.name(name), "null"...)
	}
	return append(t.name(name), value...)
}

// String takes any text. What is not UTF-8 becomes U+FFFD.
func (t Text) String(name, value string) Text {
	t, _ = jsontext.AppendQuote(t.name(name), value)
	return t
}

// StringOrNull gives null for an empty one.
func (t Text) StringOrNull(name, value string) Text {
	if value == "" {
		return t.Raw(name, nil)
	}
	return t.String(name, value)
}

// StringIfAny leaves an empty one out.
func (t Text) StringIfAny(name, value string) Text {
	if value == "" {
		return t
	}
	return t.String(name, value)
}

// Tags appends a member for each.
func (t Text) Tags(tags []*api.Tag) Text {
	for _, tag := range tags {
		t, _ = jsontext.AppendQuote(append(t.String("", tag.Name), ':'), tag.Value)
	}
	return t
}

// Bool appends one.
func (t Text) Bool(name string, value bool) Text { return strconv.AppendBool(t.name(name), value) }

// Int appends one.
func (t Text) Int(name string, value int64) Text { return strconv.AppendInt(t.name(name), value, 10) }

// Uint appends one.
func (t Text) Uint(name string, value uint32) Text { return t.Int(name, int64(value)) }

// Float takes a finite one.
func (t Text) Float(name string, value float32) Text {
	return strconv.AppendFloat(t.name(name), float64(value), 'f', -1, 32)
}

// Time appends one as RFC 3339 has it, in UTC.
func (t Text) Time(name string, value time.Time) Text {
	return append(value.UTC().AppendFormat(append(t.name(name), '"'), time.RFC3339Nano), '"')
}

// Base64 appends a string.
func (t Text) Base64(name string, value []byte) Text {
	return append(base64.StdEncoding.AppendEncode(append(t.name(name), '"'), value), '"')
}

// Hex appends a string.
func (t Text) Hex(name string, value []byte) Text {
	return append(hex.AppendEncode(append(t.name(name), '"'), value), '"')
}

// EUI appends one, or a session's id, in hexadecimal.
func (t Text) EUI(name string, value uint64) Text {
	return t.Hex(name, binary.BigEndian.AppendUint64(make([]byte, 0, 8), value))
}

// Addr appends a meter's address, in hexadecimal.
func (t Text) Addr(name string, value uint32) Text {
	return t.Hex(name, binary.BigEndian.AppendUint32(make([]byte, 0, 4), value))
}
