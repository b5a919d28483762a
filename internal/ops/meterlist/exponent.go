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
	// Makers number their meters in their own ways, so the values that begin alike are also counted apart.
	all    numbering
	blocks map[uint64]numbering
	// mostZeros lead a value that has a letter, and so show where the fleet's numbers begin.
	mostZeros int
	// untouched says that a value is still there which a spreadsheet would have changed.
	untouched bool
}

// numbering counts some values that have no letter, and some that have.
type numbering struct{ decimal, lettered int }

func (n numbering) isDecimal() bool { return n.lettered == 0 && n.decimal >= 20 }

func (n numbering) with(text string) numbering {
	if allDecimal(text) {
		return numbering{n.decimal + 1, n.lettered}
	}
	return numbering{n.decimal, n.lettered + 1}
}

// blockOf returns the digits that name an EUI's maker, or as large a part of an address, unless they have a letter.
func blockOf(text string) (_ uint64, ok bool) {
	start := text[:len(text)*3/8]
	if !allDecimal(start) {
		return 0, false
	}
	block, err := strconv.ParseUint(start, 10, 64)
	return block, err == nil
}

func newExponents(name string, digits int) exponents {
	return exponents{name: name, digits: digits, blocks: map[uint64]numbering{}}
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
	if len(text) != e.digits {
		return
	}
	e.all = e.all.with(text)
	if block, ok := blockOf(text); ok {
		e.blocks[block] = e.blocks[block].with(text)
	}
	if !allDecimal(text) {
		e.mostZeros, e.untouched = max(e.mostZeros, leadingZeros(text)), e.untouched || hasExponent(text)
		return
	}
	value, _ := strconv.ParseUint(text, 10, 64) // 16 digits fit
	e.decimals = append(e.decimals, value)
	if len(strings.Trim(text, "0")) <= e.digits-len("E0") {
		e.suspects = append(e.suspects, suspect{line, value})
	}
}

// doubt adds the lines that are not believed. Nothing speaks for them if a spreadsheet has plainly mangled other cells.
func (e *exponents) doubt(lines map[int]error, mangled bool) {
	if !mangled && (e.untouched || e.all.isDecimal()) {
		return
	}
	slices.Sort(e.decimals)
	has := func(value uint64) bool { _, found := slices.BinarySearch(e.decimals, value); return found }
	cause := fmt.Errorf("%s is all decimal digits, as if a spreadsheet had read an E in it as an exponent, which turns 26011E03 into 26011000: if it is right, write 0x before it", e.name)
	for _, s := range e.suspects {
		block, _ := blockOf(fmt.Sprintf("%0*d", e.digits, s.value))
		padded := e.all.lettered > 0 && e.digits-len(strconv.FormatUint(s.value, 10)) > e.mostZeros
		if (s.value%100 == 0 || padded) && (mangled || !has(s.value-1) && !has(s.value+1) && !e.blocks[block].isDecimal()) {
			lines[s.line] = cause
		}
	}
}
