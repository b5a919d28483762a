package predict

import (
	"math"
	"math/bits"
)

// A Prediction is what a model expects of one reading, in the clear. Its zero
// value is ready for Model.Predict, and it can be used again.
type Prediction struct {
	Bytes []Byte
}

// Surprise returns how many bits of a reading the prediction lacks.
func (p *Prediction) Surprise(reading []byte) (bits float64) {
	for i, v := range reading {
		bits -= math.Log2(float64(p.Bytes[i].P(v)))
	}
	return bits
}

// Flatten makes it that of a reading of which nothing is known.
func (p *Prediction) Flatten(readingLen int) {
	p.Bytes = p.Bytes[:0]
	for range readingLen {
		p.Bytes = append(p.Bytes, Byte{leaf: &noLeaf, floor: 1.0 / 256})
	}
}

var noLeaf leaf

// A Byte is the distribution of one byte of a reading. No value's chance is zero.
type Byte struct {
	leaf    *leaf
	guessed byte
	rivals  [maxRivals + 1]byte // the last is a link's
	chances [maxRivals + 1]float32
	scale   float32 // of the leaf's masses
	floor   float32 // for each value
}

func (l *leaf) predict(v *view) Byte {
	b := Byte{leaf: l, guessed: l.main.of(v)}
	rest := float32(1)
	for k := range l.rivals {
		b.rivals[k] = l.rivals[k].of(v)
		if b.rivals[k] != b.expected() {
			b.chances[k] = rest * l.rivals[k].chance
			rest -= b.chances[k]
		}
	}
	b.scale, b.floor = rest/massUnit, rest*l.floor/256
	return b
}

// favour moves a share of every value's chance to v.
func (b *Byte) favour(v byte, share float32) {
	b.scale, b.floor = b.scale*(1-share), b.floor*(1-share)
	for k := range maxRivals {
		b.chances[k] *= 1 - share
	}
	b.rivals[maxRivals], b.chances[maxRivals] = v, share
}

func (b *Byte) expected() byte { return displace(b.guessed, b.leaf.mode, b.leaf.main.decimal) }

// P returns the chance that the byte is v.
func (b *Byte) P(v byte) float32 {
	p := b.floor + b.scale*float32(b.leaf.massAt(offset(b.guessed, v, b.leaf.main.decimal)))
	for k, rival := range b.rivals {
		if rival == v {
			p += b.chances[k]
		}
	}
	return p
}

// Best returns the likeliest value.
func (b *Byte) Best() byte {
	best := b.expected()
	for k, rival := range b.rivals {
		if b.chances[k] > 0 && b.P(rival) > b.P(best) {
			best = rival
		}
	}
	return best
}

// eachMass visits the values to which the leaf gives more than its floor.
func (b *Byte) eachMass(visit func(v byte, mass uint16)) {
	k := 0
	for w, word := range b.leaf.has {
		for ; word != 0; word &= word - 1 {
			visit(displace(b.guessed, byte(64*w+bits.TrailingZeros64(word)), b.leaf.main.decimal), b.leaf.mass[k])
			k++
		}
	}
}

// Floor returns the chance that every value has at least.
func (b *Byte) Floor() float32 { return b.floor }

// AboveFloor visits what some values have beyond that. A value may come more than once.
func (b *Byte) AboveFloor(visit func(v byte, chance float32)) {
	b.eachMass(func(v byte, mass uint16) { visit(v, b.scale*float32(mass)) })
	for k, rival := range b.rivals {
		if b.chances[k] > 0 {
			visit(rival, b.chances[k])
		}
	}
}

// Table fills in the chance of every value.
func (b *Byte) Table(p *[256]float32) {
	for v := range p {
		p[v] = b.floor
	}
	b.AboveFloor(func(v byte, chance float32) { p[v] += chance })
}

// Ones returns the chance that each bit is set, the least significant first.
func (b *Byte) Ones() (p [8]float32) {
	for j, mass := range b.massOfOnes() {
		p[j] = 128*b.floor + b.scale*float32(mass)
	}
	for k, chance := range b.chances {
		for j := 0; j < len(p) && chance > 0; j++ {
			p[j] += chance * float32(b.rivals[k]>>j&1)
		}
	}
	return p
}

func (b *Byte) massOfOnes() (masses [8]uint16) {
	if ones := b.leaf.ones; ones != nil {
		for j := range masses {
			// Where the guess has the bit set, the other offsets leave it so.
			mass, set := ones[1<<j|b.guessed&(1<<j-1)], -uint16(b.guessed>>j&1)
			masses[j] = mass + set&(ones[0]-2*mass)
		}
		return masses
	}
	// Each bit has a 16-bit lane, which the masses cannot overflow.
	var lanes [2]uint64
	b.eachMass(func(v byte, mass uint16) {
		lanes[0] += nibbleLanes[v&15] * uint64(mass)
		lanes[1] += nibbleLanes[v>>4] * uint64(mass)
	})
	for j := range masses {
		masses[j] = uint16(lanes[j/4] >> (j % 4 * 16))
	}
	return masses
}

var nibbleLanes = func() (lanes [16]uint64) {
	for v := range lanes {
		for j := range 4 {
			lanes[v] |= uint64(v>>j&1) << (16 * j)
		}
	}
	return lanes
}()
