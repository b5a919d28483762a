package repair

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// MayBeRival reports whether heard, which passes CopyOf, may be another reading
// with verified's counter, as a meter sends after it restarts. The two share a key
// stream, so they differ in little but the tag and the checks.
//
// A true copy looks the same if a burst hit all of those. It has the benefit of
// the doubt if that is its only burst, and verified was heard lately.
func MayBeRival(l *frame.Layout, heard, verified []byte, lately bool) bool {
	// The tag and checks fill 8 nibbles in plain, 20 in lean and 33 in strong, and a rival changes 15 in 16
	// of them. In spread they have a bit in each of 84, and a rival changes half. Full has 9 and 60 such nibbles.
	const inPlain, inLean, inStrong, inSpread, inFull = 5, 14, 24, 14, 18
	const micBytes = 4
	differing := func(layout *frame.Layout) int {
		return differingNibbles(heard, verified, func(bit int) bool { return layout.Field(bit) >= frame.FieldTag })
	}
	doubted := !lately || bursts(heard, verified) > 1
	switch f := l.Code().Format(); l.Profile() {
	case frame.Plain:
		return doubted && differingNibbles(heard, verified, func(bit int) bool { return bit/8 >= len(heard)-micBytes }) >= inPlain
	case frame.Strong:
		return doubted && differing(l) >= inStrong
	default: // a report does not say which of the three it is
		return differingNibbles(heard, verified, func(int) bool { return true }) >= min(inLean, inSpread) &&
			(doubted && differing(f.Layout(frame.Lean)) >= inLean || differing(f.Layout(frame.Spread)) >= inSpread ||
				differing(frame.FullLayout(l.Size(), f.ReadingLen(), 0)) >= inFull)
	}
}

// bursts counts the stretches in which two frames differ. Two equal bytes end one.
func bursts(a, b []byte) (count int) {
	equal := 2
	for i := range a {
		if a[i] == b[i] {
			equal++
			continue
		}
		if equal >= 2 {
			count++
		}
		equal = 0
	}
	return count
}

// differingNibbles counts the nibbles in which two frames differ, and only in bits of a certain kind.
func differingNibbles(a, b []byte, counts func(bit int) bool) (nibbles int) {
	for at := range a {
		for i, both := 2*at, a[at]^b[at]; both != 0; i, both = i+1, both>>4 {
			flips := both & 15
			if flips == 0 {
				continue
			}
			for flips != 0 && counts(4*i+bits.TrailingZeros8(flips)) {
				flips &= flips - 1
			}
			if flips == 0 {
				nibbles++
			}
		}
	}
	return nibbles
}
