package feedserver

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/shard/erased"
)

var noErasures erased.List

// A batch can wait seconds for a peer's types or labels, and an erasure may have returned meanwhile. Its reader
// then asks again. A batch that has waited less than staleAfter is no older than one that is on its way.
const staleAfter = 100 * time.Millisecond

var errErasedMeanwhile = status.Error(codes.Unavailable, "a meter was erased while a batch waited for another node")

func (f *follower) erasures() *erased.List {
	if f.Erased == nil {
		return &noErasures
	}
	return f.Erased()
}

// floor returns the offset before which the shard has forgotten whose records were erased. Those records
// have passed their age. They are refused as such, since to call them all erased would hide a gap from the reader.
func (f *follower) floor(list *erased.List) uint64 {
	position := list.Floors.Readings
	if f.feed == f.Verdicts {
		position = list.Floors.Verdicts
	}
	if position == 0 { // whose offset may be in a later era
		return 0
	}
	return f.feed.Forks().Offset(position)
}

// errMissesErasures stops a reader that does not follow splits. It is older than erasures too, and would take an erased record for an empty one.
var errMissesErasures = status.Error(codes.FailedPrecondition, "a meter has been erased, and this program would take the places of its records for empty ones: "+
	"upgrade it, and it goes on from its cursors. A program that calls the API itself must set follows_splits, and pass over records that have erased set")

// checkUnderstood fails once the feed may have something that its reader would get wrong. A replay does not say who reads it.
func (f *follower) checkUnderstood() error {
	switch {
	case f.followsSplits || f.replay:
		return nil
	case f.server.hasSplit():
		return errMissesSplits
	case f.erasures().Heard(erased.Whenever).HasAny():
		return errMissesErasures
	}
	return nil
}
