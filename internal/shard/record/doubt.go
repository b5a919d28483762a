package record

import "fernmoor.example/reweave/internal/shard/codec"

// Stores is a set of forwarders' tables and topics, each by its topology.WitnessBit.
type Stores uint8

// Doubt says that a cluster which a restore replaced may have delivered a reading too.
type Doubt struct {
	Is bool
	// StoredBy has those in which the restore found it.
	StoredBy Stores
}

// WithheldReading is ErasedReading for one that its reader can still have, by a replay. It must not be changed.
var WithheldReading = []byte{25: readingErased | ReadingInDoubt, 30: 0}

// DoubtOf returns that of a record of the reading feed.
func DoubtOf(record []byte) Doubt {
	const flagsAt, fixed = 25, 27
	if len(record) < fixed || record[flagsAt]&ReadingInDoubt == 0 {
		return Doubt{}
	}
	c := codec.Cursor{Data: record[fixed:]}
	c.Small()
	c.Small()
	c.Small()
	_, _, _, storedBy := FlaggedFields(&c, record[flagsAt])
	return Doubt{true, Stores((&codec.Cursor{Data: storedBy}).U8())}
}
