package main

import (
	"fmt"
	"testing"
)

func TestSizesAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]size{"2TB": 2e12, "2 tb": 2e12, "1.5GiB": 3 << 29, "500M": 5e8, "12000000": 12e6, "0": 0} {
		var got size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "TB", "1,5TB", "-1", "2 days", "99999999EB"} {
		if err := new(size).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func FuzzSize(f *testing.F) {
	f.Add("1.5GiB")
	f.Fuzz(func(t *testing.T, text string) {
		var got, again size
		if got.UnmarshalText([]byte(text)) == nil && got < 1<<53 && (again.UnmarshalText(fmt.Append(nil, got)) != nil || again != got) {
			t.Fatalf("%q gave %d, and that %d", text, got, again)
		}
	})
}
