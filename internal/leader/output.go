package leader

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// RequestID is the caller's name for a request to a Leader.
type RequestID uint64

// Nobody is the id of a request that needs no Answer.
const Nobody RequestID = 0

// Answer says that a request has taken effect, and is stored. A request that has
// none when the term ends may or may not be.
type Answer struct {
	To      RequestID
	Refused []Refused         // of Admit: the reports that it did not take
	Finding []byte            // of Try, encoded
	Result  *commandpb.Result // of Execute
	// Moved, of Admit or Try, says that the shard was sealed first. The request did nothing, and is for its children.
	Moved bool

	commandsBefore uint64 // in the term's entries
}

// Refused is a report that Admit did not take, by its place in the batch.
type Refused struct {
	Index  int
	Reason api.RefusalReason
}

// Output is the work that a Leader has for its caller, apart from entries.
type Output struct {
	Answers []Answer
	// Searches are for the held copies that no recent frame explains.
	Searches []*SearchRequest
	// Waits are how long the held copies that have got their verdicts waited.
	Waits []time.Duration
	// Retry, unless it is nil, must be passed to retry.Index.Gather, on any goroutine.
	Retry *retry.Round
}

// Output returns what has come up since the last call. It is valid until the next.
func (l *Leader) Output() *Output {
	l.out, l.given = l.given, l.out
	clear(l.out.Answers)
	clear(l.out.Searches)
	l.out = Output{Answers: l.out.Answers[:0], Searches: l.out.Searches[:0], Waits: l.out.Waits[:0]}
	return &l.given
}
