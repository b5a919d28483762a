package sessions

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Frames under an ended session's address and key may still be its meter's, until another meter has those to itself.
// So the session's row has | the end of that claim, plus 1 (8) | after its remembered fingerprint.
const claimAt, claimEnd = rememberedAt + 1, rememberedAt + 9

// StillClaimed is the end of a claim whose keys no other meter has taken over.
const StillClaimed time.Duration = math.MaxInt64 - 1

// ClaimOf returns when an ended session's claim ends. One that ended below the fourth level has none.
func ClaimOf(m record.Session) (until time.Duration, has bool) {
	stored := time.Duration(le.Uint64(m[claimAt:]))
	return stored - 1, stored != 0
}

// It also has the time of day at which the claim ended, in Unix ms: the low four bytes
// after the claim, and the high two after the time at which the row may be freed.
const handoverLowAt, handoverEnd, handoverHighAt = claimEnd, claimEnd + 4, freeAt + 8

// HandoverMs returns that time of an ended session, or 0 if it has none.
func HandoverMs(m record.Session) int64 {
	return int64(le.Uint16(m[handoverHighAt:]))<<32 | int64(le.Uint32(m[handoverLowAt:]))
}

// DateHandover sets it, unless the session has one: a later estimate would be a worse one.
func DateHandover(s *Store, r table.Row, unixMs int64) {
	if m := s.At(r); m.Is(record.Ended) && HandoverMs(m) == 0 && unixMs > 0 && unixMs < 1<<48 {
		m = s.edit(r)
		le.PutUint32(m[handoverLowAt:], uint32(unixMs))
		le.PutUint16(m[handoverHighAt:], uint16(unixMs>>32))
	}
}

// SetClaim changes the end of the claim, for a session that has ended.
func SetClaim(s *Store, r table.Row, until time.Duration) {
	le.PutUint64(s.edit(r)[claimAt:], uint64(until+1))
}
