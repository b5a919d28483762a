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
// be pasted together from sheets of both kinds. So one is believed only if other rows have every EUI that it could have been.
// How many there are proves nothing: a single rounded one leaves a list that chance could have made.
type decimalEUIs struct {
	whole   []uint64 // those that do not end in 0, read as decimal numbers
	suspect []suspect
}

type suspect struct {
	line  int
	value uint64
}

func (d *decimalEUIs) note(line int, text string) {
	if !atRisk(text) {
		return
	}
	switch eui, err := strconv.ParseUint(text, 10, 64); {
	case err != nil:
	case eui%10 == 0:
		d.suspect = append(d.suspect, suspect{line, eui})
	default:
		d.whole = append(d.whole, eui)
	}
}

// doubt adds the lines that are not believed.
func (d *decimalEUIs) doubt(lines map[int]error) {
	const below, above = 5, 9 // the last digit may have been rounded up, or cut off
	slices.Sort(d.whole)
	whole := slices.Compact(d.whole)
	for _, s := range d.suspect {
		first, _ := slices.BinarySearch(whole, s.value-below)
		if end, _ := slices.BinarySearch(whole, s.value+above+1); end-first < below+above {
			lines[s.line] = errMaybeRounded
		}
	}
}
