package virtual

import (
	"time"
	"unsafe"
)

// someReading has a monotonic reading, which nothing but time.Now can give a Time.
var someReading = time.Now()

// timeFields is the layout of a time.Time. TestAStepOfTheClockChangesNoInterval fails if that changes.
type timeFields struct {
	wall      uint64
	monotonic int64
	location  *time.Location
}

// withMonotonic returns a time of day as time.Now does. Code may then rely, as it does on
// a real machine, on the difference of two such times when the clock is stepped between them.
func withMonotonic(wall time.Time, monotonic time.Duration) time.Time {
	t := someReading.Add(wall.Sub(someReading))
	fields := (*timeFields)(unsafe.Pointer(&t))
	fields.monotonic, fields.location = int64(monotonic), nil
	return t
}
