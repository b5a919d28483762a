// Package consumers has the places of a shard's registered readers in its reading feed,
// and so the position from which readings must stay.
package consumers

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/invariant"
)

const (
	// A credential may have namesOfOneOwner consumers. Once a shard has crowdedAt, it
	// may have only ownersFirstNames, so that a few owners cannot lock the rest out.
	namesOfOneOwner  = 256
	ownersFirstNames = 4
	crowdedAt        = 1024
	maxConsumers     = 4096

	maxInDoubt = 1024 // spans, for each consumer
	// A subscription with so many is sent nothing more. Only what it was sent before can then add to them.
	waitsAtSpans = 4096
)

type span struct{ from, to uint64 }

// consumer is a registered reader's place in this shard's readings.
//
// Invariant: inDoubt is sorted and lies below confirmed <= sent <= the feed's
// end, and sent never falls. A stream may send an offset only if its own
// advance carried sent past it, so no offset is sent twice.
type consumer struct {
	name            string
	confirmed, sent uint64
	holder, stream  uint64
	// began is sent as of the stream's claim. If a claim is applied again after
	// another's, this shows the stream that it did not send all since.
	began       uint64
	inDoubt     doubts
	tried       uint64 // its holders are done with the readings in doubt before it. It is 0 below the seventh level
	provisional bool   // other shards may lack the name
	unused      bool   // confirmed is still where it began
	// These only from the fifth.
	reused bool // the name may have had an earlier registration
	// withheld has its sparse spans, in order. They may overlap those of inDoubt.
	withheld []span
}

// Registry has a shard's consumers.
type Registry struct {
	end        func() uint64 // of the reading feed
	consumers  []*consumer
	needed     uint64 // readings before it are confirmed by all, for good
	holders    uint64 // how many holder numbers have been given out
	restoredAt uint64 // the feed's end at the last restore
	hold       Hold

	Removed  Removed
	Withheld Withheld
	Exact    Exact
}

// New returns an empty registry for a feed.
func New(end func() uint64) *Registry {
	s := &Registry{end: end}
	s.Withheld.of, s.Exact.of = s, s
	return s
}

func (c *consumer) oldestNeeded() uint64 {
	oldest := c.confirmed
	if len(c.inDoubt) > 0 {
		oldest = min(oldest, c.inDoubt[0].from)
	}
	if len(c.withheld) > 0 {
		oldest = min(oldest, c.withheld[0].from)
	}
	return oldest
}

func (s *Registry) consumer(name string) *consumer {
	if i := slices.IndexFunc(s.consumers, func(c *consumer) bool { return c.name == name }); i >= 0 {
		return s.consumers[i]
	}
	return nil
}

// withConsumer runs change on a consumer, and returns its failure or else the
// consumer's new state.
func (s *Registry) withConsumer(name string, change func(*consumer) *commandpb.Result) *commandpb.Result {
	c := s.consumer(name)
	if c == nil {
		return commandpb.Failure(codes.NotFound, fmt.Sprintf("no consumer %q is registered", name))
	}
	if was := c.confirmed; change != nil {
		if failed := change(c); failed != nil {
			return failed
		}
		c.unused = c.unused && c.confirmed == was
		s.Withheld.list(c, was)
	}
	invariant.Assert(c.confirmed <= c.sent, "a consumer has confirmed more than it was sent")
	s.raiseNeeded()
	result := &commandpb.Result{Confirmed: c.confirmed, Sent: c.sent, End: s.end(), Provisional: c.provisional, Unused: c.unused}
	if s.Exact.begun {
		result.Tried = new(c.tried)
	}
	for _, doubt := range c.inDoubt {
		result.InDoubt = append(result.InDoubt, &api.Span{From: doubt.from, To: doubt.to, Gap: doubt.gap})
	}
	result.InDoubt = append(result.InDoubt, s.Withheld.sparseSpans(c)...)
	return result
}

// raiseNeeded lets go of what all consumers have confirmed, if there are any.
func (s *Registry) raiseNeeded() {
	if len(s.consumers) == 0 {
		return
	}
	s.needed = s.end()
	if from, holds := s.hold.From(); holds {
		s.needed = from
	}
	for _, c := range s.consumers {
		s.needed = min(s.needed, c.oldestNeeded())
	}
	s.Withheld.dropSpent()
}

// HolderTieBits are the low bits of a holder number. A node fills them at
// random, since two registrations at once may draw the same holder number.
const HolderTieBits = 24

// Register adds a consumer if it is new, and draws a holder number. Holder numbers are the
// shard's and not the consumer's, so they go on rising if it is removed and
// registered again.
func (s *Registry) Register(name string) *commandpb.Result { return s.register(name, maxConsumers) }

