package held

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

// Again plus its epoch is the number of a copy that is searched a second time, which has had its verdict and is not held.
// No held copy reaches it, so such a copy can pass through the search like any other and never gets a second verdict.
const Again uint64 = math.MaxUint64 - math.MaxUint32

// NewAgain returns such a copy, of a report that has some age at a time of the shard's clock.
func NewAgain(r record.Report, age record.Age, clock time.Duration) *Copy {
	return &Copy{Number: Again + uint64(age.Epoch), Report: r, Since: clock - time.Duration(age.WaitedS)*time.Second}
}

// AgeAgain returns the age of such a copy at a later time.
func (c *Copy) AgeAgain(clock time.Duration) record.Age {
	return record.Age{Epoch: record.Epoch(c.Number - Again), WaitedS: uint32((clock - c.Since) / time.Second)}
}

// First returns the number before which all copies have had their verdicts.
func (v *View) First() uint64 { return v.first }
