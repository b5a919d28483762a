package meterlist

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

const (
	formatsHead = "dev_eui,dev_addr,nwk_s_key,app_s_key,Type,Reading Bytes,other_formats,profile,adr\n"
	formatsRow  = "0004A30B001C0530,00123456," + keys + ","
)

func TestTypeLengthAndOtherFormats(t *testing.T) {
	flags := Defaults{Profile: api.Profile_PROFILE_LEAN, Type: new("water"), ReadingBytes: 49, OtherFormats: "96@3"}
	for _, c := range []struct {
		cells    string
		defaults Defaults
		want     string
	}{
		{",,,,", Defaults{}, "false  0 [] UNSPECIFIED"},
		{" Gas G4 ,24.0,,Spread,", Defaults{}, "true Gas G4 24 [] SPREAD"},
		{`,,"96@3; 12@4+Confirmed+no-adr",lean,yes`, Defaults{}, "false  0 [96@3 12@4+confirmed+no-adr] LEAN"},
		{",,,,", flags, "true water 49 [96@3] LEAN"},
		{"gas,24,12@9,,", flags, "true gas 24 [12@9] LEAN"},
		{"gas,0,,,", Defaults{}, "Reading Bytes is not a length from 1 to 231"},
		{"gas,232,,,", Defaults{}, "Reading Bytes is not a length from 1 to 231"},
		{"Z\xe4hler,,,,", Defaults{}, "Type is not UTF-8"},
		{",,96:03:00,lean,", Defaults{}, "other_formats is not a list of BYTES@PORT"},
		{",,96@3,,", Defaults{}, "other_formats needs a profile"},
		{",96,,,", flags, "--other-formats gives the meter two formats of one length"},
		{",,1@1 2@1 3@1 4@1,lean,", Defaults{}, "more than 3"},
		{"gas,,,,\n" + formatsRow + "water,,,,", Defaults{}, "with other values"},
		{",24,,,\n" + formatsRow + ",25,,,", Defaults{}, "with other values"},
		{",,9@1,lean,\n" + formatsRow + ",,9@2,lean,", Defaults{}, "with other values"},
	} {
		text := formatsHead + formatsRow + c.cells
		_, got, list := read(text, c.defaults)
		for m := range list.Meters(strings.NewReader(text)) {
			others := OtherFormats(&api.SessionInfo{Adr: m.Adr, OtherFormats: m.OtherFormats})
			got = append(got, fmt.Sprintf("%t %s %d [%s] %s", m.Type != nil, m.GetType(), m.ReadingBytes, others, strings.TrimPrefix(m.Profile.String(), "PROFILE_")))
		}
		if len(got) == 0 || !strings.Contains(got[0], c.want) {
			t.Errorf("%q: %q", c.cells, got)
		}
	}
}

func FuzzOtherFormatsAreWrittenAsTheyAreRead(f *testing.F) {
	f.Add("96@3 12@4+unconfirmed+adr", true)
	f.Fuzz(func(t *testing.T, text string, confirmed bool) {
		m := &api.Meter{Profile: api.Profile_PROFILE_LEAN, Confirmed: confirmed}
		formats, _ := parseOtherFormats(text, m)
		again, err := parseOtherFormats(OtherFormats(&api.SessionInfo{Confirmed: confirmed, OtherFormats: formats}), m)
		if err != nil || fmt.Sprint(again) != fmt.Sprint(formats) {
			t.Errorf("%v became %v (%v)", formats, again, err)
		}
	})
}
