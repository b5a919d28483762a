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

// Similar reports whether two frames, of any profile, seem to be of one transmission. Frames with
// random bytes pass less than once in a million, but equal FOpts or equal damage pass too. So it
// must decide nothing that the tag does not judge afterwards: see Original.HasCopy.
func Similar(a, b []byte) bool {
	return loosely.alike(a, b, max(frame.PlainHeaderLen(a), frame.PlainHeaderLen(b)), len(a)-1)
}

// WorthJoining is Similar for frames that are not plain. The address
// counts too, since it may be all that two short copies have in common.
func WorthJoining(a, b []byte) bool { return loosely.alike(a, b, 0, len(a)) }

// A likeness has, for each number of bytes compared, the fewest equal bytes and
// the fewest equal bits that are not put down to chance.
type likeness [frame.MaxSize + 1]struct{ bytes, bits uint16 }

var loosely = newLikeness(1e-6)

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

// alike compares some bytes of two frames.
func (l *likeness) alike(a, b []byte, from, to int) bool {
	if len(a) != len(b) || len(a) == 0 || len(a) > frame.MaxSize {
		return false
	}
	var n, equalBytes, equalBits uint16
	for i := from; i < to; i++ {
		n, equalBits = n+1, equalBits+uint16(bits.OnesCount8(^(a[i]^b[i])))
		if a[i] == b[i] {
			equalBytes++
		}
	}
	return equalBytes >= l[n].bytes || equalBits >= l[n].bits || bytes.Equal(a, b)
}
