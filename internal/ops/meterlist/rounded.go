package meterlist

import (
	"errors"
	"math"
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

// decimalEUIs judges the EUIs of 16 decimal digits that end in 0. Each may be true,
// or rounded, and a list may be pasted together from sheets of both kinds. One is
// believed if the list also has the next EUI. Otherwise the list must have no more
// of them than chance gives, which is one in ten of those at risk.
type decimalEUIs struct {
	intact  int
	suspect []suspect
	ones    []uint64 // those that end in 1
	run     int      // suspects since the last intact one
	damaged bool     // by a spreadsheet, for certain
}

type suspect struct {
	line int
	eui  uint64 // read as a decimal number
}

const (
	longestRun = 10
	// leastIntact is how many intact EUIs it takes to vouch for each suspect.
	leastIntact = 3
)

func (d *decimalEUIs) note(line int, text string) {
	if !atRisk(text) {
		d.damaged = d.damaged || len(text) > 4 && text[len(text)-3] == '+' && numeric.MatchString(text) // 1.12233E+15
		return
	}
	eui, err := strconv.ParseUint(text, 10, 64)
	switch {
	case err != nil:
	case eui%10 == 0:
		d.suspect = append(d.suspect, suspect{line, eui})
		d.run++
		d.damaged = d.damaged || d.run > longestRun
	default:
		d.intact, d.run = d.intact+1, 0
		if eui%10 == 1 {
			d.ones = append(d.ones, eui)
		}
	}
}

// doubtful returns the lines that are not believed.
func (d *decimalEUIs) doubtful() map[int]bool {
	const deviations = 5
	suspects, all := len(d.suspect), float64(len(d.suspect)+d.intact)
	if !d.damaged && suspects*leastIntact <= d.intact && float64(suspects) <= all/10+deviations*math.Sqrt(all*0.1*0.9) {
		return nil
	}
	slices.Sort(d.ones)
	lines := map[int]bool{}
	for _, s := range d.suspect {
		if _, followed := slices.BinarySearch(d.ones, s.eui+1); !followed {
			lines[s.line] = true
		}
	}
	return lines
}
