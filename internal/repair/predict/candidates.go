package predict

import (
	"cmp"
	"slices"
)

// A candidate is a guess that is worth offering to a byte's tree.
type candidate struct {
	guess
	// favour, in bits, settles ties for the guess that would stay right in a case
	// that the sample lacks: a clock's rare carry, a log entry's high byte.
	favour float32
}

const (
	// screenRows is how many rows it takes to tell a useful guess from a useless one.
	screenRows = 256
	// maxPackedShift is the furthest, in bits, that a log of packed entries is sought.
	maxPackedShift = 36
	maxNumberWidth = 4
	// asItWas is the place, in every list, of the guess that the byte stays.
	asItWas = 0
)

// candidates returns a short list of guesses for each byte.
func candidates(rows []row) [][]candidate {
	n := rows[0].n
	lists, shifts := make([][]candidate, n), make([]guess, n)
	changes := make([][]*row, n)
	for i := range n {
		var values histogram
		for r := range rows {
			values[rows[r].reading[i]]++
			if rows[r].reading[i] != rows[r].x[i] && len(changes[i]) < screenRows {
				changes[i] = append(changes[i], &rows[r])
			}
		}
		lists[i] = []candidate{{guess{rule: copied, at: int16(i)}, 1}, {guess: guess{rule: constant, by: int32(values.mode())}}}
		for _, g := range mostRight(copies(n), i, changes[i], 2) {
			lists[i] = append(lists[i], candidate{guess: g})
		}
		for k, g := range mostRight(shiftsOf(i, n), i, changes[i], 2) {
			lists[i] = append(lists[i], candidate{g, 2})
			if k == 0 && 3*timesRight(&g, i, changes[i]) > len(changes[i]) {
				shifts[i] = g
			}
		}
	}
	screen, logs := rows[:min(len(rows), screenRows)], logEnds(shifts, rows[0].gap < 0)
	for i := range n {
		for _, j := range []int{i - 1, i + 1} {
			if j >= 0 && j < n && shifts[j].rule == shifted {
				c := candidate{shifts[j], 2}
				c.at = int16(i)
				if !slices.Contains(lists[i], c) {
					lists[i] = append(lists[i], c)
				}
			}
		}
		lists[i] = append(lists[i], bestNumbers(i, screen, changes, logs)...)
	}
	return lists
}

func copies(n int) []guess {
	all := make([]guess, activityOf*n)
	for at := range all {
		all[at] = guess{rule: copied, at: int16(at)}
	}
	return all
}

// shiftsOf lists the shifts that could bring a value to byte i, whole bytes first.
func shiftsOf(i, n int) (all []guess) {
	add := func(by int, bigEndian bool) {
		for _, by := range []int{by, -by} {
			if from := 8*i + by; from >= 0 && from <= 8*(n-1) {
				all = append(all, guess{rule: shifted, at: int16(i), by: int32(by), bigEndian: bigEndian})
			}
		}
	}
	for by := 1; by < n; by++ {
		add(8*by, false)
	}
	for by := 1; by <= maxPackedShift; by++ {
		if by%8 != 0 {
			add(by, false)
			add(by, true)
		}
	}
	return all
}

func timesRight(g *guess, i int, rows []*row) (right int) {
	for _, r := range rows {
		if g.of(&r.view) == r.reading[i] {
			right++
		}
	}
	return right
}

// mostRight returns up to limit guesses that foretell byte i's changes, each the
// best on the changes that the earlier ones miss.
func mostRight(all []guess, i int, changes []*row, limit int) (best []guess) {
	// A first look at a few rows drops nearly all.
	few := changes[:min(len(changes), 48)]
	all = slices.DeleteFunc(all, func(g guess) bool { return timesRight(&g, i, few) <= len(few)/24 })
	least := max(2, len(changes)/12)
	for len(best) < limit {
		top, most := guess{}, 0
		for _, g := range all {
			if right := timesRight(&g, i, changes); right > most {
				top, most = g, right
			}
		}
		if most < least {
			break
		}
		best = append(best, top)
		changes = slices.DeleteFunc(slices.Clone(changes), func(r *row) bool { return top.of(&r.view) == r.reading[i] })
	}
	return best
}

