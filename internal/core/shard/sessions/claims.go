package sessions

import (
	"math"
	"time"

	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// Frames under an ended session's address and key may still be its meter's, until another meter has those to itself.
// So from the fourth level on, the session's row has | the end of that claim, plus 1 (8) | after its remembered fingerprint.
const claimAt, claimEnd = rememberedAt + 1, rememberedAt + 9

// StillClaimed is the end of a claim whose keys no other meter has taken over.
const StillClaimed time.Duration = math.MaxInt64 - 1

// ClaimOf returns when an ended session's claim ends. One that ended below the fourth level has none.
func ClaimOf(m record.Session) (until time.Duration, has bool) {
	stored := time.Duration(le.Uint64(m[claimAt:]))
	return stored - 1, stored != 0
}

// SetClaim changes that, for a session that has ended.
func SetClaim(s *Store, r table.Row, until time.Duration) {
	le.PutUint64(s.edit(r)[claimAt:], uint64(until+1))
}
