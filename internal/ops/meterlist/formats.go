package meterlist

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

const maxTypeBytes, maxOtherFormats = 64, 3

func parseType(text string) (*string, error) {
	switch {
	case !utf8.ValidString(text):
		return nil, errors.New("is not UTF-8: save the file as CSV UTF-8")
	case len(text) > maxTypeBytes || strings.ContainsFunc(text, unicode.IsControl):
		return nil, fmt.Errorf("is not one line of at most %d bytes", maxTypeBytes)
	}
	return &text, nil
}

// modelType makes a type of a server's names for a model, or returns nil. A long one is cut short.
func modelType(brand, model string) *string {
	if model == "" {
		return nil
	}
	if brand != "" {
		model = brand + "/" + model
	}
	name, _ := parseType(strings.ToValidUTF8(model[:min(len(model), maxTypeBytes)], ""))
	return name
}

func parseLength(text string) (uint32, error) {
	n, err := parseCount(text, frame.MaxReadingLen)
	if err != nil || n == 0 {
		return 0, fmt.Errorf("is not a length from 1 to %d, in plain digits", frame.MaxReadingLen)
	}
	return n, nil
}

var (
	// A spreadsheet would make a time of 96:3, and a date of 12/3.
	otherFormat     = regexp.MustCompile(`^(\d+)@(\d+)(?:\+(confirmed|unconfirmed))?(?:\+(adr|no-adr))?$`)
	errFormats      = errors.New("is not a list of BYTES@PORT, such as 96@3 or 96@3+confirmed+no-adr 12@4")
	errNeedsProfile = errors.New("needs a profile, in its column or from --profile")
)

// parseOtherFormats reads m's other formats. Each has the usual header's flags,
// unless it says otherwise.
func parseOtherFormats(text string, m *api.Meter) (formats []*api.UplinkFormat, err error) {
	if strings.EqualFold(text, "none") {
		if m.Profile == api.Profile_PROFILE_UNSPECIFIED {
			return nil, errNeedsProfile
		}
		return nil, nil
	}
	lengths := []uint32{m.ReadingBytes}
	for item := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return unicode.IsSpace(r) || r == ',' || r == ';' }) {
		parts := otherFormat.FindStringSubmatch(item)
		if parts == nil {
			return nil, errFormats
		}
		f := &api.UplinkFormat{Confirmed: parts[3] == "confirmed" || parts[3] == "" && m.Confirmed, Adr: parts[4] == "adr" || parts[4] == "" && m.Adr}
		f.UsualConfirmed, f.UsualAdr = parts[3] == "" && m.KeepConfirmed, parts[4] == "" && m.KeepAdr
		f.ReadingBytes, err = parseLength(parts[1])
		if err != nil {
			return nil, fmt.Errorf("has a length that is not from 1 to %d", frame.MaxReadingLen)
		}
		f.Fport, err = parseCount(parts[2], math.MaxUint8)
		if err != nil {
			return nil, errors.New("has a port over 255")
		}
		if slices.Contains(lengths, f.ReadingBytes) {
			return nil, errors.New("gives the meter two formats of one length, and a frame shows its format only by its length")
		}
		formats, lengths = append(formats, f), append(lengths, f.ReadingBytes)
	}
	switch {
	case len(formats) > maxOtherFormats:
		return nil, fmt.Errorf("has more than %d formats", maxOtherFormats)
	case len(formats) > 0 && m.Profile == api.Profile_PROFILE_UNSPECIFIED:
		return nil, errNeedsProfile
	}
	return formats, nil
}

// OtherFormats writes a session's other formats as a list has them.
func OtherFormats(s *api.SessionInfo) string {
	var items []string
	for _, f := range s.OtherFormats {
		item := fmt.Sprintf("%d@%d", f.ReadingBytes, f.Fport)
		if f.Confirmed != s.Confirmed {
			item += map[bool]string{true: "+confirmed", false: "+unconfirmed"}[f.Confirmed]
		}
		if f.Adr != s.Adr {
			item += map[bool]string{true: "+adr", false: "+no-adr"}[f.Adr]
		}
		items = append(items, item)
	}
	return strings.Join(items, " ")
}