// RegisterMarked is Register, but a consumer that it adds as provisional stays so until it is registered otherwise.
func (s *Registry) RegisterMarked(name string, provisional bool) *commandpb.Result {
	isNew := s.consumer(name) == nil
	result := s.Register(name)
	if c := s.consumer(name); c != nil {
		c.provisional, c.unused = provisional && (isNew || c.provisional), isNew || c.unused
		result.Provisional, result.Unused = c.provisional, c.unused
	}
	return result
}

func (s *Registry) register(name string, most int) *commandpb.Result {
	if s.consumer(name) == nil {
		if why := s.noRoomFor(name, most); why != "" {
			return commandpb.Failure(codes.ResourceExhausted, why)
		}
		s.consumers = append(s.consumers, &consumer{name: name, confirmed: s.needed, sent: s.needed, reused: s.Removed.mayHave(name)})
	}
	s.holders++
	result := s.withConsumer(name, nil)
	// The present holder's number may be another shard's, which has since lost data.
	result.Holder = max(s.holders, s.consumer(name).holder>>HolderTieBits+1) << HolderTieBits
	return result
}

// ownerOf returns the name of the consumer credential that may use a consumer's name.
func ownerOf(name string) string {
	owner, _, _ := strings.Cut(name, "/")
	return owner
}

// noRoomFor says why a new consumer cannot be registered, if it cannot.
func (s *Registry) noRoomFor(name string, most int) string {
	owner, owned := ownerOf(name), 0
	for _, c := range s.consumers {
		if ownerOf(c.name) == owner {
			owned++
		}
	}
	switch {
	case len(s.consumers) >= most:
		return fmt.Sprintf("at most %d consumers may be registered", most)
	case owned >= namesOfOneOwner, owned >= ownersFirstNames && len(s.consumers) >= crowdedAt:
		return fmt.Sprintf("%q has %d consumers, which is its quota: unregister some", owner, owned)
	}
	return ""
}

// Unregister removes a consumer, if there is one.
func (s *Registry) Unregister(name string) *commandpb.Result {
	s.endHoldIfSent(name)
	s.consumers = slices.DeleteFunc(s.consumers, func(c *consumer) bool { return c.name == name })
	s.raiseNeeded()
	return &commandpb.Result{}
}

// Confirm says that a consumer has handled all before a position. A holder's word covers only its own readings.
// Its claim listed those before, so any that are still unconfirmed have lost that listing, and get it again.
func (s *Registry) Confirm(p *commandpb.Position) *commandpb.Result {
	return s.withConsumer(p.GetName(), func(c *consumer) *commandpb.Result {
		if p.GetOffset() > s.end() {
			return commandpb.Failure(codes.InvalidArgument, fmt.Sprintf("offset %d is past the feed's end, %d", p.Offset, s.end()))
		}
		if began := min(p.GetBegan(), p.GetOffset()); c.confirmed < began {
			s.doubt(c, span{c.confirmed, began})
		}
		c.confirmed = max(c.confirmed, p.GetOffset())
		c.sent = max(c.sent, c.confirmed)
		return nil
	})
}

var errFenced = commandpb.Failure(codes.Aborted, "another holder has taken this subscription")

// Claim gives the shard to a stream. Holders are ordered, so a claim that was
// held up on its way cannot undo a later holder's. A holder that resumes and keeps what it
// was sent has none of that put in doubt, so it still counts against what may be sent ahead.
func (s *Registry) Claim(claim *commandpb.Claim) *commandpb.Result {
	resumes := claim.Handled != nil
	return s.withConsumer(claim.Name, func(c *consumer) *commandpb.Result {
		switch {
		case claim.Holder < c.holder, resumes && claim.Holder != c.holder:
			return errFenced
		case c.stream == claim.Stream:
			return nil
		case resumes:
			c.confirmed = max(c.confirmed, min(*claim.Handled, c.sent))
		}
		c.holder, c.stream, c.began = claim.Holder, claim.Stream, c.sent
		if c.confirmed < c.sent && (!resumes || !claim.Keeps) {
			s.doubt(c, span{c.confirmed, c.sent})
			c.confirmed = c.sent
		}
		return nil
	})
}

// Doubt lets a holder get past readings whose fate it does not know yet, without a new claim.
// Its spans are no failures, and may come for days, so it also keeps the list short enough for the holder to be sent more.
func (s *Registry) Doubt(d *commandpb.Doubt) *commandpb.Result {
	return s.withConsumer(d.GetName(), func(c *consumer) *commandpb.Result {
		if c.holder != d.GetHolder() {
			return errFenced
		}
		if to := min(d.GetTo(), c.sent); c.confirmed < to {
			s.doubt(c, span{c.confirmed, to})
			c.confirmed = to
		}
		c.inDoubt = c.inDoubt.shortened(s.Exact.begun)
		s.Exact.noteTried(c, min(d.GetTried(), c.confirmed))
		return nil
	})
}

