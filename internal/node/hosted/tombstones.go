package hosted

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// inquirer reads the archive for a term's commands, off the group's goroutine.
type inquirer struct {
	shard *Shard
	last  chan struct{} // closed once the last request is back in the inbox
}

func (s *Shard) newInquirer() *inquirer {
	first := make(chan struct{})
	close(first)
	return &inquirer{s, first}
}

// inquire brings requests back in the order in which they came, so that none is overtaken by its own resend.
func (i *inquirer) inquire(r routing.Request, inquiry *leader.Inquiry) {
	s, before, done := i.shard, i.last, make(chan struct{})
	i.last = done
	s.env.Process.Go(func() {
		defer close(done)
		var err error
		r.Body, err = inquiry.Answer(s.tombstones)
		loop.Await(s.env.Process, before)
		if err != nil || !s.enqueue(r) { // damage is mended, and the request sent again
			r.Decline()
		}
	})
}

// forgetRemoved has each leader go through its directory once a day. What fails is done on another.
func forgetRemoved(ctx context.Context, set *Set) {
	const parts = 144
	env := set.env
	part := int(env.ticketBase % parts) // so that frequent restarts leave none out
	loop.Every(ctx, env.Process, env.Sweeping.OrUsual().Sweep, func() {
		part = (part + 1) % parts
		for _, s := range set.Shards() {
			if s.Replica.Status().Leading {
				s.forgetRemoved(ctx, part, parts)
			}
		}
	})
}

func (s *Shard) forgetRemoved(ctx context.Context, part, parts int) {
	const patience = 2 * time.Second
	env, read := s.env, make(chan struct{})
	ticket := &commandpb.Ticket{Clocks: map[uint32]uint64{env.ID: env.ticketClock()}} // only this leader reads it
	var struck []*commandpb.SessionRef
	if !s.Visit(func(state *shard.State) { struck = state.Struck(part, parts); close(read) }) || !env.Process.Wait(ctx, read, patience) || len(struck) == 0 {
		return
	}
	err := registry.Registry{Shards: env.Router.Shards().Under(ticket, env.Process.Wall())}.Forget(ctx, struck)
	env.Logger.Debug("looked for removed meters to forget", "shard", s.number, "sessions", len(struck), "error", err)
}

// Tombstones answers a replica whose archive is damaged.
func Tombstones(set *Set, r *peerpb.TombstonesRequest) (*peerpb.Blocks, error) {
	page := &peerpb.Blocks{}
	return page, onSibling(set, r.Replica, func(s *Shard) (err error) {
		a := s.tombstones
		if r.Cold {
			a = s.cold
		}
		page.Data, err = a.Page(r.Spills, r.After)
		return err
	})
}
