package predict

// A look is what the traces of a layout are like: for each byte, what each value,
// activity and step costs, in costUnits. Steps tell apart meters that differ only
// in how often they send.
type look []struct {
	value, step [256]uint8
	activity    [4]uint8
}

// costUnit is the number of a look's units in a bit.
const costUnit = 8

func costOf(chance float32) uint8 { return uint8(-costUnit*log2(chance) + 0.5) }

func lookOf(rows []row) look {
	l := make(look, rows[0].n)
	for i := range l {
		var values, steps histogram
		var activity [4]float32
		var active float32
		for r := range rows {
			v := &rows[r].view
			values[v.last()[i]]++
			if v.lastGap() > 0 {
				activity[v.activity()[i]]++
				active++
			}
			if step := v.steps()[i]; step != 0 {
				steps[step]++
			}
		}
		values.costs(&l[i].value)
		steps.costs(&l[i].step)
		l[i].step[0] = 0 // there was none, or it was not kept
		for a, count := range activity {
			l[i].activity[a] = costOf(0.9*(count+0.5)/(active+2) + 0.1/4)
		}
	}
	return l
}

func (h *histogram) costs(costs *[256]uint8) {
	var total, distinct float32
	for _, count := range h {
		total += float32(count)
		distinct += float32(min(count, 1))
	}
	// Clocks move on, and new meters come, so no value may cost very much.
	unseen := max(min((2*distinct+1)/(total+1), 0.9), 1./16)
	if total == 0 {
		unseen = 1
	}
	rare := costOf(unseen / 256)
	for v, count := range h {
		costs[v] = rare
		if count > 0 {
			costs[v] = costOf((1-unseen)*float32(count)/total + unseen/256)
		}
	}
}

func (l look) cost(v *view) (cost int) {
	last, steps, activity := v.last()[:len(l)], v.steps()[:len(l)], v.activity()[:len(l)]
	if v.lastGap() == 0 {
		for i := range l {
			cost += int(l[i].value[last[i]])
		}
		return cost
	}
	for i := range l {
		cost += int(l[i].value[last[i]]) + int(l[i].step[steps[i]]) + int(l[i].activity[activity[i]&3])
	}
	return cost
}

// randomCost is a view's cost under the look of random readings, with the benefit
// of the doubt for every layout.
func randomCost(v *view) int {
	cost := 8*v.n + 16
	if v.lastGap() > 0 {
		cost += 7*v.n - 6*countBytes(v.activity(), 2) + 8*countBytes(v.steps(), 0xff)
	}
	return costUnit * cost
}

// countBytes returns how many bytes have any of some bits.
func countBytes(data []byte, some byte) (count int) {
	const ones, low7 = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	for ; len(data) >= 8; data = data[8:] {
		x := le.Uint64(data) & (ones * uint64(some))
		count += int((x&low7 + low7 | x) >> 7 & ones * ones >> 56)
	}
	for _, b := range data {
		count += int(min(b&some, 1))
	}
	return count
}
