package intake

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
)

// A station that guessed when a shard has room again would be refused many times for each report. So the
// node counts what it has refused, and invites so many back as the shard's credit and its own limit have room for.

// waitingList has the streams whose stations hold reports back for one shard. They take turns.
type waitingList struct {
	order   []*stream
	held    map[*stream]int
	reports int           // of all
	since   time.Duration // when the first was refused
}

// live reports whether the reports have waited for so short a time that they will come back as live ones.
func (w *waitingList) live(now time.Duration) bool {
	return now-w.since < api.BacklogAfterMs*time.Millisecond-timing.Store
}

func (w *waitingList) add(now time.Duration, s *stream) {
	if w.reports == 0 {
		w.since = now
	}
	if w.held == nil {
		w.held = map[*stream]int{}
	}
	if w.held[s] == 0 {
		w.order = append(w.order, s)
	}
	w.held[s]++
	w.reports++
}

// remove is for a stream that has ended. Its station offers its reports again on the next.
func (w *waitingList) remove(s *stream) {
	if w.held[s] > 0 {
		w.reports -= w.held[s]
		w.order = slices.DeleteFunc(w.order, func(other *stream) bool { return other == s })
		delete(w.held, s)
	}
}

// invite shares out some room, and returns how much of it was wanted. An invitation costs
// a receipt, a batch and another receipt, so it is for plenty of reports if the station has them.
func (w *waitingList) invite(now time.Duration, shard, room int) (invited int) {
	for part := max(room/len(w.order), plenty); invited < room && len(w.order) > 0; {
		s := w.order[0]
		reports := min(w.held[s], part, room-invited)
		s.invite(now, shard, reports)
		w.order, w.held[s], invited = w.order[1:], w.held[s]-reports, invited+reports
		if w.held[s] > 0 {
			w.order = append(w.order, s)
		} else {
			delete(w.held, s)
		}
	}
	w.reports -= invited
	return invited
}

// inviteBack is for some shards that stations wait for, when the node has so many reports in flight.
// Reports are invited only while they would be taken, and backlog is refused at half of the usual limit.
func (in *Intake) inviteBack(now time.Duration, shards []int, inFlight int, d *admit.Decision) {
	if in.Door() == fitness.Shut || in.closedLots.Load() > 0 {
		return
	}
	for _, number := range shards {
		box := &in.outboxes[number]
		box.mu.Lock()
		live, limit := box.waiting.live(now), d.BacklogLimit
		if live {
			limit = d.Limit * 3 / 4
		}
		own := (limit - inFlight) / len(shards)
		if !in.cfg.Shards().Sealed(number) { // or else they go to its children, and its own credit never changes again
			own = min(own, box.credit.Room(box.inFlight, live))
		}
		if !box.shut && box.waiting.reports > 0 {
			box.credit.Invite(box.waiting.invite(now, number, own))
		}
		box.mu.Unlock()
	}
}

func (s *stream) invite(now time.Duration, shard, reports int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.receipt.Invitations = append(s.receipt.Invitations, &api.Invitation{Shard: uint32(shard), Reports: uint32(reports)})
	s.dueBy(now)
}
