package meterlist

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// exponents judges a column of EUIs or addresses that a spreadsheet may have read as numbers: 26011E03 then comes back
// as 26011000, and 260112E1 as 02601120 if the cell's format pads it. Honest lists have such values too, so one
// is doubted only if the rest of its column does not speak for it.
type exponents struct {
	name   string
	digits int

	decimals []uint64  // the values that have no letter
	suspects []suspect // those of them that an exponent can give
	lettered bool      // some value has a letter
	// mostZeros lead such a value, and so show where the fleet's numbers begin.
	mostZeros int
	// untouched says that a value is still there which a spreadsheet would have changed.
	untouched bool
}

func leadingZeros(text string) int { return len(text) - len(strings.TrimLeft(text, "0")) }

// hasExponent is false for a number that is too large, which a spreadsheet leaves as text.
func hasExponent(text string) bool {
	at := strings.IndexAny(text, "eE")
	if at < 1 || !allDecimal(text[:at]) || !allDecimal(text[at+1:]) {
		return false
	}
	exponent, err := strconv.Atoi(text[at+1:])
	return err == nil && at+exponent < 300
}

func (e *exponents) note(line int, text string) {
	switch {
	case len(text) != e.digits:
	case allDecimal(text):
		value, _ := strconv.ParseUint(text, 10, 64) // 16 digits fit
		e.decimals = append(e.decimals, value)
		if len(strings.Trim(text, "0")) <= e.digits-len("E0") {
			e.suspects = append(e.suspects, suspect{line, value})
		}
	default:
		e.lettered, e.mostZeros, e.untouched = true, max(e.mostZeros, leadingZeros(text)), e.untouched || hasExponent(text)
	}
}

// doubt adds the lines that are not believed. Nothing speaks for them if a spreadsheet has plainly mangled other cells.
func (e *exponents) doubt(lines map[int]error, mangled bool) {
	const manyDecimals = 20 // with no letter among them show a fleet that is numbered in decimals
	if !mangled && (e.untouched || !e.lettered && len(e.decimals) >= manyDecimals) {
		return
	}
	slices.Sort(e.decimals)
	has := func(value uint64) bool { _, found := slices.BinarySearch(e.decimals, value); return found }
	cause := fmt.Errorf("%s is all decimal digits, as if a spreadsheet had read an E in it as an exponent, which turns 26011E03 into 26011000: if it is right, write 0x before it", e.name)
	for _, s := range e.suspects {
		padded := e.lettered && e.digits-len(strconv.FormatUint(s.value, 10)) > e.mostZeros
		if (s.value%100 == 0 || padded) && (mangled || !has(s.value-1) && !has(s.value+1)) {
			lines[s.line] = cause
		}
	}
}
