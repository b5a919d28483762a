package shard

import (
	"time"

	"fernmoor.example/reweave/internal/control"
)

// RequestID is the caller's name for a request to a Leader.
type RequestID uint64

// Nobody is the id of a request that needs no Answer.
const Nobody RequestID = 0

// Answer says that a request has taken effect, and is stored. A request that has
// none when the term ends may or may not be.
type Answer struct {
	To      RequestID
	Refused []Refused       // of Admit: the reports that it did not take
	Finding []byte          // of Try, encoded
	Result  *control.Result // of Execute
}

// Output is the work that a Leader has for its caller, apart from entries.
type Output struct {
	Answers []Answer
	// Suspects are the held copies that no recent frame explains, for the search.
	Suspects []*Suspect
	// Waits are how long the held copies that have got their verdicts waited.
	Waits []time.Duration
	// Retry, unless it is nil, must be passed to KeptIndex.Gather, on any goroutine.
	Retry *Retry
}

// Output returns what has come up since the last call. It is valid until the next.
func (l *Leader) Output() *Output {
	l.out, l.given = l.given, l.out
	clear(l.out.Answers)
	clear(l.out.Suspects)
	l.out = Output{Answers: l.out.Answers[:0], Suspects: l.out.Suspects[:0], Waits: l.out.Waits[:0]}
	return &l.given
}

func (l *Leader) answer(a Answer) {
	if a.To != Nobody {
		l.out.Answers = append(l.out.Answers, a)
	}
}

// RunAlone ticks, and commits every entry at once, as in a shard with no other replica.
func (l *Leader) RunAlone(now time.Duration) (*Output, error) {
	l.Tick(now)
	for entry := l.Flush(now); entry != nil; entry = l.Flush(now) {
		events, err := l.state.Apply(entry)
		if err != nil {
			return nil, err
		}
		l.Applied(events)
		l.Recycle(entry)
	}
	return l.Output(), nil
}
