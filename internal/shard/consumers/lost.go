package consumers

import (
	"fmt"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// A name that is new to a shard may have been registered in a part of its
// history that was lost, and been sent readings there. A subscription must find those in doubt, and not get them again.

// NoteRestore records the end of a restored backup. A sealed shard has no fork that would show it.
func (s *Registry) NoteRestore() { s.restoredAt = s.end() }

// AssumeSentBefore is for a name that has just been added, and the position of the feed's last fork. It returns the consumer's sent.
func (s *Registry) AssumeSentBefore(name string, fork uint64) uint64 {
	c := s.consumer(name)
	c.sent = max(c.sent, fork, s.restoredAt)
	s.Exact.noteTried(c, c.sent)
	return c.sent
}

// Reinstate comes before the claim of a holder that resumes and keeps what it was sent. If it is later than the
// holder on record, its first claim was lost at the fork, with all that this listed. So what is unconfirmed before
// its place is listed, and it settles its own part. Once another has been sent newer readings, it stays fenced.
func (s *Registry) Reinstate(claim *commandpb.Claim, fork uint64) {
	c := s.consumer(claim.Name)
	if c == nil || claim.Handled == nil || claim.Holder <= c.holder || max(*claim.Handled, c.sent) > fork {
		return
	}
	defer s.Withheld.list(c, c.confirmed)
	if handled := *claim.Handled; c.confirmed < handled {
		s.doubt(c, span{c.confirmed, handled})
		c.confirmed, c.sent = handled, max(c.sent, handled)
	}
	c.holder, c.unused = claim.Holder, c.unused && len(c.inDoubt) == 0
}

// ReinstateToRelease is Reinstate for a holder that stops without having resumed. It stays fenced
// if another has been sent any of what it gives back, so that its release never lowers sent.
func (s *Registry) ReinstateToRelease(r *commandpb.Release, fork uint64) {
	s.Reinstate(&commandpb.Claim{Name: r.GetName(), Holder: r.GetHolder(), Handled: new(r.GetFrom())}, min(fork, r.GetFrom()))
}

// FinalNames lists the consumers that every shard has had.
func (s *Registry) FinalNames() (names []string) {
	for _, c := range s.consumers {
		if !c.provisional {
			names = append(names, c.name)
		}
	}
	return names
}

// WouldMiss is the refusal of a name that comes after the hold.
func WouldMiss(name string) string {
	return fmt.Sprintf("no consumer %q is registered. If a restore or an accepted loss has undone its registration, it has missed readings since. "+
		"To begin without those, or if it is new, run `reweave consumers register %[1]s`", name)
}
