package meterlist

import (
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

func TestAServersTypeKeepsItsApostrophe(t *testing.T) {
	device := Device{EUI: "0004A30B001C0530", Type: "'+acme"}
	if meters, err := device.Sessions(Defaults{SettingsOnly: true}); err != nil || meters[0].GetType() != device.Type {
		t.Errorf("%v: %v", meters, err)
	}
}
