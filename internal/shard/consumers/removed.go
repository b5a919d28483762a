package consumers

import (
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A confirmation with no ticket may have been sent at any time, and so under any
// registration of its name. It is safe only for a name that has had one, so the shard remembers those that were removed.

// Removed lists those names.
type Removed []string

// Once the list has maxRemoved names it never changes, and every new name counts as reused.
const maxRemoved = 1024

// NoteRemoval comes before Unregister.
func (s *Registry) NoteRemoval(name string) {
	if s.consumer(name) != nil && !s.Removed.mayHave(name) {
		s.Removed = append(s.Removed, name)
	}
}

func (r *Removed) mayHave(name string) bool {
	return len(*r) >= maxRemoved || slices.Contains(*r, name)
}

var errUndated = commandpb.Failure(codes.InvalidArgument, "this name has been removed and registered again, so a call with no ticket could be an old one, "+
	"and make it miss readings: call GetConsumerTicket first, and send what it gives")

// CheckDated returns a failure for a confirmation or settlement that may be of an earlier registration.
func (s *Registry) CheckDated(name string, ticket *commandpb.Ticket) *commandpb.Result {
	if c := s.consumer(name); ticket == nil && c != nil && c.reused {
		return errUndated
	}
	return nil
}

// AppendHead appends each name after its length (1).
func (r *Removed) AppendHead(head []byte) []byte {
	for _, name := range *r {
		head = codec.AppendSmall(head, []byte(name))
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (r *Removed) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		*r = append(*r, string(c.Small()))
	}
}
