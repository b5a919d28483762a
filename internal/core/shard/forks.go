package shard

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/store/numbering"
)

// A State counts in positions, and its commands and their results in offsets.
// They differ once it has forked: see package numbering.
//
// A fork is a log entry of its own, | version 2 (1) | base (8) |, and an image
// that has forks has a version of its own. A release that would number the
// records wrongly then stops, and a shard that never forked stores nothing new.
const (
	forkEntryVersion = 2
	// forkedImage is added to an image's version if its head ends with a counted
	// list of forks, each | base (8) | readings before it (8) | verdicts before it (8) |.
	forkedImage = 2
)

// Forks returns the numbering of each feed.
func (s *State) Forks() (readings, verdicts numbering.Forks) { return s.readingForks, s.verdictForks }

// Fork returns an entry that makes both feeds' offsets go on from base, or nil
// if they are past it. It must be the term's first.
func (l *Leader) Fork(base uint64) []byte {
	if base <= l.state.readingForks.Last().Base {
		return nil
	}
	l.inFlight = append(l.inFlight, nil)
	return le.AppendUint64([]byte{forkEntryVersion}, base)
}

func (s *State) applyFork(c *cursor) error {
	if base := c.u64(); base > s.readingForks.Last().Base {
		s.addFork(base, s.readingsEnd(), s.totals.verdicts)
	}
	return c.err()
}

func (s *State) addFork(base, readings, verdicts uint64) {
	s.readingForks = append(slices.Clip(s.readingForks), numbering.Fork{At: readings, Base: base})
	s.verdictForks = append(slices.Clip(s.verdictForks), numbering.Fork{At: verdicts, Base: base})
}

// appendForks ends an image's head, and returns what to add to its version.
func (s *State) appendForks(head []byte) (_ []byte, addToVersion byte) {
	if len(s.readingForks) == 0 && !s.modern() {
		return head, 0
	}
	head = appendWords(head, uint64(len(s.readingForks)))
	for i, fork := range s.readingForks {
		head = appendWords(head, fork.Base, fork.At, s.verdictForks[i].At)
	}
	if s.final() {
		return head, finalImage
	}
	if s.modern() {
		return head, modernImage
	}
	return head, forkedImage
}

func (s *State) readForks(c *cursor) error {
	for n := c.u64(); n > 0 && !c.short; n-- {
		s.addFork(c.u64(), c.u64(), c.u64())
	}
	return c.err()
}

// offsetsIn returns the fields of a command that hold an offset of a reading.
func offsetsIn(command *control.Command) (fields []*uint64) {
	if confirm := command.GetConfirm(); confirm != nil {
		fields = append(fields, &confirm.Offset)
	}
	if claim := command.GetClaim(); claim != nil && claim.Handled != nil {
		fields = append(fields, claim.Handled)
	}
	if advance := command.GetAdvance(); advance != nil {
		fields = append(fields, &advance.To, &advance.Began)
	}
	if release := command.GetRelease(); release != nil {
		fields = append(fields, &release.From)
	}
	for _, span := range command.GetSettle().GetSpans() {
		fields = append(fields, &span.From, &span.To)
	}
	return fields
}

// executeInOffsets runs a command, and changes it. The offset of a lost reading
// becomes the position of the fork, so it confirms and settles nothing newer.
func (s *State) executeInOffsets(command *control.Command) *control.Result {
	forks := s.readingForks
	if len(forks) == 0 {
		return s.execute(command)
	}
	for _, field := range offsetsIn(command) {
		position, known := forks.Position(*field)
		if !known || command.GetSettle() == nil && position > s.readingsEnd() {
			return failure(codes.InvalidArgument, fmt.Sprintf("offset %d is past the feed's end, or of a history that was given up with accept-loss", *field))
		}
		*field = position
	}
	// The record of what a holder was sent may be among what was lost.
	if claim := command.GetClaim(); claim != nil && claim.Handled != nil {
		if c := s.consumer(claim.Name); c != nil && c.holder == claim.Holder && c.stream != claim.Stream {
			c.sent = max(c.sent, *claim.Handled)
		}
	}
	result := s.execute(command)
	switch command.Op.(type) {
	case *control.Command_Register, *control.Command_GetConsumer, *control.Command_Claim, *control.Command_Advance,
		*control.Command_Confirm, *control.Command_Settle, *control.Command_Ends:
		if result.Code == uint32(codes.OK) {
			s.toOffsets(result)
		}
	}
	return result
}

// toOffsets also splits the spans in doubt at each fork, so that they have no gaps.
func (s *State) toOffsets(r *control.Result) {
	forks, unconfirmed, doubts := s.readingForks, r.End-r.Confirmed, r.InDoubt
	r.Confirmed, r.Sent, r.End = forks.Offset(r.Confirmed), forks.Offset(r.Sent), forks.Offset(r.End)
	r.VerdictsEnd, r.Gap, r.InDoubt = s.verdictForks.Offset(r.VerdictsEnd), r.End-r.Confirmed-unconfirmed, nil
	for _, doubt := range doubts {
		for at := doubt.From; at < doubt.To; {
			count := forks.Consecutive(at, doubt.To)
			r.InDoubt = append(r.InDoubt, &api.Span{From: forks.Offset(at), To: forks.Offset(at) + count})
			at += count
		}
	}
}
