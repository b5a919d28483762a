package history

// A look is what the traces of a layout are like: what each value and each activity
// of each byte costs, in costUnits.
type look struct {
	values   [][256]uint8
	activity [][4]uint8
}

// costUnit is the number of a look's units in a bit.
const costUnit = 8

func lookOf(rows []row) *look {
	n := rows[0].n
	l := &look{make([][256]uint8, n), make([][4]uint8, n)}
	cost := func(p float32) uint8 { return uint8(-costUnit*log2(p) + 0.5) }
	for i := range n {
		var values histogram
		var activity [4]float32
		var active, distinct float32
		for r := range rows {
			if values[rows[r].x[i]] == 0 {
				distinct++
			}
			values[rows[r].x[i]]++
			if rows[r].lastGap() > 0 {
				activity[rows[r].activity()[i]]++
				active++
			}
		}
		// Clocks move on, and new meters come, so no value may cost very much.
		unseen := max(min(2*distinct/float32(len(rows)+1), 0.9), 1./16)
		for v, count := range values {
			l.values[i][v] = cost((1-unseen)*float32(count)/float32(len(rows)) + unseen/256)
		}
		for a, count := range activity {
			l.activity[i][a] = cost(0.9*(count+0.5)/(active+2) + 0.1/4)
		}
	}
	return l
}

func (l *look) cost(v *view) (cost int) {
	for i, b := range v.last() {
		cost += int(l.values[i][b])
	}
	if v.lastGap() > 0 {
		for i, a := range v.activity() {
			cost += int(l.activity[i][a&3])
		}
	}
	return cost
}

// randomCost is a view's cost under the look of random readings, with the benefit
// of the doubt for every layout.
func randomCost(v *view) int {
	bits := 8*v.n + 16
	if v.lastGap() > 0 {
		bits += v.n
		for _, a := range v.activity() {
			bits += 6 * int(1-a>>1)
		}
	}
	return costUnit * bits
}
