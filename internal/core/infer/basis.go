package infer

import "fernmoor.example/reweave/internal/core/history"

// A basis says how one byte of the reading may differ from its likeliest value,
// as changes that are each made or not. A carry flips many bits and is one change,
// so a byte that a burst has covered takes fewer unknowns this way than bit by bit.
type basis struct {
	known   bool
	best    byte
	changes []change // likeliest first
	room    [8]change
}

type change struct {
	flips  byte
	cost   uint8 // in steps
	column vec
}

// basisOf returns byte i's, which it works out when first asked.
func (d *decoder) basisOf(i int) *basis {
	b := &d.bases[i]
	if !b.known {
		b.set(&d.prediction.Bytes[i], d.code, i)
		d.work += 300 + 200*len(b.changes)
	}
	return b
}

// set takes one change at a time: the one that reaches the most of what the
// earlier ones cannot.
func (b *basis) set(p *history.Byte, c *code, i int) {
	// Values that the changes so far lead between form a class. The first class has the best value.
	type class struct {
		mass, top float32 // the chance of the class, and of its likeliest value
		flips     byte    // which lead to that
	}
	var chances [256]float32
	var room [256]class
	p.Table(&chances)
	b.known, b.best, b.changes = true, p.Best(), b.room[:0]
	classes := room[:]
	for flips := range classes {
		chance := chances[byte(flips)^b.best]
		classes[flips] = class{chance, chance, byte(flips)}
	}
	for len(classes) > 1 {
		next := 1
		for k := range classes[1:] {
			if classes[k+1].mass > classes[next].mass {
				next = k + 1
			}
		}
		cost := stepsAgainst(min(classes[next].mass/(classes[0].mass+classes[next].mass), 0.5))
		if cost >= dearest {
			return
		}
		made := change{flips: classes[next].flips, cost: uint8(cost)}
		for j := range ones([]uint64{uint64(made.flips)}) {
			made.column = made.column.Xor(c.columns[c.readingAt[8*i+j]])
		}
		b.changes = append(b.changes, made)
		// Join each class to the one that the change leads to, and drop the
		// lowest bit of next from their numbers.
		low := next&-next - 1
		var joined [128]class
		for k := range len(classes) / 2 {
			at := k&low | k&^low<<1
			x, y := classes[at], classes[at^next]
			if y.top > x.top {
				x, y = y, x
			}
			joined[k] = class{x.mass + y.mass, x.top, x.flips}
		}
		classes = classes[:copy(classes, joined[:len(classes)/2])]
	}
}
