package meterlist

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

const someRules = "Rules for 2027\n\nType;Profile;FPort;Confirmed;Reading bytes;Other formats;Note\nACME/W2;spread;2;yes;40;96@3;new firmware\n;;;;;;\ngas;lean;;;;;\n"

func TestARuleOutranksTheFlagsAndACellTheRule(t *testing.T) {
	d := Defaults{Profile: api.Profile_PROFILE_STRONG, FPort: 9}
	rules, err := ReadRules(strings.NewReader(someRules), d)
	if err != nil {
		t.Fatal(err)
	}
	d.Rules = rules
	for text, want := range map[string]string{
		stackDevice: "acme/w2 PROFILE_SPREAD 2 true 40 1",
		strings.Replace(stackDevice, `"type":"x"`, `"reweave-type":"Gas"`, 1): "Gas PROFILE_LEAN 9 false 0 0",
		strings.Replace(stackDevice, `"w2"`, `"w3"`, 1):                       "acme/w3 PROFILE_STRONG 9 false 0 0",
		"brand_id,model_id,fport," + head + "acme,w2,5," + first:              "acme/w2 PROFILE_SPREAD 5 true 40 1",
		`{"deviceProfileName":"gas",` + activation + "}":                      "gas PROFILE_LEAN 9 false 0 0",
	} {
		_, problems, list := read(text, d)
		var got string
		for m := range list.Meters(strings.NewReader(text)) {
			got += fmt.Sprint(m.GetType(), " ", m.Profile, m.Fport, m.Confirmed, m.ReadingBytes, len(m.OtherFormats))
		}
		if got != want {
			t.Errorf("%s:\n%s %v", text, got, problems)
		}
	}
}

func TestBadRulesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"type,fport\na,1\n":                      "columns type and profile",
		"type,profile,length\na,lean,40\n":       `line 1: column "length" is not`,
		"type,profile\na,lean\nA,strong\n":       "line 3: an earlier rule has the same type",
		"type,profile\na,\n":                     "needs a type and a profile",
		"type,profile\n,lean\n":                  "needs a type and a profile",
		"type,profile,fport\na,lean\n":           "the row has 2 cells",
		"type,profile,reading_bytes\na,lean,0\n": "reading_bytes is not a length",
	} {
		if _, err := ReadRules(strings.NewReader(text), Defaults{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func FuzzRules(f *testing.F) {
	f.Add(someRules)
	f.Fuzz(func(t *testing.T, text string) {
		rules, err := ReadRules(strings.NewReader(text), Defaults{})
		if err != nil {
			return
		}
		for name, rule := range rules {
			device := Device{EUI: "0004A30B001C0530", Current: Session{"00123456", nwk, app}, Type: name}
			if sessions, err := device.Sessions(Defaults{Rules: rules}); err == nil && sessions[0].Profile != rule.Profile {
				t.Errorf("%q has %v", name, sessions)
			}
		}
	})
}
