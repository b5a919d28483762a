package record

import "fernmoor.example/reweave/internal/shard/codec"

// BlankReading zeroes the payload in a record of the reading feed, and every frame that carried it.
// The record keeps its size and its form, so that it can still be packed, and known as its meter's.
func BlankReading(record []byte) {
	const flagsAt, fixed = 25, 27
	c := codec.Cursor{Data: record}
	flags := c.Take(fixed)[flagsAt]
	for range 3 { // the payload, the standard frame and the rebuilt one
		clear(c.Small())
	}
	expected, _, _, _ := FlaggedFields(&c, flags)
	clear(expected)
	for r := range Reports(c.Data) {
		clear(r.Frame())
	}
}
