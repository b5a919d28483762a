package counters

import (
	"encoding/binary"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A set that outlives its row is stored as uvarints, from the highest counter down:
//
//	| next | 1 if the highest counter was used | tracked | accounted from | for each open run: the closed counters above it, its length |

// Store appends a session's set to dst, which may grow to so many bytes. The oldest runs that do not fit are forgotten.
func Store(dst []byte, s *Sets, r table.Row, mostBytes int) []byte {
	const headBytes, runBytes = 4 * binary.MaxVarintLen32, 2 * binary.MaxVarintLen32
	own := s.copyOf(r)
	var stored []byte
	above, accountedFrom, tracked := own.Next(), own.accountedFrom(), uint32(own.Tracked())
	for _, open := range slices.Backward(own.open().and(runs{{0, own.Next()}})) {
		if len(dst)+headBytes+len(stored)+runBytes > mostBytes {
			s.forgotten, accountedFrom = s.forgotten+uint64(open.to-open.from), max(accountedFrom, open.to)
			tracked = min(tracked, own.Next()-open.to)
			continue
		}
		stored, above = appendUvarints(stored, above-open.to, open.to-open.from), open.from
	}
	var lastUsed uint32
	if own.Is(record.LastUsed) {
		lastUsed = 1
	}
	return append(appendUvarints(dst, own.Next(), lastUsed, tracked, accountedFrom), stored...)
}

func appendUvarints(dst []byte, values ...uint32) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, uint64(v))
	}
	return dst
}

// Stored is a set that Store wrote.
type Stored struct{ set set }

// ReadStored takes the rest of a cursor's bytes.
func ReadStored(c *codec.Cursor) Stored {
	next := func() uint32 { return uint32(c.Uvarint()) }
	own := closedBelow(next(), next() == 1)
	own.Session[record.TrackedAt] = byte(min(next(), own.Next(), record.WindowBits))
	own.account(next(), own.bottom())
	var open runs
	for above := own.Next(); len(c.Data) > 0; {
		to := above - min(above, next())
		if above = to - min(to, next()); above < to {
			open = open.with(run{above, to})
		}
	}
	for back := range uint32(own.Tracked()) {
		if _, isOpen := open.find(own.Next() - 1 - back); !isOpen {
			own.Session[record.WindowAt+back/8] |= 1 << (back % 8)
		}
	}
	own.gaps = open.and(runs{{0, own.bottom()}})
	return Stored{own}
}

// Next returns the counter from which on it has delivered none.
func (st Stored) Next() uint32 { return st.set.Next() }

// JoinInto is Sets.Join.
func (st Stored) JoinInto(s *Sets, r table.Row, clock time.Duration) { s.join(r, st.set, 0, clock) }
