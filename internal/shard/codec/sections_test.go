package codec

import (
	"bytes"
	"testing"
)

func TestSectionsAreReadWholeOrRefused(t *testing.T) {
	var got [2]byte
	one := func(tag byte, value *byte) Section {
		return Section{tag, func(b []byte) []byte { return append(b, bytes.Trim([]byte{*value}, "\x00")...) }, func(c *Cursor) { *value = c.U8() }}
	}
	all := Sections{one(1, &got[0]), one(3, &got[1])}
	for name, test := range map[string]struct {
		head  string
		sound bool
	}{
		"none":           {"", true},
		"both":           {"\x01\x01\x00\x00\x00a\x03\x01\x00\x00\x00b", true},
		"the last alone": {"\x03\x01\x00\x00\x00b", true},
		"an unknown tag": {"\x02\x01\x00\x00\x00a", false},
		"out of order":   {"\x03\x01\x00\x00\x00b\x01\x01\x00\x00\x00a", false},
		"bytes unread":   {"\x01\x02\x00\x00\x00ab", false},
		"cut short":      {"\x01\x01\x00\x00\x00", false},
	} {
		got = [2]byte{}
		c := Cursor{Data: []byte(test.head)}
		if all.Read(&c); (c.Err() == nil) != test.sound {
			t.Errorf("%s: the error is %v", name, c.Err())
		} else if again := all.Append(nil); test.sound && string(again) != test.head {
			t.Errorf("%s: it is written again as %q", name, again)
		}
	}
}
