package repair

import (
	"bytes"
	"math"
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// Readings and tags look random, so frames of different transmissions agree
// only by chance, apart from their headers. Copies of one transmission agree far
// more: bursts leave whole bytes alone, and scattered errors leave most bits.

// Similar reports whether two frames, of any profile, are worth searching
// together. Unrelated frames pass less than once in a million, which wastes a little
// time. That is too often for anything that is shown to a user: see CopyOf.
func Similar(a, b []byte) bool {
	header := max(frame.PlainHeaderLen(a), frame.PlainHeaderLen(b))
	return loosely.alike(a, b, header)
}

// CopyOf reports whether heard is certainly a copy of a verified frame, so that
// it may share its verdict. An unrelated frame passes less than once in 10^15, even from
// the same address.
func CopyOf(l *frame.Layout, heard, verified []byte) bool {
	header := 4 // the NwkAddr
	if l.Profile() == frame.Plain {
		header = frame.PlainHeaderLen(verified)
	}
	return certainly.alike(heard, verified, header)
}

// A likeness has, for each number of bytes compared, the fewest equal bytes and
// the fewest equal bits that are not put down to chance.
type likeness [frame.MaxSize + 1]struct{ bytes, bits uint16 }

var loosely, certainly = newLikeness(1e-6), newLikeness(1e-15)

func newLikeness(chance float64) *likeness {
	var l likeness
	for n := range l {
		l[n].bytes, l[n].bits = fewestBeyond(chance/2, n, 1.0/256), fewestBeyond(chance/2, 8*n, 0.5)
	}
	return &l
}

// fewestBeyond returns the least k such that k or more of n events, each of
// probability p, happen with at most the given chance. It is n+1 if none is.
func fewestBeyond(chance float64, n int, p float64) uint16 {
	// Terms more than 12 standard deviations out, and 40 events, add nothing.
	k := min(n, int(float64(n)*p+12*math.Sqrt(float64(n)*p*(1-p)))+40)
	logFactorial := func(n int) float64 {
		log, _ := math.Lgamma(float64(n + 1))
		return log
	}
	term := math.Exp(logFactorial(n) - logFactorial(k) - logFactorial(n-k) + float64(k)*math.Log(p) + float64(n-k)*math.Log1p(-p))
	for tail := term; tail <= chance; tail += term {
		term *= float64(k) / float64(n-k+1) * (1 - p) / p
		k--
	}
	return uint16(k + 1)
}

// alike compares two frames after their header. It leaves out the last byte
// too, where lean and strong frames have the address prefix.
func (l *likeness) alike(a, b []byte, header int) bool {
	if len(a) != len(b) || len(a) == 0 || len(a) > frame.MaxSize {
		return false
	}
	var n, equalBytes, equalBits uint16
	for i := header; i < len(a)-1; i++ {
		n, equalBits = n+1, equalBits+uint16(bits.OnesCount8(^(a[i]^b[i])))
		if a[i] == b[i] {
			equalBytes++
		}
	}
	return equalBytes >= l[n].bytes || equalBits >= l[n].bits || bytes.Equal(a, b)
}
