package netserver

import (
	"context"
	"fmt"
	"time"

	"fernmoor.example/reweave/internal/edge/forward"
)

// Reach sees whether the server answers. After it, Run need not wait for a first answer.
func (s *Server) Reach(ctx context.Context, from forward.Source) error {
	if !s.pusher.AnsweredSince(time.Time{}) {
		return s.checkAddress(ctx, from.Client.ReadVerdicts)
	}
	ctx, cancel := context.WithTimeout(ctx, forward.ReachWithin) // a takeover takes two looks
	defer cancel()
	if !s.answers(ctx) {
		return fmt.Errorf("the network server at %s has stopped answering", s.pusher.Address)
	}
	return nil
}
