package meterlist

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestAnExportedTypeIsReadAsItWas(t *testing.T) {
	for _, name := range []string{"acme", "+acme/w2", "=1+1", "-", "@a", "'", "'t Hooft", "'+acme", "''-a", "' +a", "+" + strings.Repeat("a", maxTypeBytes-1)} {
		text := formatsHead + formatsRow + Inert(name) + ",,,,"
		_, problems, list := read(text, Defaults{})
		got := "no meter"
		for m := range list.Meters(strings.NewReader(text)) {
			got = m.GetType()
		}
		if got != name {
			t.Errorf("%q came back as %q: %v", name, got, problems)
		}
	}
}

func FuzzAnExportedTypeIsReadAsItWas(f *testing.F) {
	for _, name := range []string{"'", "''", "'t Hooft", "'\u00a0=1", "' '+a", "\"-a\",b"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if _, err := parseType(name); err != nil || name == "" || filled(name) != name {
			t.Skip("no list gives this type")
		}
		var text strings.Builder
		text.WriteString("dev_eui,type\n")
		if err := csv.NewWriter(&text).WriteAll([][]string{{"0004A30B001C0530", Inert(name)}}); err != nil {
			t.Fatal(err)
		}
		list, err := Check(strings.NewReader(text.String()), Defaults{SettingsOnly: true})
		if err != nil {
			t.Fatal(err)
		}
		got := "no meter"
		for m := range list.Meters(strings.NewReader(text.String())) {
			got = m.GetType()
		}
		if got != name {
			t.Errorf("%q came back as %q: %v", name, got, list.Problems)
		}
	})
}

func TestAServersTypeKeepsItsApostrophe(t *testing.T) {
	device := Device{EUI: "0004A30B001C0530", Type: "'+acme"}
	if meters, err := device.Sessions(Defaults{SettingsOnly: true}); err != nil || meters[0].GetType() != device.Type {
		t.Errorf("%v: %v", meters, err)
	}
}
