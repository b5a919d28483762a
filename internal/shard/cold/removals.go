package cold

import (
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
)

// A removal is stamped in its meter's home. The name shows only a hash of the EUI, so both children of a split keep it.
func (m meter) removal() name { return nameOf(m.key, removalKind, m.rest) }

// StampRemoval remembers a meter's last for good.
func (s *Store) StampRemoval(eui uint64, clock time.Duration) {
	s.set(meterOf(eui).removal(), codec.AppendWords(nil, uint64(max(clock, 1))), clock)
	s.anyRemoval = true
}

// RemovalStamp returns 0 if there is none. Only a command that has sought the meter's removal may ask.
func (v *View) RemovalStamp(eui uint64) uint64 {
	if !v.anyRemoval {
		return 0
	}
	value, _ := v.find(meterOf(eui).removal())
	return (&codec.Cursor{Data: value}).U64()
}