func (s *Registry) doubt(c *consumer, sp span) { c.inDoubt = c.inDoubt.add(sp) }

func (c *consumer) awaitsSettling() bool {
	return len(c.inDoubt) >= waitsAtSpans
}

// Advance lets a stream send more.
func (s *Registry) Advance(a *commandpb.Advance) *commandpb.Result {
	return s.withConsumer(a.Name, func(c *consumer) *commandpb.Result {
		switch {
		case c.holder != a.Holder:
			return errFenced
		case c.stream != a.Stream, c.began != a.Began:
			return commandpb.Failure(codes.Unavailable, "the same holder has opened another stream")
		case c.awaitsSettling():
			return nil
		}
		c.sent = max(c.sent, min(a.To, c.confirmed+api.SubscriptionAhead, s.end()))
		return nil
	})
}

// Settle takes spans off the list of those in doubt.
func (s *Registry) Settle(settle *commandpb.Settle) *commandpb.Result {
	return s.withConsumer(settle.Name, func(c *consumer) *commandpb.Result {
		plain, sparse, most := slices.Clone(c.inDoubt), c.withheld, max(2*maxInDoubt, len(c.inDoubt)) // a longer list must be able to shrink
		for _, done := range settle.Spans {
			if done.Sparse {
				sparse = without(sparse, done)
			} else {
				plain = plain.without(done)
			}
			if len(plain) > most && !s.Exact.begun || len(sparse) > 2*maxInDoubt {
				return commandpb.Failure(codes.ResourceExhausted, "too many separate spans would be in doubt: settle whole ones")
			}
		}
		if s.Exact.begun && len(plain) > len(c.inDoubt) {
			plain = plain.shortened(true)
		}
		c.inDoubt, c.withheld = plain, slices.DeleteFunc(sparse, func(sp span) bool { return s.Withheld.count(sp) == 0 })
		return nil
	})
}

func without(spans []span, done *api.Span) (rest []span) {
	for _, doubt := range spans {
		if before := min(doubt.to, done.From); doubt.from < before {
			rest = append(rest, span{doubt.from, before})
		}
		if after := max(doubt.from, done.To, done.From); after < doubt.to {
			rest = append(rest, span{after, doubt.to})
		}
	}
	return rest
}

// Needed returns the offset from which readings must be kept.
func (s *Registry) Needed() uint64 { return s.needed }

// Len counts the consumers.
func (s *Registry) Len() int { return len(s.consumers) }

// Lags returns how far each consumer has come.
func (s *Registry) Lags() []*api.ConsumerLag {
	lags := make([]*api.ConsumerLag, len(s.consumers))
	for i, c := range s.consumers {
		lags[i] = &api.ConsumerLag{Name: c.name, OldestNeeded: c.oldestNeeded(), Confirmed: c.confirmed, AwaitsSettling: c.awaitsSettling()}
		for _, doubt := range c.inDoubt {
			lags[i].InDoubt += doubt.to - doubt.from - doubt.gap
		}
		for _, doubt := range c.withheld {
			lags[i].InDoubt += s.Withheld.count(doubt)
		}
	}
	return lags
}

// Release is the one case in which a consumer's sent falls: its holder has
// stopped for good, and vouches that it used nothing from some offset on.
//
// The holder's own reconnections may have listed those readings as in doubt.
// Any that have been settled since may be gone, so it goes back no further than
// the span that reaches up to confirmed.
func (s *Registry) Release(r *commandpb.Release) *commandpb.Result {
	return s.withConsumer(r.GetName(), func(c *consumer) *commandpb.Result {
		if c.holder != r.GetHolder() {
			return errFenced
		}
		if last := len(c.inDoubt) - 1; last >= 0 && c.inDoubt[last].to == c.confirmed && r.From < c.confirmed {
			c.inDoubt, c.confirmed = c.inDoubt.takeBack(r.From)
		}
		c.sent, c.stream = min(c.sent, max(r.GetFrom(), c.confirmed)), 0
		c.tried = min(c.tried, c.sent)
		return nil
	})
}

// Get returns how a consumer stands.
func (s *Registry) Get(name string) *commandpb.Result { return s.withConsumer(name, nil) }

// AssumeSent must come before a claim in a shard that has accepted a loss, in which
// the record of what the claim's holder was sent may be among what was lost.
func (s *Registry) AssumeSent(claim *commandpb.Claim) {
	if c := s.consumer(claim.Name); claim.Handled != nil && c != nil && c.holder == claim.Holder && c.stream != claim.Stream {
		c.sent = max(c.sent, *claim.Handled)
	}
}

// AssumeAllSent is for a restored backup, after which subscriptions may have been sent all that it has.
func (s *Registry) AssumeAllSent() {
	for _, c := range s.consumers {
		c.sent, c.unused = s.end(), false
		s.Exact.noteTried(c, c.sent) // only an operator has those sent again
	}
}
