package predict

// A guess is one way to work out a byte of the next reading from a view.
type guess struct {
	rule rule
	// For a shift: whether bits are packed from the top of each byte.
	// For a number: whether its bytes are in big-endian order.
	bigEndian bool
	decimal   bool  // the number is BCD
	width     uint8 // the number's bytes, of which the guessed one is the most significant
	at        int16 // the byte itself, or the feature that is copied
	by        int32 // the constant, the shift in bits, or the number's usual step
	log       entries
}

type rule uint8

const (
	copied   rule = iota // a feature: mostly the byte as it was
	constant             // one value
	shifted              // what lay a fixed distance away for each period, as in a log
	stepped              // a number, plus the usual step for each period
	trending             // a number, plus the meter's own last step
	summed               // a number, plus the entries that leave a log
)

// entries are those that leave a log in one period.
type entries struct {
	first  int16 // the least significant byte of the oldest
	stride int8  // from one to the next, in bytes
	count  uint8
}

func (g *guess) of(v *view) byte {
	switch g.rule {
	case copied:
		return v.x[g.at]
	case constant:
		return byte(g.by)
	case shifted:
		return g.shift(v)
	}
	return g.number(v)
}

func (g *guess) shift(v *view) byte {
	bit := 8*int(g.at) + int(g.by)*v.periods
	i, j := bit>>3, bit&7
	switch {
	case i < 0 || bit > 8*(v.n-1):
		return 0
	case j == 0:
		return v.x[i]
	case g.bigEndian:
		return v.x[i]<<j | v.x[i+1]>>(8-j)
	}
	return v.x[i]>>j | v.x[i+1]<<(8-j)
}

func (g *guess) number(v *view) byte {
	value := g.read(v.x)
	switch {
	case g.rule == summed && v.periods < 0:
		value -= g.sum(v)
	case g.rule == summed:
		value += g.sum(v)
	case g.rule == trending && v.lastGap() > 0:
		value += g.lastStep(v, value) * int64(v.gap) / int64(v.lastGap())
	default:
		value += int64(g.by) * int64(v.periods)
	}
	if !g.decimal {
		return byte(value >> (8 * (g.width - 1)))
	}
	modulus := g.modulus()
	return toBCD(int((value%modulus + modulus) % modulus / (modulus / 100)))
}

// down returns the way from a number's byte to the next less significant one.
func (g *guess) down() int {
	if g.bigEndian {
		return 1
	}
	return -1
}

// fits reports whether the number lies within a reading of n bytes.
func (g *guess) fits(n int) bool {
	lowest := int(g.at) + g.down()*int(g.width-1)
	return lowest >= 0 && lowest < n
}

func (g *guess) modulus() int64 {
	if g.decimal {
		return [...]int64{1, 1e2, 1e4, 1e6, 1e8}[g.width]
	}
	return 1 << (8 * g.width)
}

func (g *guess) append(value int64, b byte) int64 {
	if g.decimal {
		return 100*value + int64(fromBCD(b))
	}
	return value<<8 | int64(b)
}

func (g *guess) read(reading []byte) (value int64) {
	for k := range int(g.width) {
		value = g.append(value, reading[int(g.at)+k*g.down()])
	}
	return value
}

// difference returns the smallest step that takes the number from one value to another.
func (g *guess) difference(from, to int64) int64 {
	step, modulus := to-from, g.modulus()
	switch {
	case step >= modulus/2:
		return step - modulus
	case step < -modulus/2:
		return step + modulus
	}
	return step
}

func (g *guess) lastStep(v *view, value int64) int64 {
	var before int64
	for k := range int(g.width) {
		i := int(g.at) + k*g.down()
		before = g.append(before, v.x[i]-v.x[stepOf*v.n+i])
	}
	return g.difference(before, value)
}

func (g *guess) sum(v *view) (sum int64) {
	i, stride := int(g.log.first), int(g.log.stride)
	for range min(int(g.log.count)*max(v.periods, -v.periods), v.n) {
		high := i
		if stride != 1 && stride != -1 {
			high -= g.down()
		}
		if min(i, high) < 0 || max(i, high) >= v.n {
			break
		}
		if high == i {
			sum += g.append(0, v.x[i])
		} else {
			sum += g.append(g.append(0, v.x[high]), v.x[i])
		}
		i += stride
	}
	return sum
}

func fromBCD(b byte) int { return int(b>>4)*10 + int(b&15) }
func toBCD(d int) byte   { return byte(d/10<<4 | d%10) }
func isBCD(b byte) bool  { return b>>4 < 10 && b&15 < 10 }

// notDecimal is the offset of a byte that should be BCD and is not.
const notDecimal = 128

// offset returns how far value lies from a guessed byte, as a signed byte.
func offset(guessed, value byte, decimal bool) byte {
	switch {
	case !decimal:
		return value - guessed
	case !isBCD(value):
		return notDecimal
	}
	return byte((fromBCD(value)-fromBCD(guessed)+250)%100 - 50)
}

// displace inverts offset.
func displace(guessed, offset byte, decimal bool) byte {
	if !decimal {
		return guessed + offset
	}
	return toBCD((fromBCD(guessed) + int(int8(offset)) + 200) % 100)
}