// logEnds lists the ways in which entries may be leaving logs, given each byte's shift.
func logEnds(shifts []guess, backwards bool) (ends []entries) {
	for i, g := range shifts {
		if g.rule != shifted || g.by%8 != 0 {
			continue
		}
		bytes, way := int(g.by/8), 1
		if bytes < 0 {
			bytes, way = -bytes, -1
		}
		if backwards {
			way = -way
		}
		inLog := func(j int) bool { return j >= 0 && j < len(shifts) && shifts[j].by == g.by }
		if !inLog(i - 2*way) {
			for width := 1; width <= 2 && bytes%width == 0; width++ {
				ends = append(ends, entries{first: int16(i), stride: int8(way * width), count: uint8(bytes / width)})
			}
		}
	}
	return ends[:min(len(ends), 8)]
}

// bestNumbers returns the best few guesses that take byte i for the top of a number.
func bestNumbers(i int, rows []row, changes [][]*row, logs []entries) []candidate {
	type scored struct {
		candidate
		bits float32
	}
	var all []scored
	cost := func(g *guess) float32 {
		var offsets histogram
		for r := range rows {
			offsets[offset(g.of(&rows[r].view), rows[r].reading[i], g.decimal)]++
		}
		return offsets.smooth().bits
	}
	still := cost(&guess{rule: copied, at: int16(i)})
	for _, g := range numbersAt(i, rows, changes) {
		g.by = usualStep(&g, rows)
		variants := []guess{g, g}
		variants[1].rule = trending
		for _, log := range logs {
			g.rule, g.log = summed, log
			variants = append(variants, g)
		}
		for _, g := range variants {
			c := candidate{guess: g}
			if g.rule == stepped && g.by != 0 {
				c.favour = 1 + float32(g.width)/4
			}
			if bits := cost(&g) - c.favour; bits < still-1 {
				all = append(all, scored{c, bits})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b scored) int { return cmp.Compare(a.bits, b.bits) })
	var best []candidate
	for _, s := range all {
		if !slices.ContainsFunc(best, func(c candidate) bool { return c.rule == s.rule }) {
			best = append(best, s.candidate)
		}
	}
	return best
}

// numbersAt lists the numbers whose top byte i could be, and in which something changes.
func numbersAt(i int, rows []row, changes [][]*row) (all []guess) {
	for _, bigEndian := range []bool{false, true} {
		decimal, changing := true, false
		for width := uint8(1); width <= maxNumberWidth; width++ {
			g := guess{rule: stepped, at: int16(i), width: width, bigEndian: bigEndian}
			if !g.fits(len(changes)) {
				break
			}
			low := i + g.down()*int(width-1)
			decimal = decimal && mostlyBCD(low, rows)
			changing = changing || len(changes[low]) > 0
			if !changing {
				continue
			}
			all = append(all, g)
			if decimal {
				g.decimal = true
				all = append(all, g)
			}
		}
	}
	return all
}

func mostlyBCD(i int, rows []row) bool {
	others := 0
	for r := range rows {
		if !isBCD(rows[r].reading[i]) {
			others++
		}
	}
	return others <= len(rows)/32
}

// usualStep returns the median of a number's steps in one period.
func usualStep(g *guess, rows []row) int32 {
	steps := make([]int64, 0, 63)
	for r := range rows[:min(len(rows), cap(steps))] {
		steps = append(steps, g.difference(g.read(rows[r].x), g.read(rows[r].reading))/int64(rows[r].periods))
	}
	slices.Sort(steps)
	return int32(steps[len(steps)/2])
}
