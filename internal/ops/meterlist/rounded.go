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
// believed if the list also has the next EUI, or, with no sign of damage, one within ten.
//
// The rest stand alone. Chance makes one in ten of those end in 0, so they are believed
// only if there are no more than that: in the list, of one maker, and in a row.
type decimalEUIs struct {
	intact       []uint64 // read as decimal numbers
	suspect      []suspect
	run, longest int  // of suspects with no intact one between
	exponent     bool // which only a spreadsheet writes
}

type suspect struct {
	line int
	eui  uint64
}

func (d *decimalEUIs) note(line int, text string) {
	if !atRisk(text) {
		d.exponent = d.exponent || len(text) > 4 && text[len(text)-3] == '+' && numeric.MatchString(text) // 1.12233E+15
		return
	}
	eui, err := strconv.ParseUint(text, 10, 64)
	switch {
	case err != nil:
	case eui%10 == 0:
		d.suspect = append(d.suspect, suspect{line, eui})
		d.run++
		d.longest = max(d.longest, d.run)
	default:
		d.intact, d.run = append(d.intact, eui), 0
	}
}

// loners counts the EUIs that have no intact one within ten.
type loners struct{ suspect, intact int }

// beyondChance is true of about one honest list in a thousand.
func (n loners) beyondChance() bool {
	const deviations = 3.5
	all := float64(n.suspect + n.intact)
	return float64(n.suspect) > all/10+deviations*math.Sqrt(all*0.1*0.9)+0.5
}

// makerOf returns an EUI's first six digits.
func makerOf(eui uint64) uint64 { return eui / 1e10 }

// hasIntact reports whether the list has an intact EUI from one number to another. They must be sorted.
func (d *decimalEUIs) hasIntact(from, to uint64) bool {
	i, _ := slices.BinarySearch(d.intact, from)
	return i < len(d.intact) && d.intact[i] <= to
}

func (d *decimalEUIs) isAlone(eui uint64) bool {
	return !d.hasIntact(eui-9, eui-1) && !d.hasIntact(eui+1, eui+9)
}

func (d *decimalEUIs) countLoners() (all loners, byMaker map[uint64]loners) {
	byMaker = map[uint64]loners{}
	add := func(eui uint64, more loners) {
		if d.isAlone(eui) {
			n := byMaker[makerOf(eui)]
			byMaker[makerOf(eui)] = loners{n.suspect + more.suspect, n.intact + more.intact}
			all = loners{all.suspect + more.suspect, all.intact + more.intact}
		}
	}
	for _, s := range d.suspect {
		add(s.eui, loners{suspect: 1})
	}
	for _, eui := range d.intact {
		add(eui, loners{intact: 1})
	}
	return all, byMaker
}

// doubtful returns the lines that are not believed.
func (d *decimalEUIs) doubtful() map[int]bool {
	const leastIntact = 3 // to vouch for each suspect
	slices.Sort(d.intact)
	all, byMaker := d.countLoners()
	runByChance := 3 + math.Log10(float64(len(d.suspect)+len(d.intact)))
	damaged := d.exponent || float64(d.longest) > runByChance || all.suspect*leastIntact > all.intact || all.beyondChance()
	lines := map[int]bool{}
	for _, s := range d.suspect {
		if (damaged || byMaker[makerOf(s.eui)].beyondChance()) && !d.hasIntact(s.eui+1, s.eui+1) {
			lines[s.line] = true
		}
	}
	return lines
}
