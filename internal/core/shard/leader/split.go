package leader

import (
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/kept"
)

// seal leaves a leader with nothing but the commands of a shard that has been split.
func (l *Leader) seal() {
	l.MaxHeld, l.KeptRoom = 0, 0
	l.recent, l.homes, l.holding = newRecent(0), nil, 0
	l.checks, l.sweeps = checks{term: l.term, retries: &l.retries}, sweeps{term: l.term}
	l.retries.resume(l.term, 0)
	l.searches.resume(l.term, &l.retries, 0)
}

// hearSealed is hear for the entry that seals the shard, and for later ones. The rows that earlier events name have gone.
func (l *Leader) hearSealed(e *event) {
	switch e.kind {
	case eventRecovered, eventExecuted:
		l.hear(e)
	case eventMoved:
		l.answer(Answer{To: pop(&l.recoveries), Moved: true})
	case eventSealed:
		l.sealedBy = l.commandsWritten - uint64(len(l.commands))
		l.seal()
	default:
	}
}

// sides is the part of a Retry that finds out which child of a split gets each kept frame.
type sides struct {
	whole    codec.Range
	from, to uint64
	data     []byte
}

func (t *term) unsorted() bool {
	_, from, to := t.shard.Kept.Unsorted()
	return from < to
}

// find needs an index that covers a Retry's frames.
func (s *sides) find(x *KeptIndex) {
	const atOnce = 8 * entry.UsualBytes
	if s.from < s.to {
		s.from = max(s.from, x.first)
		s.data = kept.AppendSides(nil, s.whole, x.addrs[s.from-x.first:][:min(max(s.to, s.from)-s.from, atOnce)])
	}
}

func (t *term) reportSides(s *sides) {
	t.step(entry.Step{Code: entry.Sorted, Number: s.from, Data: s.data})
	s.data = nil
}
