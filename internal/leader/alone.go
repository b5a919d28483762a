package leader

import (
	"time"

	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/shard/effects"
)

// Machine is a *shard.State, as far as Alone needs it.
type Machine interface {
	derived.Shard
	Apply(entry []byte, leader effects.Listener) error
}

// Alone leads a shard that has no other replica.
type Alone struct {
	*Leader
	state Machine
}

// NewAlone is New for such a shard.
func NewAlone(state Machine, appliedAt, now time.Duration, settings Settings) *Alone {
	return &Alone{New(state, appliedAt, now, settings), state}
}

// Commit applies one of the leader's entries.
func (l *Alone) Commit(entry []byte) error {
	err := l.state.Apply(entry, l.Listener())
	if err == nil {
		l.Applied()
	}
	return err
}

// Run ticks, and commits every entry at once.
func (l *Alone) Run(now time.Duration) (*Output, error) {
	l.Tick(now)
	for next := l.Flush(now); next != nil; next = l.Flush(now) {
		if err := l.Commit(next); err != nil {
			return nil, err
		}
		l.Recycle(next)
	}
	return l.Output(), nil
}
