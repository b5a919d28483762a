package meterlist

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
)

// Rules give meters their settings by their types, in any letter case.
type Rules map[string]*Defaults

func (r Rules) of(deviceType string) *Defaults {
	if len(r) == 0 {
		return nil
	}
	return r[strings.ToLower(deviceType)]
}

func (d *Defaults) ruleFor(m *api.Meter) *Defaults {
	if m.Type == nil {
		return d.Rules.of(d.Types[m.DevEui])
	}
	return d.Rules.of(*m.Type)
}

// LacksRule reports whether there are rules, and none is for a meter.
func (d *Defaults) LacksRule(m *api.Meter) bool { return d.Rules != nil && d.ruleFor(m) == nil }

// Has reports whether a type has a rule.
func (r Rules) Has(deviceType string) bool { return r.of(deviceType) != nil }

// ReadRules reads a CSV file with a type and its settings in each row.
// An empty cell leaves a setting as d has it.
func ReadRules(r io.Reader, d Defaults) (Rules, error) {
	text, err := Text(r)
	if err != nil {
		return nil, err
	}
	t, err := findHeader(text, deviceType)
	if errors.Is(err, errNoHeader) || err == nil && !t.has(profile) {
		return nil, fmt.Errorf("%w: a line near the top must name the columns type and profile", errNoHeader)
	} else if err != nil {
		return nil, err
	}
	for _, name := range t.names { // one that is misspelt would leave a whole type with a wrong setting
		if meanings[bare(name)] < deviceType && !slices.Contains([]string{"", "note", "notes", "comment", "comments", "remarks", "description"}, bare(name)) {
			return nil, fmt.Errorf("line %d: column %q is not type, profile, fport, confirmed, adr, reading_bytes, other_formats, interval, frame_version or note", t.line, name)
		}
	}
	d.Type, d.Rules = nil, nil
	rules := Rules{}
	var fault error
	err = t.rows(func(line int, cells []string) bool {
		if blank(cells) {
			return true
		}
		m := new(api.Meter)
		if err := cmp.Or(t.fits(cells), t.parseSettings(cells, &d, m), rules.check(m)); err != nil {
			fault = Problem{"line", line, err}
			return false
		}
		rules[strings.ToLower(m.GetType())] = &Defaults{Profile: m.Profile, FPort: uint8(m.Fport), Confirmed: m.Confirmed, ADR: m.Adr,
			KeepFPort: m.KeepFport, KeepConfirmed: m.KeepConfirmed, KeepADR: m.KeepAdr,
			ReadingBytes: m.ReadingBytes, IntervalS: m.IntervalS, FrameVersion: m.FrameVersion, OtherFormats: cmp.Or(t.cell(cells, otherFormats), d.OtherFormats)}
		return true
	})
	return rules, cmp.Or(fault, err)
}

func (r Rules) check(m *api.Meter) error {
	switch {
	case m.Type == nil || m.Profile == api.Profile_PROFILE_UNSPECIFIED:
		return errors.New("a rule needs a type and a profile")
	case r.Has(m.GetType()):
		return errors.New("an earlier rule has the same type")
	}
	return nil
}
