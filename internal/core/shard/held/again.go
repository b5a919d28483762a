package held

import "math"

// A copy that is searched a second time has had its verdict, and is not held. It has one of these
// numbers, which no held copy reaches, so it can pass through the search like any other and never gets a second verdict.
const (
	// Again is for one that came after the last erasure, and AgainAfterErasure for one that may be an erased meter's.
	Again             uint64 = math.MaxUint64 - 1
	AgainAfterErasure uint64 = math.MaxUint64
)

// First returns the number before which all copies have had their verdicts.
func (v *View) First() uint64 { return v.first }
