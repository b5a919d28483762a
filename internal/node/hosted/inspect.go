package hosted

import (
	"errors"
	"fmt"

	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/store/feed"
)

// Inspection is a replica that has just applied an entry, or with no Entry has installed a snapshot. A simulation
// compares it with the other replicas at the same index. Its Entry and State are valid only during the call.
type Inspection struct {
	Replica *Shard
	Shard   int
	Index   uint64
	Entry   []byte
	State   *shard.State
	// FlatOut says that it leads, and that its kept frames take all the work that they may.
	FlatOut bool
}

func (s *Shard) inspect(entry []byte) {
	if s.env.Inspect != nil {
		s.env.Inspect(Inspection{s, s.number, s.Replica.Applying(), entry, s.state, s.term != nil && s.term.leader.RetriesBehind()})
	}
}

// ReadKept reads every kept frame that the shard counts as waiting, if the replica is current. It
// returns an error that wraps feed.ErrExpired if one of them has been deleted.
func (s *Shard) ReadKept() error {
	reader, at := s.kept.NewReader(), s.summary.Load()
	for offset := at.kept.First; at.current && offset < at.kept.End; {
		run, err := reader.Read(offset)
		if now := s.summary.Load(); !now.current || errors.Is(err, feed.ErrExpired) && now.kept.First > offset {
			return nil // it has stopped waiting meanwhile
		} else if err != nil {
			return fmt.Errorf("kept frame %d, of those from %d to %d: %w", offset, at.kept.First, at.kept.End, err)
		}
		from := offset
		for read := range run.All() {
			offset = read + 1
		}
		if offset == from {
			return fmt.Errorf("the feed of kept frames ends at %d, and not %d: %w", offset, at.kept.End, feed.ErrExpired)
		}
	}
	return nil
}

// Oldest returns the position of the first reading, and of the first kept frame, that the replica has.
func (s *Shard) Oldest() (reading, kept uint64, err error) {
	reading, err = s.Readings.Oldest()
	if err == nil {
		kept, err = s.kept.Oldest()
	}
	return reading, kept, err
}
