package api

// EraShift gives an offset's era: how many times its shard had accepted a loss
// when the record was stored. Offsets are consecutive within an era.
const EraShift = 48

// Jumps reports whether an offset is of a later era than a cursor. Only then may
// a stream go from the cursor to that offset with no record in between.
func Jumps(cursor, offset uint64) bool { return offset>>EraShift > cursor>>EraShift }
