package shard

import (
	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/control"
)

// takeBack is the one case in which a consumer's sent falls: its holder has
// stopped for good, and vouches that it used nothing from some offset on.
//
// The holder's own reconnections may have listed those readings as in doubt.
// Any that have been settled since may be gone, so it goes back no further than
// the span that reaches up to confirmed.
func (s *State) takeBack(r *control.Release) *control.Result {
	if !s.modern() {
		return failure(codes.Unimplemented, "readings cannot be released until every node is upgraded")
	}
	return s.withConsumer(r.GetName(), func(c *consumer) *control.Result {
		if c.holder != r.GetHolder() {
			return errFenced
		}
		if last := len(c.inDoubt) - 1; last >= 0 && c.inDoubt[last].to == c.confirmed && r.From < c.confirmed {
			c.confirmed = max(r.From, c.inDoubt[last].from)
			c.inDoubt[last].to = c.confirmed
			if c.inDoubt[last].from == c.confirmed {
				c.inDoubt = c.inDoubt[:last]
			}
		}
		c.sent, c.stream = min(c.sent, max(r.GetFrom(), c.confirmed)), 0
		return nil
	})
}
