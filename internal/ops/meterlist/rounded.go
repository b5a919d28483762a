package meterlist

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

// significantDigits is how many a spreadsheet keeps of a number.
const significantDigits = 15

// atRisk reports whether a spreadsheet would round text, if it read it as a number.
// Leading zeros show nothing, since a cell's format can put them back.
func atRisk(text string) bool {
	return len(text) > significantDigits && text[0] != '0' && allDecimal(text)
}

// mayBeRounded reports whether text is what a spreadsheet would leave of a long
// run of decimal digits, had it read them as a number.
func mayBeRounded(text string) bool {
	return atRisk(text) && strings.TrimLeft(text[significantDigits:], "0") == ""
}

var errMaybeRounded = errors.New("dev_eui is all decimal digits and ends in 0, as if a spreadsheet had turned it into a number and rounded it: if it is right, write 0x before it")

// decimalEUIs judges the EUIs of 16 decimal digits that end in 0. Each may be true, or rounded, and a list may
// be pasted together from sheets of both kinds. So one is believed only if the list also has the very next EUI.
// How many there are proves nothing: a single rounded one leaves a list that chance could have made.
type decimalEUIs struct {
	followers []uint64 // those that end in 1, read as decimal numbers
	suspect   []suspect
}

type suspect struct {
	line int
	eui  uint64
}

func (d *decimalEUIs) note(line int, text string) {
	if !atRisk(text) {
		return
	}
	switch eui, err := strconv.ParseUint(text, 10, 64); {
	case err != nil:
	case eui%10 == 0:
		d.suspect = append(d.suspect, suspect{line, eui})
	case eui%10 == 1:
		d.followers = append(d.followers, eui)
	}
}

// doubtful returns the lines that are not believed.
func (d *decimalEUIs) doubtful() map[int]bool {
	slices.Sort(d.followers)
	lines := map[int]bool{}
	for _, s := range d.suspect {
		if _, followed := slices.BinarySearch(d.followers, s.eui+1); !followed {
			lines[s.line] = true
		}
	}
	return lines
}
