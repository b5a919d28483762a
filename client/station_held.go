package client

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// held has the reports that the present link's node has refused for their shards' sake. That node has counted
// them, and invites them back as each shard has room. The other shards' reports go on meanwhile.
type held struct {
	byShard map[uint32]*queue
	// Only reports in flight show whether the node has failed. So at askAt a station that has none sends one uninvited.
	askAt time.Time
}

// hold sets a report aside. The caller holds mu, here and below.
func (s *Station) hold(p *pending, shard uint32, fullFor time.Duration, now time.Time) {
	q := s.held.byShard[shard]
	if q == nil {
		q = new(queue)
		s.held.byShard[shard] = q
	}
	q.push(p)
	s.held.askAt = now.Add(max(fullFor, askEvery))
}

// hearInvitations must follow the refusals of the same receipt, which they may be for.
func (s *Station) hearInvitations(invitations []*api.Invitation, now time.Time) {
	for _, i := range invitations {
		s.release(i.Shard, int(min(i.Reports, DefaultMaxPending)), now)
		s.held.askAt = now.Add(askEvery)
	}
}

// release makes some of a shard's reports ready to go, oldest first.
func (s *Station) release(shard uint32, reports int, now time.Time) {
	q := s.held.byShard[shard]
	if q == nil {
		return
	}
	for ; reports > 0 && q.head != nil; reports-- {
		s.requeue(q.head, now)
	}
	if q.head == nil {
		delete(s.held.byShard, shard)
	}
}

// releaseAll is for a new link, whose node knows nothing of them.
func (s *Station) releaseAll(now time.Time) {
	for _, shard := range slices.Sorted(maps.Keys(s.held.byShard)) {
		s.release(shard, s.held.byShard[shard].size, now)
	}
}

func (s *Station) askIfIdle(l *link, now time.Time) {
	if len(s.held.byShard) == 0 {
		return
	}
	if !now.Before(s.held.askAt) {
		if s.held.askAt = now.Add(askEvery); l.inFlight()+s.liveWaiting()+s.backlog.size == 0 {
			s.release(slices.Min(slices.Collect(maps.Keys(s.held.byShard))), 1, now)
		}
	}
	s.wakeBy(s.held.askAt)
}
